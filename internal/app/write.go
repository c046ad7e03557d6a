package app

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/phone"
	"lifeboat/internal/phonehost"
)

// Write takes one write in the command line's JSON form, and returns once it is on this phone's disk. On a full disk
// it waits for room: the engine cannot take a write back, so an error would leave one that nobody expects.
func (a *App) Write(line json.RawMessage) (event.ID, error) {
	w, err := event.ParseWrite(line)
	if err != nil {
		return event.ID{}, err
	}
	host, written, err := a.submit(w)
	if err != nil {
		return event.ID{}, err
	}
	if err := host.Flush(context.Background()); err != nil {
		return event.ID{}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if written.Entities != nil {
		a.files().FileWrite(written, now())
	}
	a.pace.synced = time.Time{} // at once, but behind the answer
	a.version++
	return written.ID, nil
}

// submit gives the event as the engine made it. Of a form that was recorded and is already safe, it gives only the id.
func (a *App) submit(w event.Write) (*phonehost.Host, event.Event, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil {
		return nil, event.Event{}, errNotJoined
	}
	w.Basis, _ = a.site().Basis(w) // reading the cabinet cannot fail
	id, err := a.host.Write(w)
	if err != nil {
		return nil, event.Event{}, err
	}
	a.last = phone.Notice{ID: id}
	for _, pending := range slices.Backward(a.outbox()) {
		if pending.Event.ID == id {
			return a.host, pending.Event, nil
		}
	}
	return a.host, event.Event{ID: id}, nil
}

// An Unknown is the wristband and the alias for a patient who cannot give a name.
type Unknown struct {
	Key   string `json:"key"`
	Alias string `json:"alias"`
}

func unknown(any) (u Unknown, err error) {
	u.Key, u.Alias, err = clinic.Unknown(rand.Reader)
	return u, err
}

// A Label is what was typed or scanned from a blood unit, and who the unit is meant for, if anyone.
type Label struct {
	Number  string `json:"number"`
	Code    string `json:"code"`
	Patient string `json:"patient"`
}

// A Check is the unit that a label names, and the reasons not to give it.
type Check struct {
	Key      string   `json:"key"`
	Warnings []string `json:"warnings"`
}

// checkUnit needs no product code where the phone knows of only one unit from the donation.
func (a *App) checkUnit(label Label) (Check, error) {
	donation, err := clinic.ParseDonation(label.Number)
	if err != nil {
		return Check{}, err
	}
	check := Check{Key: clinic.UnitKey(donation, label.Code), Warnings: []string{}}
	if known := a.files().Find(clinic.UnitType, donation); strings.TrimSpace(label.Code) == "" && len(known) > 1 {
		return Check{}, fmt.Errorf("%d units have this donation number; give the product code too", len(known))
	} else if strings.TrimSpace(label.Code) == "" && len(known) == 1 {
		check.Key = known[0].Entity.Key
	}
	if label.Patient != "" {
		site := a.site()
		u, _ := site.Unit(check.Key) // reading the cabinet cannot fail
		who, _ := site.Summary(label.Patient)
		check.Warnings = u.Warnings(who.BloodGroup, now(), clinic.DefaultLimits)
	}
	return check, nil
}
