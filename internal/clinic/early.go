package clinic

import (
	"cmp"
	"slices"
)

// KnownSince takes out of a chart what could be wrong because doses from before a time, in Unix milliseconds, are not
// here. An order that shows no dose since then would otherwise look overdue, and be given twice.
func (p *Patient) KnownSince(since int64) {
	p.Due = nil
	orderedBefore := map[string]bool{} // by drug, whose doses under any order bear on the next
	for _, r := range p.Timeline {
		if r.Kind == KindOrder && min(r.At(), r.Written(), cmp.Or(r.entry.Stamped*1000, since)) < since {
			orderedBefore[drugKey(r.Drug())] = true
		}
	}
	for i := range p.Orders {
		o := &p.Orders[i]
		// The first dose of a course is often given before the course is written up.
		mayBePutOff := o.EveryH > 0 && o.DueAt != 0 && o.DueAt < since+o.every()
		if o.Time >= since && !mayBePutOff && (o.LastDose >= since || !orderedBefore[drugKey(o.Drug)]) {
			continue
		}
		o.Due = 0 // it counts every dose of the order
		if o.LastDose < since {
			o.LastDose = 0
		}
		if o.ownDose < since {
			o.DueAt = 0
			o.Withheld = nil
			o.DosesUnknown = true
		}
	}
	if p.Discharged == "" {
		p.Due = dueOf(p.Orders)
	}
}

// StayKnownSince reports whether a chart that lacks the moves from before a time, in Unix milliseconds, can tell which
// care is of the present stay.
func (p *Patient) StayKnownSince(since int64) bool {
	return p.movesMatterFrom == 0 || p.movesMatterFrom >= since
}

// movesMatterFrom is when the first discharge was stamped after which an unseen move would change what is current, or
// zero. Such a move would have begun the stay sooner, or disputed the discharge.
func (p person) movesMatterFrom() int64 {
	w := p.passage()
	care := p.of(KindTriage, KindOrder)
	for _, back := range tail(w.returns, leastReach) {
		between := func(r *Record) bool { return r.careTime() > back.discharge.careTime() && w.endOf(r) == back.discharge }
		if back.arrival == w.returns[len(w.returns)-1].arrival && (back.arrival.Kind == KindMove || slices.ContainsFunc(care, between)) {
			return max(1, min(back.discharge.entry.Stamped*1000, back.discharge.Written()))
		}
	}
	return 0
}
