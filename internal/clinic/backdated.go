package clinic

import (
	"slices"
	"sort"
	"time"

	"lifeboat/internal/clinic/record"
)

// Paperwork follows care, so a discharge is often dated before the registration that it ends was typed. Only what was
// written after a discharge can bring the patient back.

// holdBackDischarges puts each backdated discharge after the arrivals that were written before it. It reports whether
// it moved any.
func (w *passage) holdBackDischarges() (moved bool) {
	firstOfBand := map[*record.Record]bool{}
	known := map[string]bool{}
	for _, r := range w.ordered {
		firstOfBand[r] = !known[r.Band()]
		known[r.Band()] = true
	}
	registered := false
	for i, discharge := range w.ordered {
		registered = registered || discharge.Kind == record.KindRegister
		if discharge.Kind != record.KindDischarge || !discharge.DoneEarlier() {
			continue
		}
		passed, ended := w.writtenBefore(discharge, record.Head(w.ordered[i+1:], record.Reach(len(w.ordered))), firstOfBand)
		switch {
		case len(passed) == 0:
		case registered && ended && !Died(discharge): // an earlier stay, copied from paper
		case registered && !Died(discharge) && w.returnedBefore(passed, i):
		case registered && !Died(discharge) && (mayEndEarlierStay(discharge, w.ordered[i-1], passed) || w.mayEndOwnStay(i, passed) ||
			w.mayMendDischarge(discharge, passed[0])):
			w.doubtful = append(w.doubtful, discharge)
		case !Died(discharge) && !passed[0].Implied && w.mayMendDischarge(discharge, passed[0]): // of a stay with no registration
			w.doubtful = append(w.doubtful, discharge)
		default:
			for _, r := range passed {
				discharge.NotBefore = max(discharge.NotBefore, r.CareTime()+1)
			}
			w.holdBackSequel(discharge, record.Head(w.ordered[i+1:], record.Reach(len(w.ordered))))
			moved = true
		}
	}
	return w.holdBackReturns() || moved
}

// holdBackSequel keeps behind a discharge that was held back the records that are dated after it, and were written knowing it.
// An outside system knows of no phone's discharge, so its records follow only a return.
func (w *passage) holdBackSequel(discharge *record.Record, later record.History) {
	next := discharge.Written() + 1
	returned := false
	for _, r := range later {
		if w.isSequel(r, discharge) && (returned || w.WroteAfter(r, discharge)) {
			r.NotBefore = max(r.NotBefore, next)
			next++
			returned = returned || arrives(r, false)
		}
	}
}

// isSequel reports whether a record is marked as done earlier, and was written after a discharge.
func (w *passage) isSequel(r, discharge *record.Record) bool {
	return r.DoneEarlier() && (w.WroteAfter(r, discharge) || r.ByOutsider() && discharge.Before(r))
}

// sinceHeldReturn reports whether care is dated after a return that was held back, by a time that can be compared with it.
// Care that gives no time may be the last stay's, typed from the same paper as its discharge.
func (back *comeback) sinceHeldReturn(r *record.Record) bool {
	since := back.arrival.At()
	afterLeaving := !back.discharge.DoneEarlier() || r.At() > back.discharge.At()
	if r.DoneEarlier() && afterLeaving && r.Knew(back.discharge) { // care at the door
		since -= beforeArrival.Milliseconds()
	}
	return back.arrival.NotBefore != 0 && r.CareTime() >= since && (r.DoneEarlier() || !back.discharge.DoneEarlier())
}

// writtenBefore gives the arrivals that are dated after a discharge and were written before it. It stops at another
// discharge that had ended them by then, and says so.
func (w *passage) writtenBefore(discharge *record.Record, later record.History, firstOfBand map[*record.Record]bool) (passed record.History, ended bool) {
	returned := false
	for _, r := range later {
		knew := w.WroteAfter(r, discharge)
		returned = returned || knew && arrives(r, false)
		// A move that knew nothing of the discharge is a dispute about it, whenever it was written.
		rival := r.Kind == record.KindMove && !r.ByOutsider() && !returned
		unaware := r.Band() == discharge.Band() && !knew && (rival || r.Written() <= discharge.Written())
		switch {
		case !unaware && !w.WroteAfter(discharge, r):
		case arrives(r, firstOfBand[r]):
			passed = append(passed, r)
		case r.Kind == record.KindDischarge && len(passed) > 0:
			return passed, true
		}
	}
	return passed, false
}

