package phone

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A phone's copy of its own backlog is nearly three times as large as a page would be.
// So it is kept only while all of the phone's duty takes under one part in this many of its room.
const ownCopyShare = 4

// fill makes the receipt for a backlog from its outline and the outbox. If there is ample room the run is whole, and
// the phone is one of the three keepers of its own backlog, so that the server need send only two copies.
func (p *Phone) fill(outline run.Outline) (run.Run, error) {
	r, err := outline.Fill(p.outbox.eventOf)
	bytes := 0
	for _, data := range r.Data {
		bytes += len(data)
	}
	if p.dutyBytes(event.Span{})+int64(bytes) > p.capacity()/ownCopyShare {
		r = r.Only(run.Naming)
	}
	return r, err
}
