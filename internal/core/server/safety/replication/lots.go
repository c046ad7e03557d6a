package replication

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A receipt normally has the index of its writes, so that their author can name them if every other copy is lost. Writes
// that are safe already need none. So the receipt for writes that came from holders waits until those have converted
// them, and then has only ranges of ids and positions.

// owedLots are writes that came from holders, and whose author has had no receipt.
type owedLots struct {
	to   *clients.Session
	term event.Term // in a later one, the author lists them again
	lots stretch.Lots
}

// OweLots is Owe for writes that came from their holders.
func (t *Receipts) OweLots(c *clients.Session, lots stretch.Lots) {
	r := t.replicator
	r.owedLots = append(r.owedLots, owedLots{to: c, term: r.history.Term(), lots: lots})
}

// SendLots sends the receipts that no longer wait for holders. Writes that are not safe by then are left to Send.
func (t *Receipts) SendLots() {
	r := t.replicator
	r.owedLots = slices.DeleteFunc(r.owedLots, func(owed owedLots) (done bool) {
		c := owed.to
		if c.Closed || owed.term != r.history.Term() {
			return true
		}
		if slices.ContainsFunc(owed.lots, func(l stretch.Lot) bool { return r.converting.Overlaps(l.Span()) }) {
			return false
		}
		all := owed.lots.Positions()
		if safe := all.OfTerm(owed.term).Minus(r.unsafe); len(safe) > 0 && len(r.naming.unnamed.Intersect(safe.FromStart())) == 0 {
			r.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.Placed{Lots: owed.lots.Among(safe)}))
			t.noteSent(c, safe, nil)
			t.unsafe.Add(c)
			all = all.Minus(safe)
		}
		if len(all) > 0 {
			t.Owe(c, all, nil)
			if a := t.authors.Of(c); !c.Client.Member.Role.Reads() {
				a.lots = append(a.lots, owed.lots)
			}
		}
		return true
	})
}

// sendNames follows a receipt to a holder with the ids of its writes, since the runs that name them may be encrypted.
func (t *Receipts) sendNames(c *clients.Session, due event.Spans) {
	a := t.authors.Of(c)
	a.lots = slices.DeleteFunc(a.lots, func(lots stretch.Lots) (done bool) {
		if named := lots.Among(due); len(named) > 0 {
			t.replicator.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.Placed{Lots: named}))
		}
		return len(lots.Positions().Intersect(a.owed).Minus(due)) == 0
	})
}
