package clinic

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// A tag is a merged wristband that had no registration, move or discharge of its own. Care on it may be a patient's return,
// or only a slip in the number. So a triage or an order stands in for an arrival, other treatment is raised, and a
// reading or a note says nothing. A stay that staff have seen on the merged chart is never taken back by what they go on to write.

// treatmentKinds are the records on a tag that can keep a patient on the boards. Failing those, so can a dose.
var treatmentKinds = []string{KindTriage, KindOrder, KindTransfusion, KindSurgery}

// onTags gives the records of some kinds, struck ones too, that were written on a tag by someone who had not seen it merged
// with a wristband that is none.
func (p person) onTags(kinds ...string) (found history) {
	placed, knewMerge := p.placedBands()
	if placed == nil {
		return nil
	}
	k := p.knowledge()
	known := slices.DeleteFunc(slices.Sorted(maps.Keys(placed)), func(band string) bool { return !placed[band] })
	hadChart := func(r *Record) bool {
		return knewMerge(r) && (len(known) == 0 || slices.ContainsFunc(tail(known, leastReach), func(band string) bool { return k.isAbout(r, band) }))
	}
	for _, r := range p.history {
		if slices.Contains(kinds, r.Kind) && !r.Missing && !placed[r.band()] && !r.stops() && !hadChart(r) {
			found = append(found, r)
		}
	}
	return tail(found, leastReach)
}

// placedBands marks the wristbands that are no tags, and tells whose authors had seen their own merged. It is nil if none is merged.
func (p person) placedBands() (placed map[string]bool, knewMerge func(*Record) bool) {
	merges := map[string]history{}
	for _, merge := range tail(p.of(KindMerge), leastReach) {
		from, into := merge.Merged()
		merges[KeyOf(from)] = append(merges[KeyOf(from)], merge)
		merges[KeyOf(into)] = append(merges[KeyOf(into)], merge)
	}
	if len(merges) == 0 {
		return nil, nil
	}
	knewMerge = func(r *Record) bool { return slices.ContainsFunc(merges[r.band()], r.goesBy) }
	placed = map[string]bool{}
	for _, r := range p.of(KindRegister, KindMove, KindDischarge) {
		placed[r.band()] = placed[r.band()] || !knewMerge(r)
	}
	return placed, knewMerge
}

func (r *Record) stops() bool { return r.Kind == KindOrder && r.Field("stop") != "" }

// signsOfReturn are the triages and orders on tags, struck ones too. So are those that soon follow the merge of a tag that
// was first used after the last discharge, since staff may find the old chart before they write anything else.
func (p person) signsOfReturn() history {
	placed, _ := p.placedBands()
	if placed == nil {
		return nil
	}
	var opened history // those merges, since the last discharge
	var discharge *Record
	var signs history
	used := map[string]bool{} // the wristbands from before it
	var since []string
	for _, r := range p.history {
		if alwaysRead(r) {
			since = append(since, r.band())
		}
		if r.first && discharge != nil && r.predates(discharge) {
			used[r.band()] = true
		}
		switch {
		case r.Missing:
		case r.Kind == KindCorrection && discharge != nil && discharge.Struck && r.Ref("target") == discharge.ID:
			discharge, opened = nil, nil
		case r.Kind == KindDischarge && discharge != nil && r.stands() && r.repeats(discharge):
			discharge = r
		case r.Kind == KindDischarge && (r.stands() || discharge == nil): // one that is struck later may be typed again
			for _, band := range since {
				used[band] = true
			}
			discharge, opened, since = r, nil, nil
		case r.Kind == KindMerge && r.stands() && discharge != nil:
			from, into := r.Merged()
			if slices.ContainsFunc([]string{KeyOf(from), KeyOf(into)}, func(band string) bool { return !placed[band] && !used[band] }) {
				opened = append(tail(opened, leastReach), r)
			}
		case (r.Kind == KindTriage || r.Kind == KindOrder) && !r.stops():
			if slices.ContainsFunc(opened, func(merge *Record) bool {
				return r.goesBy(merge) && r.careTime()-merge.Written() <= beforeArrival.Milliseconds()
			}) {
				signs = append(signs, r)
			}
		}
	}
	return weave(p.onTags(KindTriage, KindOrder), tail(signs, leastReach))
}

// predates reports whether a record that was typed after a discharge is dated in the stay that it ended. A discharge
// with no time may have been forgotten until the patient came back, so nothing is known to be dated before that.
func (r *Record) predates(discharge *Record) bool {
	return discharge.doneEarlier() && r.stands() && r.doneEarlier() && r.careTime() < discharge.careTime()
}

// repeats reports whether a discharge is an earlier one that stands, typed again with its time.
func (r *Record) repeats(discharge *Record) bool {
	apart := r.At() - discharge.At()
	return discharge.stands() && r.doneEarlier() && max(apart, -apart) <= closeCare.Milliseconds()
}

