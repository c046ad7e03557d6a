package phone

import (
	"lifeboat/internal/event"
	"lifeboat/internal/run"
)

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
	for i := range entries {
		w := p.outbox.byID[entries[i].ID]
		if w == nil {
			return run.Run{}, false
		}
		entries[i].Body = w.Event.Body
	}
	return r.WithBodies(entries)
}
