package phone

import (
	"lifeboat/internal/event"
	"lifeboat/internal/run"
)

// Such a copy is not compressed, so it is made only while all of the phone's duty takes under one part in this many of
// its room.
const ownCopyShare = 4

// ownCopy makes a receipt whole from the outbox, where its seal allows that. The phone is then one of the three
// keepers of its own backlog, and the server need send only two copies.
func (p *Phone) ownCopy(r run.Run, receipt event.Spans) (run.Run, bool) {
	if !r.SealsBodies() || !receipt.Covers(r.Seal.Span()) {
		return run.Run{}, false
	}
	entries, err := r.Open()
	if err != nil {
		return run.Run{}, false
	}
	bytes := 0
	for i := range entries {
		w := p.outbox.byID[entries[i].ID]
		if w == nil {
			return run.Run{}, false
		}
		entries[i].Body = w.Event.Body
		bytes += len(w.Event.Body)
	}
	if p.dutyBytes(event.Span{})+int64(bytes) > p.capacity()/ownCopyShare {
		return run.Run{}, false
	}
	return r.WithBodies(entries)
}
