package clinic

import (
	"cmp"
	"slices"
)

// Times that staff may leave out decide whether an arrival is a return, or paperwork of the stay that ended. Where it is
// taken for paperwork and the chart suggests otherwise, the stays are left as they are and somebody is asked to look.

// overruledReturn raises an arrival, or the use of a tag, that the discharge which was typed last may be too early to end.
// The patient stays on its ward's board until somebody has looked.
func (in *inbox) overruledReturn(p person, sum *Summary) {
	discharges := tail(p.of(KindDischarge), leastReach)
	discharge := discharges.last()
	signs := slices.DeleteFunc(p.of(KindRegister, KindMove), func(r *Record) bool { return !r.arrives(false) })
	for _, sign := range slices.Backward(tail(weave(signs, p.leadersOfTags()), leastReach)) {
		ends := func(r *Record) bool { return p.passage().accountsFor(r, sign) }
		if sign.Struck || slices.ContainsFunc(discharges, ends) || !p.mayFollowLeaving(sign, discharge) || !p.suggestsReturn(sign, discharge) {
			continue
		}
		alert := in.raise(AlertStay, "The discharge may be of an earlier stay than this care. If they are here, register them with no When",
			history{discharge, sign}, (*Record).Describe)
		if !alert.Acknowledged {
			sum.await(cmp.Or(sign.Field("ward"), in.site.ward(sign.ID)))
		}
		return
	}
}

// accountsFor reports whether a discharge is surely later than some care: by its own time or, with none, by what its author had seen.
func (k knowledge) accountsFor(discharge, care *Record) bool {
	if discharge.doneEarlier() {
		return care.At()-discharge.At() <= closeCare.Milliseconds()
	}
	return k.wroteAfter(discharge, care) || discharge.byOutsider() && care.before(discharge)
}

// mayFollowLeaving reports whether a stay may have ended before a sign. A discharge with no time may have been forgotten
// until then, if the stay had long been quiet.
func (p person) mayFollowLeaving(sign, discharge *Record) bool {
	if discharge.doneEarlier() {
		return p.mayEndStayBefore(sign, discharge)
	}
	earlier := slices.DeleteFunc(p.stayCare(), func(r *Record) bool { return !p.passage().accountsFor(discharge, r) })
	recent := func(r *Record) bool { return sign.At()-r.At() <= beforeArrival.Milliseconds() }
	return len(earlier) > 0 && !slices.ContainsFunc(earlier, recent)
}

// mayEndStayBefore reports whether the chart has a stay before a sign for a backdated discharge to end. If not, the sign
// began the stay that it ends, and all was typed afterwards.
func (p person) mayEndStayBefore(sign, discharge *Record) bool {
	var old *Record // which may have been struck, to be typed again
	for _, r := range p.history {
		if r.Kind == KindDischarge && !r.Missing && r != discharge && r.before(sign) {
			old = r
		}
	}
	if old != nil && discharge.At()-old.At() < sign.At()-discharge.At() {
		return true
	}
	return slices.ContainsFunc(p.stayCare(), func(r *Record) bool { return r.Written() <= discharge.At() && (old == nil || r.At() > old.At()) })
}

// stayCare gives the records that show a patient in care, and that a fold of their whereabouts reads.
func (p person) stayCare() history {
	return slices.DeleteFunc(p.of(append([]string{KindRegister, KindMove}, treatmentKinds...)...), func(r *Record) bool {
		return r.stops() || r.Kind == KindRegister && !r.arrives(false)
	})
}

// suggestsReturn reports whether a sign is more than late typing. Its own time may say so, or a triage or an order that soon followed.
func (p person) suggestsReturn(sign, discharge *Record) bool {
	longAfter := sign.Kind == KindRegister && sign.At()-discharge.At() > beforeArrival.Milliseconds()
	if sign.arrives(false) && discharge.doneEarlier() && (sign.doneEarlier() || longAfter) {
		return true
	}
	noticed := sign.Written()
	if merge := p.passage().merges.last(); merge != nil && !sign.arrives(false) {
		noticed = max(noticed, merge.Written())
	}
	return slices.ContainsFunc(p.of(KindTriage, KindOrder), func(r *Record) bool {
		afterLeaving := r.At() > discharge.At() || r.Kind == KindTriage && discharge.before(r)
		return !r.stops() && afterLeaving && r.At() >= sign.At() && r.At()-noticed <= beforeArrival.Milliseconds()
	})
}
