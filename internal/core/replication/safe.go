package replication

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// In a long rebuild the channel is full, and Wi-Fi charges for each turn however little it carries. So the word
	// that a write is safe waits this long to share a turn with the phone's next receipt.
	safeWaits = 1500 * time.Millisecond
	// A thousand sessions may be waiting so, and they are gone through only this often.
	tellEvery = 50 * time.Millisecond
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
	if len(a.safe) == 0 {
		a.safeSince = t.replicator.now()
	}
	a.pending = a.pending.Minus(own)
	a.safe = a.safe.Union(own)
	t.untold.Add(c)
	if a.safe.Len() > LiveWrites {
		t.toldAt = 0
	}
}

// TellSafe sends authors the word that their writes are safe. While phones are hushed, it sends only what can wait no longer.
func (t *Receipts) TellSafe(hushed bool) {
	now := t.replicator.now()
	if hushed && t.toldAt != 0 && now-t.toldAt < tellEvery {
		return
	}
	t.toldAt = now
	t.untold.Serve(func(c *clients.Session) bool {
		a := t.authors.Of(c)
		if !hushed || !a.toldSafe || a.safe.Len() > LiveWrites || now-a.safeSince >= safeWaits {
			t.flushSafe(c)
		}
		return len(a.safe) == 0
	})
}

func (t *Receipts) flushSafe(c *clients.Session) {
	if a := t.authors.Of(c); len(a.safe) > 0 {
		t.replicator.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.Safe{Positions: a.safe}))
		a.safe = nil
		a.toldSafe = true
	}
}
