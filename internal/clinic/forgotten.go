package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
)

// A discharge that gives no time may have been forgotten until the patient came back. It ends the stay that its author had
// seen, so an admission that is typed after it is a return, though it is dated before the discharge was typed.

// holdBackReturns puts each such return, and what follows it, after its discharge. It reports whether it moved any.
func (w *passage) holdBackReturns() (moved bool) {
	most := record.Reach(len(w.ordered))
	for i, discharge := range w.ordered {
		if !mayBeForgotten(discharge) {
			continue
		}
		stay := w.stayEndedBy(discharge, record.Tail(w.ordered[:i], most))
		at, placed := w.returnAmong(stay, discharge)
		if at < 0 {
			continue
		}
		typedAfter := func(r *record.Record) bool { return r.Admits() && w.isSequel(r, discharge) }
		back := comeback{discharge: discharge, arrival: stay[at]}
		registered := func(r *record.Record) bool {
			return r.Kind == record.KindRegister && !r.Implied && w.WroteAfter(discharge, r)
		}
		only := !slices.ContainsFunc(stay[:at], registered)
		if only { // then it is the stay's own, unless both its date and what followed say otherwise
			apart, treated := back.isApart(placed), w.treatedSince(back, record.Head(w.ordered[i+1:], record.LeastReach))
			if apart != treated {
				w.passedOver = back
			}
			if !apart || !treated {
				continue
			}
		}
		if only || !back.isPlain(placed) || len(stay.Of(record.KindDischarge)) > 0 || slices.ContainsFunc(stay[:at], typedAfter) {
			for _, r := range stay[at:].Of(record.KindRegister) {
				w.guessed = append(record.Tail(w.guessed, record.LeastReach), comeback{discharge: discharge, arrival: r})
			}
		}
		for _, again := range record.Head(w.ordered[i:], record.LeastReach) { // two people may each have made up for it
			if !mayBeForgotten(again) || !w.WroteAfter(back.arrival, again) {
				break
			}
			w.holdBackSequel(again, stay[at:])
		}
		moved = true
	}
	return moved
}

func mayBeForgotten(r *record.Record) bool {
	return r.Kind == record.KindDischarge && !r.DoneEarlier() && !Died(r)
}

// stayEndedBy gives those of the records before a discharge that follow the last one which its author had seen, or may have.
func (w *passage) stayEndedBy(discharge *record.Record, before record.History) record.History {
	for i, r := range slices.Backward(before) {
		if r.Kind == record.KindDischarge && !w.isSequel(r, discharge) && (discharge.ByOutsider() || discharge.Held(r)) {
			return before[i+1:]
		}
	}
	return before
}

// returnAmong finds the admission that was typed after a discharge and follows the stay's own, or gives -1. It also gives
// the last arrival or move that the discharge's author could have seen.
func (w *passage) returnAmong(stay record.History, discharge *record.Record) (at int, placed *record.Record) {
	var opening *record.Record
	seen, settled := false, false // an arrival of the stay, and a return that is apart from it
	at = -1
	for i, r := range stay {
		switch sequel := w.isSequel(r, discharge); {
		case !sequel && arrives(r, r == w.ordered[0]):
			placed = r
			seen = seen || w.WroteAfter(discharge, r)
			if opening == nil || r.Kind == record.KindRegister {
				opening, at, settled = r, -1, false
			}
		case !sequel || !seen || settled:
		case r.Kind == record.KindRegister && r.Admits() && !r.ByOutsider() && w.IsAbout(r, discharge.Band()):
			at = i
			settled = r.At()-opening.CareTime() > beforeArrival.Milliseconds()
		case r.Kind == record.KindDischarge: // with an admission that begins with the stay, it is the stay's own paperwork
			at = -1
		}
	}
	return at, placed
}

// isPlain reports whether a return is dated shortly before its discharge was typed, and long after the stay last placed the patient.
func (back comeback) isPlain(placed *record.Record) bool {
	return back.discharge.Written()-back.arrival.At() <= beforeArrival.Milliseconds() && back.isApart(placed)
}

func (back comeback) isApart(placed *record.Record) bool {
	return back.arrival.At()-placed.CareTime() > beforeArrival.Milliseconds()
}

// treatedSince reports whether a triage or an order is dated after a return's discharge, soon after the return was typed,
// and before any later registration that would account for it.
func (w *passage) treatedSince(back comeback, later record.History) bool {
	until := back.arrival.Written() + beforeArrival.Milliseconds()
	for _, r := range later.Of(record.KindRegister) {
		if arrives(r, false) {
			until = min(until, r.CareTime()-1)
		}
	}
	return slices.ContainsFunc(w.chart, func(r *record.Record) bool {
		return (r.Kind == record.KindTriage || r.Kind == record.KindOrder) && r.Stands() && !r.Stops() &&
			r.CareTime() >= back.discharge.CareTime() && r.CareTime() <= until && w.WroteAfter(r, back.discharge)
	})
}

// guessedReturn raises any other, while it is the present stay.
func guessedReturn(in *record.Inbox, w *passage) {
	for _, back := range w.guessed {
		if len(w.returns) > 0 && w.returns[len(w.returns)-1].arrival == back.arrival {
			in.Raise(record.AlertStay, "A registration is dated before the discharge was typed, and is taken for a return. If it is of the stay that ended, correct it",
				record.History{back.discharge, back.arrival}, Describe)
			return
		}
	}
}

// passedOverReturn raises what may be the return of a patient who is said to have left.
func passedOverReturn(in *record.Inbox, p person, sum *Summary) {
	if sum.Discharged == "" || sum.Discharged == OutcomeDied {
		return
	}
	passedOverRegistration(in, p.passage(), sum)
	if !slices.ContainsFunc(in.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertStay }) {
		overruledReturn(in, p, sum)
	}
}

// passedOverRegistration raises the only registration of a stay that has ended, if it may be a return. The patient stays on its
// ward's board until somebody has looked.
func passedOverRegistration(in *record.Inbox, w *passage, sum *Summary) {
	back := w.passedOver
	if back.arrival == nil || back.discharge != w.changes.Last() {
		return
	}
	alert := in.Raise(record.AlertStay, "A registration is dated before the discharge was typed, and is taken for that stay's. If they have come back, register them with no When",
		record.History{back.discharge, back.arrival}, Describe)
	if !alert.Acknowledged {
		sum.await(cmp.Or(back.arrival.Field("ward"), in.Site.WardOf(back.arrival.ID)))
	}
}
