package phone

import (
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	// An open app learns of a saved write within this time. If the server dies first, the author must post it.
	savedNewsFor = 12 * time.Second
	// lastSavedBytes bounds their memory. Each counts for its body, and for savedOverhead.
	lastSavedBytes = 1 << 20
	savedOverhead  = 256
)

// lastSaved is the writes that have just left the outbox. They are kept in memory only, for the live view.
type lastSaved struct {
	writes []savedWrite   // the oldest first
	before event.Position // the highest of the other writes that this disk has seen safe, and that a colleague may need
	newest event.Position // the highest of them all
	bytes  int
}

type savedWrite struct {
	event    event.Event
	position event.Position
	until    time.Duration // by the monotonic clock; zero until expire has seen it
}

// noteSaved takes a write that has become safe.
func (o *outbox) noteSaved(w *pending) {
	s := &o.saved
	s.newest = later(s.newest, w.position)
	e, err := o.event(w)
	if err == nil {
		o.unspread.add(e, w.position)
	}
	switch {
	case err == nil && w.bodySize <= post.MaxBytes:
		s.writes = append(s.writes, savedWrite{event: e, position: w.position})
		s.bytes += len(e.Body) + savedOverhead
	case err != nil || o.topicsOf == nil || !post.AllRoutine(o.topicsOf(&e)): // no dose or board rests on a picture or a note
		s.before = later(s.before, w.position)
	}
	for s.bytes > lastSavedBytes {
		s.dropOldest()
	}
}

// expire drops the writes that a server has had long enough to pass on. It is called while the phone has one.
// The time runs from when a write was saved, which may be long after it was made. It is over only once the server has
// been heard after that: a phone that wakes from a pause still has its link, though the server may have died meanwhile.
func (s *lastSaved) expire(now, serverHeard time.Duration) {
	for i := len(s.writes) - 1; i >= 0 && s.writes[i].until == 0; i-- {
		s.writes[i].until = now + savedNewsFor
	}
	for len(s.writes) > 0 && serverHeard > s.writes[0].until {
		s.dropOldest()
	}
}

// Told says that the host has given some notices to the user. A write counts as saved from then, and on a slow disk that
// is seconds after the server's word.
func (p *Phone) Told(now clock.Now, notices []Notice) {
	saved := map[event.ID]bool{}
	for _, n := range notices {
		saved[n.ID] = n.State == event.Safe
	}
	for i := range p.outbox.saved.writes {
		if w := &p.outbox.saved.writes[i]; saved[w.event.ID] && w.until != 0 {
			w.until = now.Mono + now.Skipped + savedNewsFor
		}
	}
}

func (s *lastSaved) dropOldest() {
	s.before = later(s.before, s.writes[0].position)
	s.bytes -= len(s.writes[0].event.Body) + savedOverhead
	s.writes[0] = savedWrite{}
	s.writes = s.writes[1:]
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
