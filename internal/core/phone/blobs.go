package phone

import (
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file sends the phone's pictures. Each goes bare in its turn, and whole only when the server asks for it.

// Everything else crosses the air before a picture, so the server may read none of one for a long time.
const keepBlobFor = time.Minute

// sendsBare reports whether a write goes without its body. A server that is not stamping the phone's writes asks for no blob.
func (p *Phone) sendsBare(w *pending) bool { return w.detached && p.link.term != 0 && !p.link.revoked }

func (p *Phone) bytesInBatch(w *pending) int {
	if p.sendsBare(w) {
		return 0
	}
	return int(w.bodySize)
}

// onAskBlob gives the same bytes each time, so that a transfer which was cut can go on.
func (p *Phone) onAskBlob(now clock.Now, m *wire.AskBlob) {
	var whole []event.Event
	if w := p.outbox.byID[m.ID]; w != nil && w.sent {
		if e, ok := p.readWrite(w); ok {
			whole = append(whole, e)
		}
	}
	p.answerFor(keepBlobFor, now, m.Read, wire.NewSubmit(whole, p.shortcuts.effort()))
}

// keptElsewhere is what one server has said, in one term, of the pictures that a mirror keeps in the phones' place.
type keptElsewhere struct {
	link      *link
	term      event.Term
	positions event.Spans
}

func (p *Phone) onKeptElsewhere(m *wire.KeptElsewhere) {
	p.kept = keptElsewhere{link: p.link, term: p.link.term, positions: m.Positions}
}

// elsewhere is those of the outbox's pictures, for as long as the phone is in touch with that server.
func (p *Phone) elsewhere() event.Spans {
	if len(p.kept.positions) == 0 || p.kept.link != p.link || p.kept.term != p.link.term {
		return nil
	}
	return p.kept.positions.Intersect(p.outbox.stamped())
}

// SetBatteryLow tells the phone whether its battery is low, and not charging. It is then sent no shares of pictures that can wait.
func (p *Phone) SetBatteryLow(low bool) { p.batteryLow = low }
