package clinic

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
)

// A tag is a merged wristband that had no registration, move or discharge of its own. Care on it may be a patient's return,
// or only a slip in the number. So a triage or an order stands in for an arrival, other treatment is raised, and a
// reading or a note says nothing. A stay that staff have seen on the merged chart is never taken back by what they go on to write.

// treatmentKinds are the records on a tag that can keep a patient on the boards. Failing those, so can a dose.
var treatmentKinds = []string{record.KindTriage, record.KindOrder, record.KindTransfusion, record.KindSurgery}

// onTags gives the records of some kinds, struck ones too, that were written on a tag by someone who had not seen it merged
// with a wristband that is none.
func (p person) onTags(kinds ...string) (found record.History) {
	placed, knewMerge := p.placedBands()
	if placed == nil {
		return nil
	}
	k := p.knowledge()
	known := slices.DeleteFunc(slices.Sorted(maps.Keys(placed)), func(band string) bool { return !placed[band] })
	hadChart := func(r *record.Record) bool {
		return knewMerge(r) && (len(known) == 0 || slices.ContainsFunc(record.Tail(known, record.LeastReach), func(band string) bool { return k.IsAbout(r, band) }))
	}
	for _, r := range p.History {
		if slices.Contains(kinds, r.Kind) && !r.Missing && !placed[r.Band()] && !r.Stops() && !hadChart(r) {
			found = append(found, r)
		}
	}
	return record.Tail(found, record.LeastReach)
}

// placedBands marks the wristbands that are no tags, and tells whose authors had seen their own merged. It is nil if none is merged.
func (p person) placedBands() (placed map[string]bool, knewMerge func(*record.Record) bool) {
	merges := map[string]record.History{}
	for _, merge := range record.Tail(p.Of(record.KindMerge), record.LeastReach) {
		from, into := merge.Merged()
		merges[record.KeyOf(from)] = append(merges[record.KeyOf(from)], merge)
		merges[record.KeyOf(into)] = append(merges[record.KeyOf(into)], merge)
	}
	if len(merges) == 0 {
		return nil, nil
	}
	knewMerge = func(r *record.Record) bool { return slices.ContainsFunc(merges[r.Band()], r.GoesBy) }
	placed = map[string]bool{}
	for _, r := range p.Of(record.KindRegister, record.KindMove, record.KindDischarge) {
		placed[r.Band()] = placed[r.Band()] || !knewMerge(r)
	}
	return placed, knewMerge
}

// signsOfReturn are the triages and orders on tags, struck ones too. So are those that soon follow the merge of a tag that
// was first used after the last discharge, since staff may find the old chart before they write anything else.
func (p person) signsOfReturn() record.History {
	placed, _ := p.placedBands()
	if placed == nil {
		return nil
	}
	var opened record.History // those merges, since the last discharge
	var discharge *record.Record
	var signs record.History
	used := map[string]bool{} // the wristbands from before it
	var since []string
	for _, r := range p.History {
		if alwaysRead(r) {
			since = append(since, r.Band())
		}
		if r.First && discharge != nil && predates(r, discharge) {
			used[r.Band()] = true
		}
		switch {
		case r.Missing:
		case r.Kind == record.KindCorrection && discharge != nil && discharge.Struck && r.Ref("target") == discharge.ID:
			discharge, opened = nil, nil
		case r.Kind == record.KindDischarge && discharge != nil && r.Stands() && repeats(r, discharge):
			discharge = r
		case r.Kind == record.KindDischarge && (r.Stands() || discharge == nil): // one that is struck later may be typed again
			for _, band := range since {
				used[band] = true
			}
			discharge, opened, since = r, nil, nil
		case r.Kind == record.KindMerge && r.Stands() && discharge != nil:
			from, into := r.Merged()
			if slices.ContainsFunc([]string{record.KeyOf(from), record.KeyOf(into)}, func(band string) bool { return !placed[band] && !used[band] }) {
				opened = append(record.Tail(opened, record.LeastReach), r)
			}
		case (r.Kind == record.KindTriage || r.Kind == record.KindOrder) && !r.Stops():
			if slices.ContainsFunc(opened, func(merge *record.Record) bool {
				return r.GoesBy(merge) && r.CareTime()-merge.Written() <= beforeArrival.Milliseconds()
			}) {
				signs = append(signs, r)
			}
		}
	}
	return record.Weave(p.onTags(record.KindTriage, record.KindOrder), record.Tail(signs, record.LeastReach))
}

// predates reports whether a record that was typed after a discharge is dated in the stay that it ended. A discharge
// with no time may have been forgotten until the patient came back, so nothing is known to be dated before that.
func predates(r *record.Record, discharge *record.Record) bool {
	return discharge.DoneEarlier() && r.Stands() && r.DoneEarlier() && r.CareTime() < discharge.CareTime()
}

// repeats reports whether a discharge is an earlier one that stands, typed again with its time.
func repeats(r *record.Record, discharge *record.Record) bool {
	apart := r.At() - discharge.At()
	return discharge.Stands() && r.DoneEarlier() && max(apart, -apart) <= record.CloseCare.Milliseconds()
}

