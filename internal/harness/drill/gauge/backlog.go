package gauge

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// A Backlog is the writes of an outage that the awake phones held when a server started, but for pictures.
type Backlog struct {
	book *logbook.Book
	ids  []event.ID
	// unnamed is the positions that the server has given to writes whose authors have had no receipt.
	unnamed event.Spans
}

// OutageBacklog is that of the outage which began at some time. It is nil until the server has all that the awake phones held.
func (g *Gauge) OutageBacklog(from float64) *Backlog {
	g.mu.Lock()
	done := g.done
	g.mu.Unlock()
	if done == nil {
		return nil
	}
	ids := slices.DeleteFunc(g.book.TextBetween(from, g.start.T), func(id event.ID) bool { return !g.AwakeHeld(id) })
	stamped := done.Held.OfTerm(done.Term)
	return &Backlog{book: g.book, ids: ids, unnamed: stamped.Minus(g.book.Positions(from)).Minus(g.book.Large())}
}

// HeldBy reports whether some phones could bring all of it back between them.
func (b *Backlog) HeldBy(phones []pool.Holding) bool {
	bodies := pool.Recover(phones, 0).Bodies
	var waiting stretch.Ranges
	own := map[event.ID]bool{}
	for _, h := range phones {
		waiting = waiting.Union(h.Carried)
		for _, id := range h.Outbox {
			own[id] = true
		}
	}
	hasUnnamed := len(b.unnamed.Minus(bodies)) == 0
	return !slices.ContainsFunc(b.ids, func(id event.ID) bool {
		w, _ := b.book.Find(id)
		inHistory := bodies.Has(w.Position) || w.Position.Term == 0 && hasUnnamed
		return !inHistory && !own[id] && !waiting.Has(id) && !w.SetAside
	})
}

// AwakeHeld reports whether the awake phones held a write when the server started.
func (g *Gauge) AwakeHeld(id event.ID) bool {
	w, _ := g.book.Find(id)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.due(id, w)
}

// Holes reports whether the awake phones could not name some write that had been stamped.
func (g *Gauge) Holes() bool {
	stamped := g.book.StampedBefore([]float64{logbook.Never})[logbook.Never]
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(stamped.Minus(g.awake.yield.Index)) > 0
}

// Settled reports whether the server has all that the awake phones held, and their backlog is safe.
func (g *Gauge) Settled() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.settled != nil
}
