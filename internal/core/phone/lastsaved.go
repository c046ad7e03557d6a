package phone

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

const (
	// An open app learns of a saved write within this time. If the server dies first, the author must post it.
	savedNewsFor = 12 * time.Second
	maxLastSaved = 16
)

// lastSaved is the writes that have just left the outbox. They are kept in memory only, for the live view.
type lastSaved struct {
	writes []savedWrite   // the oldest first
	before event.Position // the highest of all the other writes that this disk has seen safe
	newest event.Position // the highest of them all
}

type savedWrite struct {
	event    event.Event
	position event.Position
}

// add takes a write that has become safe.
func (s *lastSaved) add(w *pending) {
	s.newest = later(s.newest, w.position)
	if w.cached == nil || w.bodySize > post.MaxBytes {
		s.before = later(s.before, w.position)
		return
	}
	s.writes = append(s.writes, savedWrite{*w.cached, w.position})
	if len(s.writes) > maxLastSaved {
		s.dropOldest()
	}
}

// expire drops the writes that a server has had long enough to pass on. It is called while the phone has one.
func (s *lastSaved) expire(siteTime int64) {
	for len(s.writes) > 0 && siteTime-s.writes[0].event.Time > savedNewsFor.Milliseconds() {
		s.dropOldest()
	}
}

func (s *lastSaved) dropOldest() {
	s.before = later(s.before, s.writes[0].position)
	s.writes = slices.Delete(s.writes, 0, 1)
}

func later(a, b event.Position) event.Position {
	if a.Before(b) {
		return b
	}
	return a
}

func (m meshed) LastSaved() (writes []event.Event, before event.Position) {
	s := &m.p.outbox.saved
	for i := range s.writes {
		writes = append(writes, s.writes[i].event)
	}
	return writes, s.before
}
