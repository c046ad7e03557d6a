package app

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file has the places where Hooks spare a guest some work. With no hooks, each does what an app must.

// A Reader stands in for the engine's decoding of an item, which it is given.
type Reader interface {
	// All gives the item's entries, which are not to be changed.
	All(it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error)
	// Of gives at least those entries of some charts that have a body, or are moves.
	Of(charts []event.Entity, it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error)
}

// readItem is called with the engine held, and lets go of it meanwhile. A page takes a cheap phone seconds to decode, and
// a whole site may be waiting for this phone as its hub.
func (a *App) readItem(p *phone.Phone, it runstore.Item) (entries []event.Entry, err error) {
	a.host.Aside(func() { entries, err = a.readShared(it) })
	if err != nil && holds(p, it) { // it may have gone and come again
		return p.Read(it)
	}
	return entries, err
}

func holds(p *phone.Phone, it runstore.Item) bool {
	return slices.Contains(p.RunStore().InPage(it.Span.Page()), it)
}

var errNoLongerHeld = errors.New("the engine has dropped or replaced the item")

func (a *App) decodeItem(it runstore.Item) ([]event.Entry, error) {
	r, err := run.Run{}, errNoLongerHeld
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if holds(p, it) {
			r, err = p.Load(it)
		}
	})
	if err != nil {
		return nil, err
	}
	return r.Open()
}

func (a *App) readShared(it runstore.Item) ([]event.Entry, error) {
	decode := func() ([]event.Entry, error) { return a.decodeItem(it) }
	if a.hooks.Reader == nil {
		return decode()
	}
	if charts, ok := a.files().Rereading(it); ok {
		return a.hooks.Reader.Of(charts, it, decode)
	}
	return a.hooks.Reader.All(it, decode)
}

// putsOff reports whether Hooks.PutsOff spares a line on the board from being folded for an entry, and if so notes that.
func (a *App) putsOff(entity event.Entity, e *event.Entry) bool {
	if a.hooks.PutsOff == nil || e == nil || !a.board.shows(entity) || !a.hooks.PutsOff(e) {
		return false
	}
	a.putOff[entity] = true
	return true
}

func (a *App) takeUpPutOff() {
	if len(a.putOff) > 0 && !a.hooks.PutsOff(nil) {
		maps.Copy(a.board.stale, a.putOff)
		clear(a.putOff)
	}
}

// A recount is when a guest last looked at every chart that it needs, and which have changed since it last looked at any.
type recount struct {
	at      time.Time
	changed map[event.Entity]bool
}

func (a *App) noteForRecount(entity event.Entity) {
	if a.recount.changed != nil {
		a.recount.changed[entity] = true
	}
}

// mayLag gives the needed charts that could be behind. Within Hooks.Recount and under one list, those are the ones that
// were, or have changed.
func (a *App) mayLag() map[event.Entity]bool {
	if a.hooks.Recount == 0 {
		return a.needed()
	}
	if a.behind.ours == nil || time.Since(a.recount.at) >= a.hooks.Recount {
		a.recount = recount{at: time.Now(), changed: map[event.Entity]bool{}}
		return a.needed()
	}
	charts := a.recount.changed
	a.recount.changed = map[event.Entity]bool{}
	maps.Copy(charts, a.behind.charts)
	maps.DeleteFunc(charts, func(entity event.Entity, _ bool) bool {
		l, shown := a.board.Lines[entity]
		onBoard := shown && (l.Patient == nil || l.Patient.InCare())
		return !onBoard && !a.behind.ours[entity] && (shown || !a.behind.charts[entity])
	})
	return charts
}
