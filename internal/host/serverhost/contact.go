package serverhost

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/folder"
)

const (
	// AlarmAfter is how long a mirror's site may be silent. An idle one is heard every half minute.
	AlarmAfter = 10 * time.Minute
	// storeContactEvery is how much earlier the last contact may seem after a power cut.
	storeContactEvery = time.Minute
)

// SiteContact is what a mirror knows of whether its site is alive.
type SiteContact struct {
	Last time.Time `json:"last_contact,omitzero"`
	// SilentS is the seconds since then or, if it has never heard the site, since it started.
	SilentS int  `json:"silent_s"`
	Alarm   bool `json:"alarm"`
}

// Warning is empty unless the alarm is raised.
func (c *SiteContact) Warning() string {
	if c == nil || !c.Alarm {
		return ""
	}
	return fmt.Sprintf("This mirror has not heard the site for %d minutes. Its link may be down, or the site may be in trouble. Reach it another way.", c.SilentS/60)
}

// contactWatch goes by the wall clock, since the time for which the mirror was off or asleep counts.
type contactWatch struct {
	mu          sync.Mutex
	began, last time.Time
}

func (h *Host) wall() time.Time { return time.UnixMilli(h.Now().Wall) }

// noteContact takes the time of a message from a server that has proved itself.
func (h *Host) noteContact(heard time.Time) {
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	h.contact.last = h.wall().Add(-time.Since(heard))
}

// siteContact is nil but on a mirror.
func (h *Host) siteContact() *SiteContact {
	if !h.cfg.Mirror {
		return nil
	}
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	silent := h.wall().Sub(cmp.Or(h.contact.last, h.contact.began)).Abs() // a clock that was set back must not put the alarm off
	return &SiteContact{Last: h.contact.last.UTC().Truncate(time.Second), SilentS: int(silent.Seconds()), Alarm: silent >= AlarmAfter}
}

// watchContact logs a mirror's alarm and stores its last contact, until ctx ends.
func (h *Host) watchContact(ctx context.Context) {
	stored, raised := h.siteContact().Last, false
	for running := true; running; {
		running = wake.After(ctx, time.Second)
		now := h.siteContact()
		if now.Alarm && !raised {
			h.cfg.Log.Error(now.Warning(), "last_contact", now.Last)
		} else if raised && !now.Alarm {
			h.cfg.Log.Info("the site has been heard again")
		}
		raised = now.Alarm
		due := !running || now.Last.Sub(stored).Abs() >= storeContactEvery || time.Duration(now.SilentS)*time.Second >= storeContactEvery
		if due && !now.Last.Equal(stored) && folder.NoteContact(h.Dir(), now.Last) == nil {
			stored = now.Last
		}
	}
}
