package clinic

import "cmp"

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
