package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// Raise adds the list's alerts to a chart's.
func (l *List) Raise(in *record.Inbox) {
	l.raiseParted(in)
	l.raiseSharedIDs(in)
	l.raiseContradictions(in)
	l.raiseUnknown(in)
	l.raiseDoubleDoses(in)
	l.raiseDisputedInfusions(in)
	l.raiseUntimedDoses(in)
	l.raiseSecondOrders(in)
	l.raiseHazards(in)
}

// raiseUnknown raises the orders that staff must act on before any board can show them as due.
func (l *List) raiseUnknown(in *record.Inbox) {
	for _, o := range l.orders {
		switch {
		case !o.Open():
		case o.UnknownWhy == WhyLost:
			in.Raise(record.AlertLost, phrase.Say("alert.lost"), o.lastKnown(), l.chart.Describe)
		case o.UnknownWhy == WhyTiming:
			alert := in.Raise(record.AlertUnfiled, phrase.Say("alert.timing"), record.History{o.record}, l.chart.Describe)
			alert.Remedy = phrase.Say("remedy.reorder")
		}
	}
	for _, d := range l.dosesToSort() {
		alert := in.Raise(record.AlertUnfiled, phrase.Say("alert.unfiledDose"), record.History{d.record}, l.chart.Describe)
		alert.Remedy = phrase.Say("remedy.file")
	}
}

// raiseDoubleDoses raises each dose that was given by someone who did not know that it had been: two in one slot of an
// order, or two of one drug that are close in time.
func (l *List) raiseDoubleDoses(in *record.Inbox) {
	twice := phrase.Say("alert.givenTwice")
	raise := func(headline phrase.Phrase, a, b *dose) {
		if l.chart.Knowledge.Unaware(a.record, b.record) {
			in.Raise(record.AlertDose, headline, record.History{a.record, b.record}, DoseInWords)
		}
	}
	type slot struct{ order, number string }
	inSlot := map[slot]*dose{}
	ofDrug := map[string]*dose{}
	for _, d := range l.doses {
		if !d.Given {
			continue
		}
		var twin *dose
		if number := d.record.Field("due"); number != "" {
			s := slot{d.record.Field("order", "drug"), number}
			if earlier := inSlot[s]; earlier != nil && !plainlyTwoDoses(earlier, d) {
				twin = earlier
				raise(twice, twin, d)
			}
			inSlot[s] = d
		}
		switch previous := ofDrug[d.name.key]; {
		case previous == nil || previous == twin || d.name.key == "":
		case d.At-previous.At <= d.sameDoseWithin():
			raise(twice, previous, d)
		case d.At-previous.At < d.leastApart() && d.record.Band() != previous.record.Band():
			raise(phrase.Say("alert.againTooSoon"), previous, d)
		}
		ofDrug[d.name.key] = d
	}
}

// plainlyTwoDoses reports whether two doses in one slot were each rightly given. That happens when two people type up
// different doses from paper, or each give an as-needed drug, far enough apart.
func plainlyTwoDoses(earlier, later *dose) bool {
	o, apart := later.order, later.At-earlier.At
	fromPaper := earlier.record.DoneEarlier() || later.record.DoneEarlier()
	return o != nil && (o.Shape == AsNeeded && apart >= later.leastApart() || o.Shape == Scheduled && fromPaper && apart > later.sameDoseWithin())
}

// sameDoseWithin is how near in time another dose of the drug must be to count as this one, given twice.
func (d *dose) sameDoseWithin() int64 {
	if d.order != nil && d.order.interval() > 0 {
		return d.order.interval() / 2
	}
	return 30 * minute
}

// leastApart is how soon the dose may follow another of its drug without a warning.
func (d *dose) leastApart() int64 {
	switch o := d.order; {
	case o == nil || o.interval() == 0:
		return record.DoseMatters.Milliseconds()
	case o.Shape == AsNeeded:
		return o.interval()
	default:
		return o.interval() - min(onTime, o.interval()/4)
	}
}

// raiseDisputedInfusions raises each infusion that one person recorded as running while another, unknown to them, paused it
// or stopped its order. The chart can show only one of the two, and only a look at the patient tells which is true.
func (l *List) raiseDisputedInfusions(in *record.Inbox) {
	headline := phrase.Say("alert.infusion")
	for _, o := range l.orders {
		if o.Shape != Infusion || len(o.doses) == 0 {
			continue
		}
		last := o.doses[len(o.doses)-1]
		var contrary record.History
		for _, d := range record.Tail(o.doses, record.LeastReach) {
			if d.Given != last.Given && o.Open() {
				contrary = append(contrary, d.record)
			}
		}
		if o.stop != nil && last.Given {
			contrary = append(contrary, o.stop)
		}
		contrary = slices.DeleteFunc(contrary, func(r *record.Record) bool { return r == last.record || !l.chart.Knowledge.Unaware(r, last.record) })
		if len(contrary) > 0 {
			in.Raise(record.AlertDose, headline, append(contrary, last.record), l.chart.Describe)
		}
	}
}

// raiseUntimedDoses raises the doses whose time was not understood. They count as given when they were written, so what
// the chart says of the last dose and the next may be wrong.
func (l *List) raiseUntimedDoses(in *record.Inbox) {
	const mostNamed = 3
	var untimed record.History
	for _, d := range l.doses {
		if d.record.UnreadTime() != "" {
			untimed = append(untimed, d.record)
		}
	}
	if len(untimed) > 0 {
		in.Raise(record.AlertUntimed, phrase.Say("alert.untimed", "count", len(untimed)), record.Tail(untimed, mostNamed), l.chart.Describe)
	}
}

// raiseSecondOrders raises two open orders of one drug, if neither's author knew of the other.
func (l *List) raiseSecondOrders(in *record.Inbox) {
	sight := record.NewSight(l.chart.Knowledge, l.chart.History)
	earlier := map[string][]*order{}
	for _, o := range l.orders {
		if !o.Open() || o.drugKey == "" {
			continue
		}
		others := record.Tail(earlier[o.drugKey], record.LeastReach)
		i := slices.IndexFunc(others, func(other *order) bool { return sight.Unwarned(other.record, o.record) })
		if i >= 0 {
			in.Raise(record.AlertDuplicate, phrase.Say("alert.twoOrders"), record.History{others[i].record, o.record}, l.chart.Describe)
		}
		earlier[o.drugKey] = append(earlier[o.drugKey], o)
	}
}
