package judge

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
)

// A holding says where a write's body is, among the surviving phones.
type holding struct {
	copies    int32
	reachable bool
}

// checkLosses is the promise that nothing is lost, and that a safe write really has its copies.
func (t *trial) checkLosses() {
	held := t.holdings()
	for n := number(1); int(n) < len(t.Writes); n++ {
		w := &t.Writes[n]
		if w.Local {
			t.Written++
		}
		since := t.Losses - w.Losses
		if why := t.owed(n, held[n]); why != "" {
			t.fault(&t.Lost, "line %d, by phone %d, is not in the export, though %s (last told: %s)", w.Line, w.Phone, why, w.Position)
		} else if w.Safe && t.Custody && held[n].copies+since < event.SafeCopies {
			t.fault(&t.FalseClaims, "line %d, at %s, was called safe, but is on %d phones with %d lost", w.Line, w.Position, held[n].copies, since)
		}
	}
}

// owed says why an absent write should have been recovered, or returns "" if nothing is owed.
func (t *trial) owed(n number, h holding) string {
	switch w := &t.Writes[n]; {
	case t.recovered(n):
	case h.reachable:
		return "a reachable phone holds it"
	case slices.Contains(t.Durable, w.Position.Term):
		return "it was stamped on a disk that the server still has"
	case h.copies > 0: // it waits on a phone that has not come
	case w.Local && !w.Safe && t.intact(w) && t.survives(w.Phone):
		return "it was never safe, and its phone lives"
	case w.Safe && t.Custody && t.Losses-w.Losses < event.SafeCopies:
		return "it was safe, and at most two phones were lost"
	}
	return ""
}

func (t *trial) survives(phone int32) bool {
	return slices.ContainsFunc(t.Disks, func(d Disk) bool { return d.Phone == int(phone) })
}

func (t *trial) holdings() []holding {
	held := make([]holding, len(t.Writes))
	var reachable event.Spans
	for _, d := range t.Disks {
		if d.Reachable {
			reachable = reachable.Union(d.Bodies)
		}
		for _, id := range d.Outbox {
			h := &held[t.find(id)]
			h.copies, h.reachable = h.copies+1, h.reachable || d.Reachable
		}
	}
	for _, n := range t.Stamps.within(reachable) {
		held[n].reachable = true
	}
	t.countCopies(held)
	return held
}

// countCopies sweeps the edges of all the disks' spans, so its cost does not grow with phones times writes.
func (t *trial) countCopies(held []holding) {
	type edge struct {
		at     event.Position
		change int32
	}
	var edges []edge
	for _, d := range t.Disks {
		for _, s := range d.Bodies {
			edges = append(edges, edge{s.First(), 1}, edge{event.Position{Term: s.Term, Seq: s.To + 1}, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(a.at.Compare(b.at), cmp.Compare(a.change, b.change)) })
	copies := int32(0)
	for i, e := range edges {
		if copies += e.change; copies > 0 { // so a later edge closes the span, in the same term
			for _, n := range t.Stamps.within(event.Spans{{Term: e.at.Term, From: e.at.Seq, To: edges[i+1].at.Seq - 1}}) {
				held[n].copies += copies
			}
		}
	}
}
