package clinic

import (
	"slices"
	"sort"
	"time"
)

// Paperwork follows care, so a discharge is often dated before the registration that it ends was typed. Only what was
// written after a discharge can bring the patient back.

// holdBackDischarges puts each backdated discharge after the arrivals that were written before it. It reports whether
// it moved any.
func (w *passage) holdBackDischarges() (moved bool) {
	firstOfBand := map[*Record]bool{}
	known := map[string]bool{}
	for _, r := range w.ordered {
		firstOfBand[r] = !known[r.band()]
		known[r.band()] = true
	}
	registered := false
	for i, discharge := range w.ordered {
		registered = registered || discharge.Kind == KindRegister
		if discharge.Kind != KindDischarge || !discharge.doneEarlier() {
			continue
		}
		passed, ended := w.writtenBefore(discharge, head(w.ordered[i+1:], reach(len(w.ordered))), firstOfBand)
		switch {
		case len(passed) == 0:
		case registered && ended && !discharge.Died(): // an earlier stay, copied from paper
		case registered && !discharge.Died() && w.returnedBefore(passed, i):
		case registered && !discharge.Died() && (mayEndEarlierStay(discharge, w.ordered[i-1], passed) || w.mayEndOwnStay(i, passed) ||
			w.mayMendDischarge(discharge, passed[0])):
			w.doubtful = append(w.doubtful, discharge)
		case !discharge.Died() && !passed[0].implied && w.mayMendDischarge(discharge, passed[0]): // of a stay with no registration
			w.doubtful = append(w.doubtful, discharge)
		default:
			for _, r := range passed {
				discharge.notBefore = max(discharge.notBefore, r.careTime()+1)
			}
			w.holdBackSequel(discharge, head(w.ordered[i+1:], reach(len(w.ordered))))
			moved = true
		}
	}
	return w.holdBackReturns() || moved
}

// holdBackSequel keeps behind a discharge that was held back the records that are dated after it, and were written knowing it.
// An outside system knows of no phone's discharge, so its records follow only a return.
func (w *passage) holdBackSequel(discharge *Record, later history) {
	next := discharge.Written() + 1
	returned := false
	for _, r := range later {
		if w.isSequel(r, discharge) && (returned || w.wroteAfter(r, discharge)) {
			r.notBefore = max(r.notBefore, next)
			next++
			returned = returned || r.arrives(false)
		}
	}
}

// isSequel reports whether a record is marked as done earlier, and was written after a discharge.
func (w *passage) isSequel(r, discharge *Record) bool {
	return r.doneEarlier() && (w.wroteAfter(r, discharge) || r.byOutsider() && discharge.before(r))
}

// sinceHeldReturn reports whether care is dated after a return that was held back, by a time that can be compared with it.
// Care that gives no time may be the last stay's, typed from the same paper as its discharge.
func (back *comeback) sinceHeldReturn(r *Record) bool {
	since := back.arrival.At()
	afterLeaving := !back.discharge.doneEarlier() || r.At() > back.discharge.At()
	if r.doneEarlier() && afterLeaving && r.knew(back.discharge) { // care at the door
		since -= beforeArrival.Milliseconds()
	}
	return back.arrival.notBefore != 0 && r.careTime() >= since && (r.doneEarlier() || !back.discharge.doneEarlier())
}

// writtenBefore gives the arrivals that are dated after a discharge and were written before it. It stops at another
// discharge that had ended them by then, and says so.
func (w *passage) writtenBefore(discharge *Record, later history, firstOfBand map[*Record]bool) (passed history, ended bool) {
	returned := false
	for _, r := range later {
		knew := w.wroteAfter(r, discharge)
		returned = returned || knew && r.arrives(false)
		// A move that knew nothing of the discharge is a dispute about it, whenever it was written.
		rival := r.Kind == KindMove && !r.byOutsider() && !returned
		unaware := r.band() == discharge.band() && !knew && (rival || r.Written() <= discharge.Written())
		switch {
		case !unaware && !w.wroteAfter(discharge, r):
		case r.arrives(firstOfBand[r]):
			passed = append(passed, r)
		case r.Kind == KindDischarge && len(passed) > 0:
			return passed, true
		}
	}
	return passed, false
}

