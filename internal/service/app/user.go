package app

import (
	"errors"
	"slices"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/phrase"
)

var errMayNotRead = phrase.Error("role.may_not_read")

// People says what this phone may do, and who is using it.
type People struct {
	Role      roster.Role `json:"role"`
	HasCarers bool        `json:"has_carers"` // the site lists its carers, so staff are asked to sign in
	User      phone.User  `json:"user"`
}

func (a *App) people(engine phone.Status) (people People) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		people = People{Role: engine.Self.Role, HasCarers: p.Roster().HasCarers(), User: p.User()}
	})
	return people
}

func (a *App) carers() (names []string) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { names = p.Roster().CarerNames() })
	return names
}

// findCarer gives the roster's spelling of a name that was typed without its accents, or with variant letters. It gives
// the name back unchanged unless exactly one carer fits.
func (a *App) findCarer(typed string) string {
	plain := func(name string) string { return roster.CarerKey(words.Fold(name)) }
	wanted := plain(typed)
	if fitting := slices.DeleteFunc(a.carers(), func(name string) bool { return plain(name) != wanted }); len(fitting) == 1 {
		return fitting[0]
	}
	return typed
}

type credentials struct{ Name, PIN string }

// signIn says whether the PIN was "right" or "wrong" for that carer, or is "unchecked" because the phone cannot tell yet.
func (a *App) signIn(in credentials) string {
	var err error
	a.host.Do(func(p *phone.Phone, now clock.Now) { err = p.SignIn(now, in.Name, in.PIN) })
	a.version++
	switch {
	case err == nil:
		return "right"
	case errors.Is(err, phone.ErrPINUnchecked):
		return "unchecked"
	}
	return "wrong"
}

func (a *App) useWithoutPIN(name string) struct{} {
	a.host.Do(func(p *phone.Phone, now clock.Now) { p.UseWithoutPIN(now, name) })
	a.version++
	return struct{}{}
}

// readableItems leaves out the runs that have been found to be encrypted, so that no chart counts them as read.
func (a *App) readableItems(p *phone.Phone) []runstore.Item {
	items := p.RunStore().Items()
	if len(a.encrypted) == 0 {
		return items
	}
	return slices.DeleteFunc(slices.Clone(items), func(it runstore.Item) bool { return a.encrypted[it] })
}
