package phone

import (
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// onDirectory keeps the parts that a server sends. One that is not genuine may be from a server that has been revoked
// since it was sent.
func (p *Phone) onDirectory(m *wire.Directory) {
	for _, part := range m.Parts {
		if part.WorthKeeping(p.roster) && !p.id.retired {
			p.directory.Keep(part)
		}
	}
	p.fitDirectory()
	if !p.link.syncing { // the end of a sync brings a report anyway
		p.link.reportDue = true
	}
}

func (p *Phone) onAskDirectory(now clock.Now, m *wire.AskDirectory) {
	before := p.directory.Bytes()
	p.answer(now, m.Read, &wire.Directory{Parts: p.directory.Read(m.Wanted), Checkpoints: p.checkpoints.Read(m.Wanted.Checkpoints)})
	if p.directory.Bytes() < before {
		p.reportSoon()
	}
}

// directoryRoom keeps it within its share of the budget, and out of the room that duty needs.
func (p *Phone) directoryRoom() int64 {
	unpromised := p.capacity() - p.promisedBytes(event.Span{})
	return max(0, min(p.cfg.Budget/directory.Share, unpromised))
}

func (p *Phone) fitDirectory() {
	if p.directory.Bytes() > 0 && p.directory.Fit(p.directoryRoom(), p.outbox.next.Phone) {
		p.reportSoon()
	}
}
