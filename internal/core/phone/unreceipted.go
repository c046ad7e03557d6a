package phone

import "lifeboat/internal/model/event"

// A phone that is revoked or has no room gets no receipts. If it began each connection at its oldest write, a link that
// keeps being cut would never carry the later ones. A server asks for a batch only once it has taken the one before, and
// has that for as long as its term lasts.

// unreceipted is how far such a phone has got.
type unreceipted struct {
	term        event.Term // the server's last
	sent, taken event.ID   // the last write of the latest batch, and of the one before it
}

// resumeUnreceipted follows each welcome. It passes over the writes that this server took on earlier connections.
func (p *Phone) resumeUnreceipted(again bool) {
	l := p.link
	o := p.outbox
	u := &p.durability.unreceipted
	if again {
		l.serversTerm = 0 // it has ended
	}
	if l.term != 0 || l.serversTerm == 0 || l.serversTerm != u.term || o.byID[u.taken] == nil {
		*u = unreceipted{term: l.serversTerm}
		return
	}
	u.sent = u.taken
	for w := range o.writes.all() {
		w.sent = true
		w.changed()
		if w.id == u.taken {
			break
		}
	}
	o.dequeueSent()
}

// asked notes the writes of a batch that a server has asked for.
func (u *unreceipted) asked(batch []*pending) {
	u.taken = u.sent
	if len(batch) > 0 {
		u.sent = batch[len(batch)-1].id
	}
}
