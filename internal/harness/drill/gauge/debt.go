package gauge

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// A debt is what a set of phones could recover when the server started, and the server has yet to show.
type debt struct {
	yield    pool.Yield
	outboxes map[event.ID]bool // with the writes that are carried for absent authors

	// What is left.
	bodies    event.Spans
	recent    event.Spans // those of the bodies that count as essentials by their age
	essential event.Spans
	unstamped []event.ID
	carried   stretch.Ranges

	// When each part was cleared.
	essentialsAt, paidAt float64
}

func newDebt(yield pool.Yield, phones []pool.Holding, recent event.Spans) *debt {
	d := &debt{
		yield: yield, outboxes: map[event.ID]bool{}, bodies: yield.Bodies, recent: yield.Bodies.Intersect(recent),
		essential: yield.Essential, essentialsAt: logbook.Never, paidAt: logbook.Never,
	}
	for _, h := range phones {
		d.unstamped = append(d.unstamped, h.Outbox...)
		for _, id := range h.Outbox {
			d.outboxes[id] = true
		}
		d.carried = d.carried.Union(h.Carried)
	}
	for id := range d.carried.All() {
		d.outboxes[id] = true
	}
	return d
}

// waiting counts the writes that have yet to be stamped.
func (d *debt) waiting() int { return len(d.unstamped) + d.carried.Len() }

// settle strikes off what the reading and the book show. Each list is struck from the front, so a debt costs its
// length in all, and not at every reading.
func (d *debt) settle(r Reading, book *logbook.Book) {
	d.bodies = strike(d.bodies, r.Held.Covers)
	d.recent = strike(d.recent, r.Held.Covers)
	d.essential = strike(d.essential, r.Essential.Covers)
	d.unstamped = strike(d.unstamped, func(id event.ID) bool {
		w, known := book.Find(id)
		return !known || w.SetAside || r.Delivered.Has(id) || w.Position.Term != 0 && r.Held.Has(w.Position)
	})
	d.carried = d.carried.Minus(r.Delivered)
	if len(d.recent)+len(d.essential)+d.waiting() == 0 {
		d.essentialsAt = min(d.essentialsAt, r.T)
	}
	if len(d.bodies)+d.waiting() == 0 {
		d.paidAt = min(d.paidAt, r.T)
	}
}

func (d *debt) paid() bool { return d.paidAt != logbook.Never }

// An account is the gauge's record of one phone.
type account struct {
	Phone
	came bool  // it was awake at the start, or has opened a link to the server since
	part *debt // what it can help the server to get

	unsafe []event.ID // of the writes that had no receipt
	safeAt float64
}

func newAccount(p Phone, book *logbook.Book) *account {
	backlog := slices.DeleteFunc(slices.Clone(p.Held.Outbox), func(id event.ID) bool {
		w, _ := book.Find(id)
		return w.Stamped != logbook.Never
	})
	return &account{Phone: p, came: p.Awake, unsafe: backlog, safeAt: logbook.Never}
}

func (a *account) settle(r Reading, book *logbook.Book) {
	a.part.settle(r, book)
	a.unsafe = strike(a.unsafe, func(id event.ID) bool {
		w, known := book.Find(id)
		return !known || w.SetAside || w.Safe != logbook.Never
	})
	if len(a.unsafe) == 0 {
		a.safeAt = min(a.safeAt, r.T)
	}
}

func strike[T any](list []T, cleared func(T) bool) []T {
	for len(list) > 0 && cleared(list[0]) {
		list = list[1:]
	}
	return list
}
