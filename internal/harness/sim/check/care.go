package check

import (
	"time"

	"lifeboat/internal/model/event"
)

// This file is promise 13: whatever its server is doing, an open app shows its colleagues' care, and its writes are protected.

// Protected checks that each write that was made between two times has been called copied or safe.
func (r *Record) Protected(from, before time.Duration) error {
	for _, w := range r.order {
		if w.sent >= from && w.sent < before && !w.carrying.copied && w.state != event.Safe {
			return finding(ErrWaited, "%s is neither copied nor safe after %s", w, r.now()-w.sent)
		}
	}
	return nil
}

// Seen checks that a phone has been given each write that was made between two times: as a post to its screen, or in a run.
func (d *Disk) Seen(posted map[event.ID]bool, from, before time.Duration) error {
	for _, w := range d.record.order {
		if w.sent >= from && w.sent < before && w.author != d && !posted[w.ID] && !d.shown[w] {
			return finding(ErrWaited, "%s does not show a colleague's %s after %s", d.Name, w, d.record.now()-w.sent)
		}
	}
	return nil
}