// impliedArrivals stands in for the registration of each tag that a patient came back under.
func (s Site) impliedArrivals(p *person) (implied record.History) {
	signs := p.signsOfReturn()
	if len(signs) == 0 {
		return nil
	}
	k := p.knowledge()
	comings := slices.DeleteFunc(p.Of(record.KindRegister, record.KindMove, record.KindDischarge), func(r *record.Record) bool { return r.Kind != record.KindDischarge && !arrives(r, false) })
	for i, r := range signs {
		if beginsStay(k, r, comings) && (!r.Struck || p.borneOut(k, r)) {
			implied = append(implied, asArrival(r, s.wardOfTag(signs[i:])))
			comings = append(comings, implied.Last())
		}
	}
	return implied
}

// beginsStay reports whether the patient had left before some care on a tag, and nobody said where they were again until
// the tag was on their chart. One who did was speaking of the real arrival, or of the last stay.
func beginsStay(k record.Knowledge, r *record.Record, comings record.History) bool {
	var last, next *record.Record
	paperwork := amidPaperwork(r, comings)
	for _, other := range comings {
		// A discharge that is typed after the care, and dated shortly before it, may be from the same paper.
		samePaper := paperwork && other.Kind == record.KindDischarge && other.Written() > r.Written() && !k.IsAbout(other, r.Band()) &&
			other.CareTime() >= r.CareTime()-beforeArrival.Milliseconds()
		earlier := cmp.Or(cmp.Compare(other.CareTime(), r.CareTime()), cmp.Compare(other.Written(), r.Written())) <= 0 && !samePaper
		later := other.CareTime() >= r.CareTime() && other.Written() >= r.Written()
		switch {
		case Died(other) && (earlier || !k.IsAbout(other, r.Band())):
			return false
		case earlier && (last == nil || record.ByTime(other, last) > 0):
			last = other
		case earlier:
		case !later:
			return false
		case next == nil || record.ByTime(other, next) < 0:
			next = other
		}
	}
	mergedFirst := func(merge *record.Record) bool {
		from, into := merge.Merged()
		return (record.KeyOf(from) == r.Band() || record.KeyOf(into) == r.Band()) && merge.Before(next)
	}
	return last != nil && last.Kind == record.KindDischarge && (next == nil || k.IsAbout(next, r.Band()) || slices.ContainsFunc(record.Tail(k.Merges, record.LeastReach), mergedFirst))
}

// borneOut reports whether care went on, on the merged chart, after a tag's record that has since been struck.
func (p person) borneOut(k record.Knowledge, struck *record.Record) bool {
	corrections := p.Of(record.KindCorrection)
	i := slices.IndexFunc(corrections, func(r *record.Record) bool { return r.Ref("target") == struck.ID })
	merged := func(r *record.Record) bool {
		return slices.ContainsFunc(record.Tail(k.Merges, record.LeastReach), r.GoesBy) && k.IsAbout(r, struck.Band())
	}
	discharges := record.Tail(p.Of(record.KindDischarge), record.LeastReach)
	// A triage that is typed again may be dated before a discharge that was forgotten until the patient came back.
	ofLastStay := func(r *record.Record) bool {
		return slices.ContainsFunc(discharges, func(discharge *record.Record) bool {
			return r.CareTime() < discharge.CareTime() && discharge.CareTime() <= struck.CareTime() && (discharge.DoneEarlier() || r.Kind != record.KindTriage)
		})
	}
	return i >= 0 && slices.ContainsFunc(p.History, func(r *record.Record) bool {
		near := beforeArrival.Milliseconds()
		care := r.Stands() && (slices.Contains(treatmentKinds, r.Kind) && !r.Stops() || r.Kind == record.KindDose && !r.EnteredInError() || arrives(r, false))
		return care && r.CareTime() > struck.CareTime()-near && r.Written() <= corrections[i].Written()+near && merged(r) && !ofLastStay(r)
	})
}

// wardOfTag is that of whoever triaged the first of some records' tag or, failing that, wrote the record.
func (s Site) wardOfTag(signs record.History) string {
	for _, r := range signs.Of(record.KindTriage) {
		if r.Band() == signs[0].Band() {
			return cmp.Or(record.Site(s).WardOf(r.ID), record.Site(s).WardOf(signs[0].ID))
		}
	}
	return record.Site(s).WardOf(signs[0].ID)
}

// asArrival gives a registration with a record's author and time of care.
func asArrival(r *record.Record, ward string) *record.Record {
	r.StatedTime() // which the copy remembers
	arrival := *r
	arrival.Kind = record.KindRegister
	arrival.Body, _ = json.Marshal(Place{Ward: ward}) // it cannot fail
	arrival.Searched, arrival.Index = false, nil
	arrival.Struck = false
	arrival.Implied = true
	return &arrival
}

// comings are the registrations, moves and discharges, with the arrivals that are implied.
func (p person) comings() record.History {
	return record.Weave(p.Of(record.KindRegister, record.KindMove, record.KindDischarge), p.implied)
}

