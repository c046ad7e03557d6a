package clinic

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// KnownSince takes out of a chart what could be wrong because doses from before a time, in Unix milliseconds, are not
// here. An order that shows no dose since then would otherwise look overdue, and be given twice.
func (p *Patient) KnownSince(since int64) {
	p.Due = nil
	orderedBefore := map[string]bool{} // by drug, whose doses under any order bear on the next
	old := map[event.ID]bool{}
	for _, r := range p.ordered {
		if min(r.At(), r.Written(), cmp.Or(r.Entry.Stamped*1000, since)) < since {
			orderedBefore[drugKey(DrugOf(r))] = true
			old[r.ID] = true
		}
	}
	strayed := p.dosesThatMayHaveStrayed(old)
	for i := range p.Orders {
		o := &p.Orders[i]
		if at, found := strayed[drugKey(o.Drug)]; found && o.DueAt != 0 && o.ownDose < at && (o.Repeats() || o.Time < at+record.AtTheTime.Milliseconds()) {
			o.Due = 0 // that dose may be its own
			o.DueAt = 0
			o.Withheld = nil
			o.DosesUnknown = true
		}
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

// dosesThatMayHaveStrayed gives the time of the last dose that names no order, for each drug of which one such was counted
// against an old order for one dose. If that order's own dose is not here, each dose since is counted one order too soon.
func (p *Patient) dosesThatMayHaveStrayed(old map[event.ID]bool) map[string]int64 {
	single := map[event.ID]bool{}
	for i := range p.Orders {
		o := &p.Orders[i]
		single[o.ID] = old[o.ID] && !o.Repeats()
	}
	last, strayed := map[string]int64{}, map[string]bool{}
	for i := range p.Doses {
		if d := &p.Doses[i]; d.record.Ref("order") == (event.ID{}) {
			drug := drugKey(d.Drug)
			last[drug] = max(last[drug], d.At)
			strayed[drug] = strayed[drug] || single[d.Order]
		}
	}
	maps.DeleteFunc(last, func(drug string, _ int64) bool { return !strayed[drug] })
	return last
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
	care := p.Of(record.KindTriage, record.KindOrder)
	for _, back := range record.Tail(w.returns, record.LeastReach) {
		between := func(r *record.Record) bool {
			return r.CareTime() > back.discharge.CareTime() && w.endOf(r) == back.discharge
		}
		if back.arrival == w.returns[len(w.returns)-1].arrival && (back.arrival.Kind == record.KindMove || slices.ContainsFunc(care, between)) {
			return max(1, min(back.discharge.Entry.Stamped*1000, back.discharge.Written()))
		}
	}
	return 0
}