// returnedBefore reports whether some moves belong to a return that was typed after the discharge at an index, since that
// return is dated between the discharge and them. One with no time, just before the discharge was typed, may be from its paper.
func (w *passage) returnedBefore(passed record.History, i int) bool {
	discharge, back := w.ordered[i], w.ordered[i+1]
	unsure := func(r *record.Record) bool {
		samePaper := !r.DoneEarlier() && discharge.Written()-r.Written() <= time.Hour.Milliseconds()
		return r.Kind != record.KindMove || samePaper || !w.WroteAfter(discharge, r)
	}
	return back.Kind == record.KindRegister && back.Admits() && back.Band() == discharge.Band() && w.isSequel(back, discharge) &&
		back.At()-discharge.At() > record.CloseCare.Milliseconds() && !slices.ContainsFunc(passed, unsure)
}

// mayEndEarlierStay reports whether a discharge is dated between two registrations that each say that the patient came.
// It could then end either stay, unless the first had ended already and is the further off.
func mayEndEarlierStay(discharge, previous *record.Record, passed record.History) bool {
	for _, r := range passed.Of(record.KindRegister) {
		if r.Admits() || r.Band() != previous.Band() {
			return previous.Kind != record.KindDischarge || discharge.At()-previous.CareTime() < r.CareTime()-discharge.At()
		}
	}
	return false
}

// mayEndOwnStay is mayEndEarlierStay for the wristband of the discharge at an index. Another's discharge ended no stay of
// this one, unless its author had them on one chart.
func (w *passage) mayEndOwnStay(i int, passed record.History) bool {
	discharge := w.ordered[i]
	if w.ordered[i-1].Kind != record.KindDischarge {
		return false
	}
	var previous *record.Record
	registered := false
	for _, r := range record.Tail(w.ordered[:i], record.Reach(len(w.ordered))) {
		if r.Band() == discharge.Band() || r.Kind == record.KindDischarge && w.IsAbout(r, discharge.Band()) {
			previous = r
			registered = registered || r.Kind == record.KindRegister
		}
	}
	return registered && mayEndEarlierStay(discharge, previous, passed)
}

// mayMendDischarge reports whether a discharge is dated nearer to an earlier one than to a return from that. The earlier
// one may have been struck since the return.
func (w *passage) mayMendDischarge(discharge, back *record.Record) bool {
	if w.placings == nil {
		w.placings = slices.DeleteFunc(slices.Clone(w.chart), func(r *record.Record) bool {
			return r.Missing || !slices.Contains([]string{record.KindRegister, record.KindMove, record.KindDischarge, record.KindCorrection}, r.Kind)
		})
	}
	before := sort.Search(len(w.placings), func(i int) bool { return !w.placings[i].Before(back) })
	var old *record.Record
	for _, r := range record.Tail(w.placings[:before], record.Reach(len(w.placings))) {
		switch {
		case r.Kind == record.KindDischarge && (r.Stands() || old == nil):
			old = r
		case old == nil:
		case r.Kind == record.KindCorrection && old.Struck && r.Ref("target") == old.ID, r.Stands() && arrives(r, false) && r.CareTime() >= old.CareTime():
			old = nil
		}
	}
	return old != nil && old != discharge && comesAfter(back, old) && old.CareTime() <= back.CareTime() &&
		discharge.At()-old.CareTime() < back.CareTime()-discharge.At()
}

// unsettled gives the doubtful discharges that no later change of place has been written knowing.
func (w *passage) unsettled() (open record.History) {
	recent := record.Tail(w.changes, record.LeastReach)
	for _, discharge := range w.doubtful {
		settled := false
		for _, r := range recent {
			settled = settled || r.CareTime() > discharge.CareTime() && w.WroteAfter(r, discharge)
		}
		if !settled {
			open = append(open, discharge)
		}
	}
	return open
}