// impliedArrivals stands in for the registration of each tag that a patient came back under.
func (s Site) impliedArrivals(p *person) (implied history) {
	signs := p.signsOfReturn()
	if len(signs) == 0 {
		return nil
	}
	k := p.knowledge()
	comings := slices.DeleteFunc(p.of(KindRegister, KindMove, KindDischarge), func(r *Record) bool { return r.Kind != KindDischarge && !r.arrives(false) })
	for i, r := range signs {
		if k.beginsStay(r, comings) && (!r.Struck || p.borneOut(k, r)) {
			implied = append(implied, r.asArrival(s.wardOfTag(signs[i:])))
			comings = append(comings, implied.last())
		}
	}
	return implied
}

// beginsStay reports whether the patient had left before some care on a tag, and nobody said where they were again until
// the tag was on their chart. One who did was speaking of the real arrival, or of the last stay.
func (k knowledge) beginsStay(r *Record, comings history) bool {
	var last, next *Record
	paperwork := amidPaperwork(r, comings)
	for _, other := range comings {
		// A discharge that is typed after the care, and dated shortly before it, may be from the same paper.
		samePaper := paperwork && other.Kind == KindDischarge && other.Written() > r.Written() && !k.isAbout(other, r.band()) &&
			other.careTime() >= r.careTime()-beforeArrival.Milliseconds()
		earlier := cmp.Or(cmp.Compare(other.careTime(), r.careTime()), cmp.Compare(other.Written(), r.Written())) <= 0 && !samePaper
		later := other.careTime() >= r.careTime() && other.Written() >= r.Written()
		switch {
		case other.Died() && (earlier || !k.isAbout(other, r.band())):
			return false
		case earlier && (last == nil || byTime(other, last) > 0):
			last = other
		case earlier:
		case !later:
			return false
		case next == nil || byTime(other, next) < 0:
			next = other
		}
	}
	mergedFirst := func(merge *Record) bool {
		from, into := merge.Merged()
		return (KeyOf(from) == r.band() || KeyOf(into) == r.band()) && merge.before(next)
	}
	return last != nil && last.Kind == KindDischarge && (next == nil || k.isAbout(next, r.band()) || slices.ContainsFunc(tail(k.merges, leastReach), mergedFirst))
}

// borneOut reports whether care went on, on the merged chart, after a tag's record that has since been struck.
func (p person) borneOut(k knowledge, struck *Record) bool {
	corrections := p.of(KindCorrection)
	i := slices.IndexFunc(corrections, func(r *Record) bool { return r.Ref("target") == struck.ID })
	merged := func(r *Record) bool {
		return slices.ContainsFunc(tail(k.merges, leastReach), r.goesBy) && k.isAbout(r, struck.band())
	}
	discharges := tail(p.of(KindDischarge), leastReach)
	// A triage that is typed again may be dated before a discharge that was forgotten until the patient came back.
	ofLastStay := func(r *Record) bool {
		return slices.ContainsFunc(discharges, func(discharge *Record) bool {
			return r.careTime() < discharge.careTime() && discharge.careTime() <= struck.careTime() && (discharge.doneEarlier() || r.Kind != KindTriage)
		})
	}
	return i >= 0 && slices.ContainsFunc(p.history, func(r *Record) bool {
		near := beforeArrival.Milliseconds()
		care := r.stands() && (slices.Contains(treatmentKinds, r.Kind) && !r.stops() || r.Kind == KindDose && !r.EnteredInError() || r.arrives(false))
		return care && r.careTime() > struck.careTime()-near && r.Written() <= corrections[i].Written()+near && merged(r) && !ofLastStay(r)
	})
}

// wardOfTag is that of whoever triaged the first of some records' tag or, failing that, wrote the record.
func (s Site) wardOfTag(signs history) string {
	for _, r := range signs.of(KindTriage) {
		if r.band() == signs[0].band() {
			return cmp.Or(s.ward(r.ID), s.ward(signs[0].ID))
		}
	}
	return s.ward(signs[0].ID)
}

// asArrival gives a registration with a record's author and time of care.
func (r *Record) asArrival(ward string) *Record {
	r.statedTime() // which the copy remembers
	arrival := *r
	arrival.Kind = KindRegister
	arrival.Body, _ = json.Marshal(Place{Ward: ward}) // it cannot fail
	arrival.searched, arrival.index = false, nil
	arrival.Struck = false
	arrival.implied = true
	return &arrival
}

// comings are the registrations, moves and discharges, with the arrivals that are implied.
func (p person) comings() history {
	return weave(p.of(KindRegister, KindMove, KindDischarge), p.implied)
}

