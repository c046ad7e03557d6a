package phone

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A phone's copy of its own backlog is not compressed. So it is kept only while all of the phone's duty takes under one
// part in this many of its room.
const ownCopyShare = 4

// fill makes the receipt for a backlog from its outline and the outbox. If there is ample room the run is whole, and
// the phone is one of the three keepers of its own backlog, so that the server need send only two copies.
func (p *Phone) fill(outline run.Outline) (run.Run, error) {
	bytes := 0
	r, err := outline.Fill(p.outbox.next.Phone, func(id event.ID) (event.Event, bool) {
		e, ok := p.outbox.eventOf(id)
		bytes += len(e.Body)
		return e, ok
	})
	if p.dutyBytes(event.Span{})+int64(bytes) > p.capacity()/ownCopyShare {
		r = r.Only(run.Naming)
	}
	return r, err
}