// impliedReturns are those of the implied arrivals that follow a discharge.
func (p person) impliedReturns() record.History {
	return slices.DeleteFunc(slices.Clone(p.implied), func(r *record.Record) bool { return !slices.Contains(p.passage().changes, r) })
}

// returnOnTag raises a stay that rests only on a tag, if that has no triage, may be a slip, or the last discharge was typed after it began.
// Its orders may be for drugs to take home, and its triage may be the last stay's, from paper.
func returnOnTag(in *record.Inbox, p person) {
	w := p.passage()
	arrival := w.changes.Last()
	if arrival == nil || !arrival.Implied || len(w.returns) == 0 || w.returns[len(w.returns)-1].arrival != arrival {
		return
	}
	discharge := w.returns[len(w.returns)-1].discharge
	triaged := func(r *record.Record) bool {
		return r.CareTime() >= arrival.CareTime() && r.Written() >= discharge.Written()
	}
	if !slices.ContainsFunc(p.triages(), triaged) || p.restsOnSlip(arrival, discharge) {
		sign := p.History[slices.IndexFunc(p.History, func(r *record.Record) bool { return r.ID == arrival.ID })]
		in.Raise(record.AlertStay, "Care under a wristband that was never registered is taken for a return. If they have not come back, discharge them",
			record.History{discharge, sign}, Describe)
	}
}

// restsOnSlip reports whether an implied arrival only follows the merge of a tag, whose first records were typed after a
// discharge and are all dated before it.
func (p person) restsOnSlip(arrival, discharge *record.Record) bool {
	if placed, _ := p.placedBands(); !placed[arrival.Band()] {
		return false
	}
	leaders := slices.DeleteFunc(p.leadersOfTags(), func(r *record.Record) bool { return !discharge.Before(r) })
	return len(leaders) > 0 && !slices.ContainsFunc(leaders, func(r *record.Record) bool { return r.At() >= discharge.At() })
}

// leadersOfTags gives the first records of care on each tag, struck ones too.
func (p person) leadersOfTags() (leaders record.History) {
	placed, _ := p.placedBands()
	if placed == nil {
		return nil
	}
	for _, r := range p.History {
		if r.Leading && !placed[r.Band()] && r.Movable() && r.Kind != record.KindDischarge {
			leaders = append(leaders, r)
		}
	}
	return leaders
}

// treatedOnTag raises treatment on a tag that no discharge accounts for, of a patient who is said to have left. They stay
// on the tag's board until somebody has looked, unless it was typed with the last stay's paperwork.
func treatedOnTag(in *record.Inbox, p person, sum *Summary) {
	if sum.Discharged == "" || sum.Discharged == OutcomeDied {
		return
	}
	r := p.unaccounted(treatmentKinds...)
	if r == nil {
		r = p.unaccounted(record.KindDose)
	}
	if r == nil {
		return
	}
	alert := in.Raise(record.AlertStay, "Care under a wristband that was never registered may have been given after this patient left. If they are here, register them",
		record.History{p.passage().changes.Of(record.KindDischarge).Last(), r}, Describe)
	if alert.Acknowledged {
		return
	}
	if p.passage().changes.Last().DoneEarlier() && amidPaperwork(r, p.Of(record.KindRegister, record.KindMove)) {
		return
	}
	sum.await(in.Site.WardOf(r.ID))
}

// unaccounted gives the last record of some kinds on a tag, unless a discharge ended that care.
func (p person) unaccounted(kinds ...string) *record.Record {
	treatment := p.onTags(kinds...).Of(kinds...)
	if len(treatment) == 0 {
		return nil
	}
	w := p.passage()
	r := slices.MaxFunc(treatment, record.ByTime)
	nearby := slices.DeleteFunc(p.Of(append([]string{record.KindRegister, record.KindMove}, treatmentKinds...)...), func(other *record.Record) bool {
		return other.Band() == r.Band() || other.CareTime() <= r.CareTime()-beforeArrival.Milliseconds()
	})
	ends := func(discharge *record.Record) bool {
		// One with no time, of a stay that had long been quiet, may have been forgotten until the patient came back.
		active := slices.ContainsFunc(nearby, func(other *record.Record) bool { return other.Written() <= discharge.Written() })
		return discharge.CareTime() > r.CareTime() && (discharge.DoneEarlier() || active) || r.Written() <= discharge.Written() && w.IsAbout(discharge, r.Band())
	}
	if slices.ContainsFunc(record.Tail(w.changes.Of(record.KindDischarge), record.LeastReach), ends) {
		return nil
	}
	return r
}

// amidPaperwork reports whether a record that gives no time was typed soon after an arrival or a move that was from paper.
func amidPaperwork(r *record.Record, comings record.History) bool {
	return !r.DoneEarlier() && slices.ContainsFunc(comings, func(other *record.Record) bool {
		since := r.Written() - other.Written()
		return other.Kind != record.KindDischarge && other.DoneEarlier() && since >= 0 && since <= time.Hour.Milliseconds()
	})
}
