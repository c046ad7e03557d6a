package judge

import (
	"slices"

	"lifeboat/internal/model/event"
)

// checkOrder is the promise that nothing is reordered.
func (t *trial) checkOrder(history []placed) {
	t.checkPositionOrder(history)
	t.checkAuthorOrder(history)
	for _, h := range history {
		t.checkPosition(h.write)
	}
	for p, n := range t.Stamps.within(t.reachable.Index) {
		if p.Before(t.exported[n]) {
			t.fault(&t.Reordered, "line %d is at %s, though a phone has its earlier stamp, %s", t.line(n), t.exported[n], p)
		}
	}
	if shared := len(history) - t.present.Len(); shared > 0 {
		t.fault(&t.Reordered, "%d events share their positions with others", shared)
	}
}

// checkPositionOrder allows one departure from the order of positions: an event whose first stamp is lost stands
// just ahead of its phone's next event.
func (t *trial) checkPositionOrder(history []placed) {
	var next placed
	var bound event.Position
	for _, h := range slices.Backward(history) {
		p := t.exported[h.write]
		switch {
		case next.write == 0 || !bound.Before(p):
			bound = p
		case h.author != next.author:
			t.fault(&t.Reordered, "line %d, at %s, is exported before %s", t.line(h.write), p, bound)
			bound = p
		}
		next = h
	}
}

func (t *trial) checkAuthorOrder(history []placed) {
	type disk struct{ phone, life int32 }
	latest := map[disk]number{}
	for _, h := range history {
		w := &t.Writes[h.write]
		d := disk{w.Phone, w.Life}
		if h.write < latest[d] {
			t.fault(&t.Reordered, "phone %d wrote line %d before line %d, but it is exported after", w.Phone, w.Line, t.line(latest[d]))
		}
		latest[d] = h.write
	}
}

// checkPosition holds a write's place against what its author saw and was told.
func (t *trial) checkPosition(n number) {
	w := &t.Writes[n]
	p := t.exported[n]
	owner := t.Stamps.at(t.exported[n])
	switch {
	case owner != 0 && owner != n:
		t.fault(&t.Reordered, "line %d is at %s, which was given to line %d", w.Line, p, t.line(owner))
	case owner == 0 && p.Term == w.Position.Term,
		w.Position.Before(p) && slices.Contains(t.Durable, w.Position.Term):
		t.fault(&t.Reordered, "line %d was told %s, but is at %s", w.Line, w.Position, p)
	case !w.Saw.Before(p):
		t.fault(&t.Reordered, "line %d is at %s, though its author already held %s", w.Line, p, w.Saw)
	}
}
