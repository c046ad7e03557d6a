package clinic

import "slices"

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
		if !slices.ContainsFunc(stay[:at], registered) { // then it is the stay's own
			if back.isPlain(placed) {
				w.passedOver = back
			}
			continue
		}
		if !back.isPlain(placed) || len(stay.of(KindDischarge)) > 0 || slices.ContainsFunc(stay[:at], typedAfter) {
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
	at, near := back.arrival.At(), beforeArrival.Milliseconds()
	return back.discharge.Written()-at <= near && at-placed.careTime() > near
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

// passedOverReturn raises the only registration of a stay that has ended, if it is dated as a return would be.
func (in *inbox) passedOverReturn(w *passage) {
	if back := w.passedOver; back.arrival != nil && back.discharge == w.changes.last() {
		in.raise(AlertStay, "A registration is dated before the discharge was typed, and is taken for that stay's. If they have come back, register them with no When",
			history{back.discharge, back.arrival}, (*Record).Describe)
	}
}