// impliedReturns are those of the implied arrivals that follow a discharge.
func (p person) impliedReturns() history {
	return slices.DeleteFunc(slices.Clone(p.implied), func(r *Record) bool { return !slices.Contains(p.passage().changes, r) })
}

// returnOnTag raises a stay that rests only on a tag, if that has no triage, may be a slip, or the last discharge was typed after it began.
// Its orders may be for drugs to take home, and its triage may be the last stay's, from paper.
func (in *inbox) returnOnTag(p person) {
	w := p.passage()
	arrival := w.changes.last()
	if arrival == nil || !arrival.implied || len(w.returns) == 0 || w.returns[len(w.returns)-1].arrival != arrival {
		return
	}
	discharge := w.returns[len(w.returns)-1].discharge
	triaged := func(r *Record) bool { return r.careTime() >= arrival.careTime() && r.Written() >= discharge.Written() }
	if !slices.ContainsFunc(p.triages(), triaged) || p.restsOnSlip(arrival, discharge) {
		sign := p.history[slices.IndexFunc(p.history, func(r *Record) bool { return r.ID == arrival.ID })]
		in.raise(AlertStay, "Care under a wristband that was never registered is taken for a return. If they have not come back, discharge them",
			history{discharge, sign}, (*Record).Describe)
	}
}

// restsOnSlip reports whether an implied arrival only follows the merge of a tag, whose first records were typed after a
// discharge and are all dated before it.
func (p person) restsOnSlip(arrival, discharge *Record) bool {
	if placed, _ := p.placedBands(); !placed[arrival.band()] {
		return false
	}
	leaders := slices.DeleteFunc(p.leadersOfTags(), func(r *Record) bool { return !discharge.before(r) })
	return len(leaders) > 0 && !slices.ContainsFunc(leaders, func(r *Record) bool { return r.At() >= discharge.At() })
}

// leadersOfTags gives the first records of care on each tag, struck ones too.
func (p person) leadersOfTags() (leaders history) {
	placed, _ := p.placedBands()
	if placed == nil {
		return nil
	}
	for _, r := range p.history {
		if r.leading && !placed[r.band()] && r.movable() && r.Kind != KindDischarge {
			leaders = append(leaders, r)
		}
	}
	return leaders
}

// treatedOnTag raises treatment on a tag that no discharge accounts for, of a patient who is said to have left. They stay
// on the tag's board until somebody has looked, unless it was typed with the last stay's paperwork.
func (in *inbox) treatedOnTag(p person, sum *Summary) {
	if sum.Discharged == "" || sum.Discharged == OutcomeDied {
		return
	}
	r := p.unaccounted(treatmentKinds...)
	if r == nil {
		r = p.unaccounted(KindDose)
	}
	if r == nil {
		return
	}
	alert := in.raise(AlertStay, "Care under a wristband that was never registered may have been given after this patient left. If they are here, register them",
		history{p.passage().changes.of(KindDischarge).last(), r}, (*Record).Describe)
	if alert.Acknowledged {
		return
	}
	if p.passage().changes.last().doneEarlier() && amidPaperwork(r, p.of(KindRegister, KindMove)) {
		return
	}
	sum.await(in.site.ward(r.ID))
}

// unaccounted gives the last record of some kinds on a tag, unless a discharge ended that care.
func (p person) unaccounted(kinds ...string) *Record {
	treatment := p.onTags(kinds...).of(kinds...)
	if len(treatment) == 0 {
		return nil
	}
	w := p.passage()
	r := slices.MaxFunc(treatment, byTime)
	nearby := slices.DeleteFunc(p.of(append([]string{KindRegister, KindMove}, treatmentKinds...)...), func(other *Record) bool {
		return other.band() == r.band() || other.careTime() <= r.careTime()-beforeArrival.Milliseconds()
	})
	ends := func(discharge *Record) bool {
		// One with no time, of a stay that had long been quiet, may have been forgotten until the patient came back.
		active := slices.ContainsFunc(nearby, func(other *Record) bool { return other.Written() <= discharge.Written() })
		return discharge.careTime() > r.careTime() && (discharge.doneEarlier() || active) || r.Written() <= discharge.Written() && w.isAbout(discharge, r.band())
	}
	if slices.ContainsFunc(tail(w.changes.of(KindDischarge), leastReach), ends) {
		return nil
	}
	return r
}

// amidPaperwork reports whether a record that gives no time was typed soon after an arrival or a move that was from paper.
func amidPaperwork(r *Record, comings history) bool {
	return !r.doneEarlier() && slices.ContainsFunc(comings, func(other *Record) bool {
		since := r.Written() - other.Written()
		return other.Kind != KindDischarge && other.doneEarlier() && since >= 0 && since <= time.Hour.Milliseconds()
	})
}
