package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file is an author's side of a backlog that the server gets from its holders.

// ErrOtherWrites ends a connection on which the server has receipts on their way for a clone's writes under this phone's ids.
// Nothing would tell those from its own. On the next it sends each write.
var ErrOtherWrites = errors.New("the server has other writes under this phone's ids")

// listBacklog tells the server which writes are waiting, so that it need not ask for those that it can get elsewhere.
func (p *Phone) listBacklog(m *wire.Report) {
	queue := p.outbox.queue
	if len(queue) <= unaskedWrites || slices.ContainsFunc(queue, func(w *pending) bool { return w.hasRival }) {
		return
	}
	m.Copied = p.mesh.Copied().Has(queue[len(queue)/2].id)
	for _, w := range queue {
		switch n := len(m.Backlog); {
		case n > 0 && m.Backlog[n-1].Precedes(stretch.Only(w.id)):
			m.Backlog[n-1].To++
		case n == wire.MaxBacklogRanges:
			return
		default:
			m.Backlog = append(m.Backlog, stretch.Only(w.id))
		}
	}
}

// onTaken treats some writes as sent. They stay in the outbox, and are back in line on the next connection.
func (p *Phone) onTaken(m *wire.Taken) error {
	if !m.IDs.Valid() {
		return errBadRanges
	}
	p.link.waiting = !m.Last
	if !p.hasContents(m.IDs, m.Contents) { // a clone of this device has given the same ids to other writes
		for id := range m.IDs.All() {
			p.outbox.byID[id].hasRival = true
		}
		return ErrOtherWrites
	}
	p.outbox.queue = slices.DeleteFunc(p.outbox.queue, func(w *pending) bool {
		if !m.IDs.Has(w.id) {
			return false
		}
		w.sent, w.tried = true, true
		w.changed()
		p.link.declared--
		return true
	})
	return nil
}

// hasContents reports whether the contents of some of the outbox's writes have a sum. It gives the benefit of the doubt if any has left.
func (p *Phone) hasContents(ids stretch.Ranges, sum uint64) bool {
	for id := range ids.All() {
		w := p.outbox.byID[id]
		if w == nil {
			return true
		}
		sum -= w.content
	}
	return sum == 0
}

// takeLots is takeReceipt for the writes that come with no index.
func (p *Phone) takeLots(lots stretch.Lots) error {
	var moved []*pending
	for _, lot := range lots {
		span := lot.Span()
		if !lot.IDs.Valid() || !span.Valid() {
			return errBadRanges
		}
		for i := range uint32(min(lot.IDs.Len(), int(p.outbox.last.Number))) {
			if w := p.outbox.byID[lot.IDs.At(lot.IDs.From+i)]; w != nil {
				moved = p.noteStamp(moved, w.id, event.Position{Term: span.Term, Seq: span.From + i})
			}
		}
	}
	p.outbox.saveReceipt(moved)
	return nil
}
