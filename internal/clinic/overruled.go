package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
)

// Times that staff may leave out decide whether an arrival is a return, or paperwork of the stay that ended. Where it is
// taken for paperwork and the chart suggests otherwise, the stays are left as they are and somebody is asked to look.

// overruledReturn raises an arrival, or the use of a tag, that the discharge which was typed last may be too early to end.
// The patient stays on its ward's board until somebody has looked.
func overruledReturn(in *record.Inbox, p person, sum *Summary) {
	discharges := record.Tail(p.Of(record.KindDischarge), record.LeastReach)
	discharge := discharges.Last()
	signs := slices.DeleteFunc(p.Of(record.KindRegister, record.KindMove), func(r *record.Record) bool { return !arrives(r, false) })
	for _, sign := range slices.Backward(record.Tail(record.Weave(signs, p.leadersOfTags()), record.LeastReach)) {
		ends := func(r *record.Record) bool { return accountsFor(p.passage().Knowledge, r, sign) }
		if sign.Struck || slices.ContainsFunc(discharges, ends) || !p.mayFollowLeaving(sign, discharge) || !p.suggestsReturn(sign, discharge) {
			continue
		}
		alert := in.Raise(record.AlertStay, "The discharge may be of an earlier stay than this care. If they are here, register them with no When",
			record.History{discharge, sign}, Describe)
		if !alert.Acknowledged {
			sum.await(cmp.Or(sign.Field("ward"), in.Site.WardOf(sign.ID)))
		}
		return
	}
}

// accountsFor reports whether a discharge is surely later than some care: by its own time or, with none, by what its author had seen.
func accountsFor(k record.Knowledge, discharge, care *record.Record) bool {
	if discharge.DoneEarlier() {
		return care.At()-discharge.At() <= record.CloseCare.Milliseconds()
	}
	return k.WroteAfter(discharge, care) || discharge.ByOutsider() && care.Before(discharge)
}

// mayFollowLeaving reports whether a stay may have ended before a sign. A discharge with no time may have been forgotten
// until then, if the stay had long been quiet.
func (p person) mayFollowLeaving(sign, discharge *record.Record) bool {
	if discharge.DoneEarlier() {
		return p.mayEndStayBefore(sign, discharge)
	}
	earlier := slices.DeleteFunc(p.stayCare(), func(r *record.Record) bool { return !accountsFor(p.passage().Knowledge, discharge, r) })
	recent := func(r *record.Record) bool { return sign.At()-r.At() <= beforeArrival.Milliseconds() }
	return len(earlier) > 0 && !slices.ContainsFunc(earlier, recent)
}

// mayEndStayBefore reports whether the chart has a stay before a sign for a backdated discharge to end. If not, the sign
// began the stay that it ends, and all was typed afterwards.
func (p person) mayEndStayBefore(sign, discharge *record.Record) bool {
	var old *record.Record // which may have been struck, to be typed again
	for _, r := range p.History {
		if r.Kind == record.KindDischarge && !r.Missing && r != discharge && r.Before(sign) {
			old = r
		}
	}
	if old != nil && discharge.At()-old.At() < sign.At()-discharge.At() {
		return true
	}
	return slices.ContainsFunc(p.stayCare(), func(r *record.Record) bool { return r.Written() <= discharge.At() && (old == nil || r.At() > old.At()) })
}

// stayCare gives the records that show a patient in care, and that a fold of their whereabouts reads.
func (p person) stayCare() record.History {
	return slices.DeleteFunc(p.Of(append([]string{record.KindRegister, record.KindMove}, treatmentKinds...)...), func(r *record.Record) bool {
		return r.Stops() || r.Kind == record.KindRegister && !arrives(r, false)
	})
}

// suggestsReturn reports whether a sign is more than late typing. Its own time may say so, or a triage or an order that soon followed.
func (p person) suggestsReturn(sign, discharge *record.Record) bool {
	longAfter := sign.Kind == record.KindRegister && sign.At()-discharge.At() > beforeArrival.Milliseconds()
	if arrives(sign, false) && discharge.DoneEarlier() && (sign.DoneEarlier() || longAfter) {
		return true
	}
	noticed := sign.Written()
	if merge := p.passage().Merges.Last(); merge != nil && !arrives(sign, false) {
		noticed = max(noticed, merge.Written())
	}
	return slices.ContainsFunc(p.Of(record.KindTriage, record.KindOrder), func(r *record.Record) bool {
		afterLeaving := r.At() > discharge.At() || r.Kind == record.KindTriage && discharge.Before(r)
		return !r.Stops() && afterLeaving && r.At() >= sign.At() && r.At()-noticed <= beforeArrival.Milliseconds()
	})
}
