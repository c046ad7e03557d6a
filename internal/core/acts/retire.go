package acts

import (
	"fmt"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A retirement has three steps. The phone's copies stop counting, so that the usual repair makes them again elsewhere.
// When all that it holds is safe without it, it is released, and erases itself unless it has a write that is not safe.
// When it says that it has, its key is revoked. Any server can take up a retirement at any step.

const leaversEvery = time.Second

// Retire begins the retirement of a phone whose user is leaving.
func (d *Desk) Retire(name string) (*roster.Change, error) {
	m, err := d.Named(name)
	switch {
	case err != nil || m.Retired:
		return nil, err
	case m.Revoked:
		return nil, fmt.Errorf("%s is revoked already, and erases what is safe without it when it next connects", name)
	case m.Retiring:
		return nil, nil
	}
	if staying := d.stayingWithout(m.Phone); staying < event.SafeCopies {
		return nil, fmt.Errorf("records are safe only on %d phones, and %d would be left; enrol another first", event.SafeCopies, staying)
	}
	if m.Line != m.Phone {
		return nil, fmt.Errorf("%s is a copy of another phone, and only that can retire; write the copy off, and keep it until `status` shows nothing unsafe", name)
	}
	return &roster.Change{Retire: m.Line}, nil
}

// stayingWithout counts the other enrolments that have a device to keep their copies, be that the original or not.
func (d *Desk) stayingWithout(leaver event.PhoneID) int {
	staying := map[event.PhoneID]bool{}
	for _, m := range d.history.Roster.Members() {
		if original, _ := d.history.Roster.Member(m.Phone); clients.Expected(m) && !original.Retiring && m.Phone != leaver {
			staying[m.Phone] = true
		}
	}
	return len(staying)
}

// Retirements are those that are under way. The zero value is ready to use.
type Retirements struct {
	looked time.Duration // when the retiring phones were last looked at
}

// Due reports whether it is time to look at the retiring phones again, and if so notes that.
func (r *Retirements) Due(now time.Duration) bool {
	if now-r.looked < leaversEvery {
		return false
	}
	r.looked = now
	return true
}
