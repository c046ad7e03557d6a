package sim

import (
	"time"

	"lifeboat/internal/model/event"
)

// This file makes the demands of promise 13.

const (
	careSeenWithin      = 3 * time.Second
	careProtectedWithin = 2 * time.Second
)

func init() {
	siteSteps["care_goes_on"] = (*World).careGoesOn
}

// careGoesOn has some phones take turns to write on a chart that every app has open. Each write must be copied or safe within
// 2 s, and on each of their screens within 3 s, whatever the servers are doing. Its options are for and every.
func (w *World) careGoesOn(l line) {
	staff := w.selected(l.subject)
	from, end := w.now, w.now+l.duration("for", 10*time.Second)
	for n := 0; w.now <= end+careSeenWithin && w.record.Err() == nil; n++ {
		if w.now < end {
			care := w.compose(20)
			care.Entities = []event.Entity{entity(0)}
			staff[n%len(staff)].write(care)
		}
		w.wait(l.duration("every", 250*time.Millisecond))
		w.record.Fail(w.record.Protected(from, w.now-careProtectedWithin))
		for _, d := range staff {
			w.record.Fail(d.disk.truth.Seen(d.app.screen.shown, from, w.now-careSeenWithin))
		}
	}
}
