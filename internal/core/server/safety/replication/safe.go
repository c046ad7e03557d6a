package replication

import (
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// NoteSafe has the authors of some entries told that those are safe.
func (t *Receipts) NoteSafe(safe event.Spans) {
	if len(safe) == 0 {
		return
	}
	t.unsafe.Serve(func(c *clients.Session) bool {
		t.noteSafe(c, safe)
		a := t.authors.Of(c)
		return len(a.owed)+len(a.pending) == 0
	})
}

func (t *Receipts) noteSafe(c *clients.Session, safe event.Spans) {
	a := t.authors.Of(c)
	a.ripe = a.ripe.Union(a.owed.Intersect(safe))
	own := a.pending.Intersect(safe)
	if len(own) == 0 {
		return
	}
	a.pending = a.pending.Minus(own)
	a.safe = a.safe.Union(own)
	t.untold.Add(c)
}

// TellSafe sends authors the word that their writes are safe.
func (t *Receipts) TellSafe() {
	t.untold.Serve(func(c *clients.Session) bool {
		t.flushSafe(c)
		return true
	})
}

func (t *Receipts) flushSafe(c *clients.Session) {
	if a := t.authors.Of(c); len(a.safe) > 0 {
		t.replicator.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.Safe{Positions: a.safe, Widespread: t.replicator.Widespread()}))
		a.safe = nil
	}
}
