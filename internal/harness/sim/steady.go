package sim

import (
	"time"
)

// writeSteadily has some phones take turns to write for a while, and fails if any of their writes takes too long to be safe.
// The usual deadlines apply only once every fault has ended. This one applies meanwhile, so it shows a fault of one
// phone that holds up the others, and a picture that holds up a record.
func (w *World) writeSteadily(l line) {
	writers := w.selected(l.subject)
	limit := l.duration("safe_within", 1500*time.Millisecond)
	end := w.now + l.duration("for", 10*time.Second)
	for n := 0; w.now < end && w.record.Err() == nil; n++ {
		writers[n%len(writers)].write(w.compose(l.number("bytes", 20)))
		w.wait(l.duration("every", 100*time.Millisecond))
		for _, d := range writers {
			w.record.Fail(d.disk.truth.RecordsSafe(w.now - limit))
		}
		if spare := l.options["mirrored"]; spare != "" {
			w.record.Fail(w.machine(spare).disk.truth.HasRecords(w.now - limit))
		}
	}
}
