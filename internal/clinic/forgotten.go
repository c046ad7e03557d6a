package clinic

import (
	"cmp"
	"slices"
)

// A discharge that gives no time may have been forgotten until the patient came back. It ends the stay that its author had
// seen, so an admission that is typed after it is a return, though it is dated before the discharge was typed.

// holdBackReturns puts each such return, and what follows it, after its discharge. It reports whether it moved any.
func (w *passage) holdBackReturns() (moved bool) {
	most := reach(len(w.ordered))
	for i, discharge := range w.ordered {
		if !mayBeForgotten(discharge) {
			continue
		}
		stay := w.stayEndedBy(discharge, tail(w.ordered[:i], most))
		at, placed := w.returnAmong(stay, discharge)
		if at < 0 {
			continue
		}
		typedAfter := func(r *Record) bool { return r.admits() && w.isSequel(r, discharge) }
		back := comeback{discharge: discharge, arrival: stay[at]}
		registered := func(r *Record) bool { return r.Kind == KindRegister && !r.implied && w.wroteAfter(discharge, r) }
		only := !slices.ContainsFunc(stay[:at], registered)
		if only { // then it is the stay's own, unless both its date and what followed say otherwise
			apart, treated := back.isApart(placed), w.treatedSince(back, head(w.ordered[i+1:], leastReach))
			if apart != treated {
				w.passedOver = back
			}
			if !apart || !treated {
				continue
			}
		}
		if only || !back.isPlain(placed) || len(stay.of(KindDischarge)) > 0 || slices.ContainsFunc(stay[:at], typedAfter) {
			for _, r := range stay[at:].of(KindRegister) {
				w.guessed = append(tail(w.guessed, leastReach), comeback{discharge: discharge, arrival: r})
			}
		}
		for _, again := range head(w.ordered[i:], leastReach) { // two people may each have made up for it
			if !mayBeForgotten(again) || !w.wroteAfter(back.arrival, again) {
				break
			}
			w.holdBackSequel(again, stay[at:])
		}
		moved = true
	}
	return moved
}

func mayBeForgotten(r *Record) bool { return r.Kind == KindDischarge && !r.doneEarlier() && !r.Died() }

// stayEndedBy gives those of the records before a discharge that follow the last one which its author had seen, or may have.
func (w *passage) stayEndedBy(discharge *Record, before history) history {
	for i, r := range slices.Backward(before) {
		if r.Kind == KindDischarge && !w.isSequel(r, discharge) && (discharge.byOutsider() || discharge.held(r)) {
			return before[i+1:]
		}
	}
	return before
}

// returnAmong finds the admission that was typed after a discharge and follows the stay's own, or gives -1. It also gives
// the last arrival or move that the discharge's author could have seen.
func (w *passage) returnAmong(stay history, discharge *Record) (at int, placed *Record) {
	var opening *Record
	seen, settled := false, false // an arrival of the stay, and a return that is apart from it
	at = -1
	for i, r := range stay {
		switch sequel := w.isSequel(r, discharge); {
		case !sequel && r.arrives(r == w.ordered[0]):
			placed = r
			seen = seen || w.wroteAfter(discharge, r)
			if opening == nil || r.Kind == KindRegister {
				opening, at, settled = r, -1, false
			}
		case !sequel || !seen || settled:
		case r.Kind == KindRegister && r.admits() && !r.byOutsider() && w.isAbout(r, discharge.band()):
			at = i
			settled = r.At()-opening.careTime() > beforeArrival.Milliseconds()
		case r.Kind == KindDischarge: // with an admission that begins with the stay, it is the stay's own paperwork
			at = -1
		}
	}
	return at, placed
}

// isPlain reports whether a return is dated shortly before its discharge was typed, and long after the stay last placed the patient.
func (back comeback) isPlain(placed *Record) bool {
	return back.discharge.Written()-back.arrival.At() <= beforeArrival.Milliseconds() && back.isApart(placed)
}

func (back comeback) isApart(placed *Record) bool {
	return back.arrival.At()-placed.careTime() > beforeArrival.Milliseconds()
}

// treatedSince reports whether a triage or an order is dated after a return's discharge, soon after the return was typed,
// and before any later registration that would account for it.
func (w *passage) treatedSince(back comeback, later history) bool {
	until := back.arrival.Written() + beforeArrival.Milliseconds()
	for _, r := range later.of(KindRegister) {
		if r.arrives(false) {
			until = min(until, r.careTime()-1)
		}
	}
	return slices.ContainsFunc(w.chart, func(r *Record) bool {
		return (r.Kind == KindTriage || r.Kind == KindOrder) && r.stands() && !r.stops() &&
			r.careTime() >= back.discharge.careTime() && r.careTime() <= until && w.wroteAfter(r, back.discharge)
	})
}

// guessedReturn raises any other, while it is the present stay.
func (in *inbox) guessedReturn(w *passage) {
	for _, back := range w.guessed {
		if len(w.returns) > 0 && w.returns[len(w.returns)-1].arrival == back.arrival {
			in.raise(AlertStay, "A registration is dated before the discharge was typed, and is taken for a return. If it is of the stay that ended, correct it",
				history{back.discharge, back.arrival}, (*Record).Describe)
			return
		}
	}
}

// passedOverReturn raises what may be the return of a patient who is said to have left.
func (in *inbox) passedOverReturn(p person, sum *Summary) {
	if sum.Discharged == "" || sum.Discharged == OutcomeDied {
		return
	}
	in.passedOverRegistration(p.passage(), sum)
	if !slices.ContainsFunc(in.alerts, func(a Alert) bool { return a.Kind == AlertStay }) {
		in.overruledReturn(p, sum)
	}
}

// passedOverRegistration raises the only registration of a stay that has ended, if it may be a return. The patient stays on its
// ward's board until somebody has looked.
func (in *inbox) passedOverRegistration(w *passage, sum *Summary) {
	back := w.passedOver
	if back.arrival == nil || back.discharge != w.changes.last() {
		return
	}
	alert := in.raise(AlertStay, "A registration is dated before the discharge was typed, and is taken for that stay's. If they have come back, register them with no When",
		history{back.discharge, back.arrival}, (*Record).Describe)
	if !alert.Acknowledged {
		sum.await(cmp.Or(back.arrival.Field("ward"), in.site.ward(back.arrival.ID)))
	}
}
