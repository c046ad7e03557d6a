package gauge

import (
	"slices"

	"lifeboat/internal/drill/handset"
	"lifeboat/internal/drill/logbook"
	"lifeboat/internal/event"
)

// A debt is what one phone held when the server started, and the server has yet to show.
type debt struct {
	held  handset.Holding
	awake bool // at the start

	bodies    event.Spans
	recent    event.Spans // those of the bodies that count as essentials by their age
	essential event.Spans
	unstamped []event.ID
	unsafe    []event.ID // of the writes that had no receipt

	// When each part was cleared.
	essentialsAt, paidAt, safeAt float64
}

func newDebt(held handset.Holding, awake bool, recent event.Spans, book *logbook.Book) *debt {
	backlog := slices.DeleteFunc(slices.Clone(held.Outbox), func(id event.ID) bool {
		w, _ := book.Find(id)
		return w.Stamped != logbook.Never
	})
	return &debt{
		held: held, awake: awake, bodies: held.Bodies, recent: held.Bodies.Intersect(recent), essential: held.Essential,
		unstamped: held.Outbox, unsafe: backlog, essentialsAt: logbook.Never, paidAt: logbook.Never, safeAt: logbook.Never,
	}
}

// settle strikes off what the reading and the book show. Each list is struck from the front, so a debt costs its
// length in all, and not at every reading.
func (d *debt) settle(r Reading, book *logbook.Book) {
	d.bodies, d.recent, d.essential = strike(d.bodies, r.Held.Covers), strike(d.recent, r.Held.Covers), strike(d.essential, r.Essential.Covers)
	d.unstamped = strike(d.unstamped, func(id event.ID) bool {
		w, known := book.Find(id)
		return !known || w.SetAside || w.Position.Term != 0 && r.Held.Has(w.Position)
	})
	d.unsafe = strike(d.unsafe, func(id event.ID) bool {
		w, known := book.Find(id)
		return !known || w.SetAside || w.Safe != logbook.Never
	})
	mark := func(at *float64, left int) {
		if left == 0 {
			*at = min(*at, r.T)
		}
	}
	mark(&d.essentialsAt, len(d.recent)+len(d.essential)+len(d.unstamped))
	mark(&d.paidAt, len(d.bodies)+len(d.unstamped))
	mark(&d.safeAt, len(d.unsafe))
}

func strike[T any](list []T, cleared func(T) bool) []T {
	for len(list) > 0 && cleared(list[0]) {
		list = list[1:]
	}
	return list
}