// returnedBefore reports whether some moves belong to a return that was typed after the discharge at an index, since that
// return is dated between the discharge and them. One with no time, just before the discharge was typed, may be from its paper.
func (w *passage) returnedBefore(passed history, i int) bool {
	discharge, back := w.ordered[i], w.ordered[i+1]
	unsure := func(r *Record) bool {
		samePaper := !r.doneEarlier() && discharge.Written()-r.Written() <= time.Hour.Milliseconds()
		return r.Kind != KindMove || samePaper || !w.wroteAfter(discharge, r)
	}
	return back.Kind == KindRegister && back.admits() && back.band() == discharge.band() && w.isSequel(back, discharge) &&
		back.At()-discharge.At() > closeCare.Milliseconds() && !slices.ContainsFunc(passed, unsure)
}

// mayEndEarlierStay reports whether a discharge is dated between two registrations that each say that the patient came.
// It could then end either stay, unless the first had ended already and is the further off.
func mayEndEarlierStay(discharge, previous *Record, passed history) bool {
	for _, r := range passed.of(KindRegister) {
		if r.admits() || r.band() != previous.band() {
			return previous.Kind != KindDischarge || discharge.At()-previous.careTime() < r.careTime()-discharge.At()
		}
	}
	return false
}

// mayEndOwnStay is mayEndEarlierStay for the wristband of the discharge at an index. Another's discharge ended no stay of
// this one, unless its author had them on one chart.
func (w *passage) mayEndOwnStay(i int, passed history) bool {
	discharge := w.ordered[i]
	if w.ordered[i-1].Kind != KindDischarge {
		return false
	}
	var previous *Record
	registered := false
	for _, r := range tail(w.ordered[:i], reach(len(w.ordered))) {
		if r.band() == discharge.band() || r.Kind == KindDischarge && w.isAbout(r, discharge.band()) {
			previous = r
			registered = registered || r.Kind == KindRegister
		}
	}
	return registered && mayEndEarlierStay(discharge, previous, passed)
}

// mayMendDischarge reports whether a discharge is dated nearer to an earlier one than to a return from that. The earlier
// one may have been struck since the return.
func (w *passage) mayMendDischarge(discharge, back *Record) bool {
	if w.placings == nil {
		w.placings = slices.DeleteFunc(slices.Clone(w.chart), func(r *Record) bool {
			return r.Missing || !slices.Contains([]string{KindRegister, KindMove, KindDischarge, KindCorrection}, r.Kind)
		})
	}
	before := sort.Search(len(w.placings), func(i int) bool { return !w.placings[i].before(back) })
	var old *Record
	for _, r := range tail(w.placings[:before], reach(len(w.placings))) {
		switch {
		case r.Kind == KindDischarge && (r.stands() || old == nil):
			old = r
		case old == nil:
		case r.Kind == KindCorrection && old.Struck && r.Ref("target") == old.ID, r.stands() && r.arrives(false) && r.careTime() >= old.careTime():
			old = nil
		}
	}
	return old != nil && old != discharge && back.comesAfter(old) && old.careTime() <= back.careTime() &&
		discharge.At()-old.careTime() < back.careTime()-discharge.At()
}

// unsettled gives the doubtful discharges that no later change of place has been written knowing.
func (w *passage) unsettled() (open history) {
	recent := tail(w.changes, leastReach)
	for _, discharge := range w.doubtful {
		settled := false
		for _, r := range recent {
			settled = settled || r.careTime() > discharge.careTime() && w.wroteAfter(r, discharge)
		}
		if !settled {
			open = append(open, discharge)
		}
	}
	return open
}
