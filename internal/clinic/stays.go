package clinic

import (
	"slices"
	"time"
)

// beforeArrival is how long before a patient's return is written their care can be part of the new stay.
const beforeArrival = 6 * time.Hour

// A Stay is the time from one arrival to its discharge.
type Stay struct {
	// Arrival is the first of the records, but for operations that are dated before it.
	Arrival *Record
	// Discharge is the last of the stay's discharges or, before any other, its death. It is nil while the stay lasts.
	Discharge *Record
	// Records are the registrations, moves, operations and discharges that stand, in order of care.
	Records []*Record
}

// Admission gives the first record that put the living patient in a bed, or nil.
func (s Stay) Admission() *Record {
	for _, r := range s.Records {
		switch {
		case r.Died():
			return nil
		case r.Place().Bed != "" && !toMortuary(r):
			return r
		}
	}
	return nil
}

// A passage is a patient's way through the hospital. It rests on whereaboutsKinds alone.
type passage struct {
	knowledge
	chart history
	// ordered has the registrations, moves and discharges, in order of care.
	ordered history
	// changes are the moves and discharges, and each return of a patient who had left. That is a registration that
	// admits them, names a ward, or is under a new wristband. Any other only changes their details.
	changes history
	death   *Record
	returns []comeback
	// resumed are the moves and registrations that settled a dispute over a discharge, and so begin no stay.
	resumed map[*Record]bool
	// doubtful are the discharges that may be of an earlier stay than the one that their authors saw.
	doubtful history
	// guessed are the returns that are dated before a discharge was typed, and may instead be paperwork of the stay that it ended.
	guessed []comeback
	// passedOver is the last that is taken for such paperwork, and may be a return.
	passedOver comeback
	rearrivals rearrivals
	lastFor    map[string]*comeback // by band, once worked out
	placings   history              // the chart's registrations, moves, discharges and corrections, struck ones too, once needed
	// named has the moves whose bodies are missing too, if there are any. Where they led is not known, but when they came is.
	named *passage
}

// A comeback is the end of one stay and the start of the next. A stay has several if its wristbands were each discharged.
type comeback struct{ discharge, arrival *Record }

// passage is worked out once for each patient.
func (p person) passage() *passage {
	if p.way.resumed == nil {
		records := p.comings()
		*p.way = *p.newPassage(p.knowledge(), records)
		if len(p.way.returns) > 0 {
			missing := slices.DeleteFunc(slices.Clone(p.history), func(r *Record) bool { return r.Kind != KindMove || !r.Missing || r.Struck })
			if len(missing) > 0 {
				p.way.named = p.newPassage(p.way.knowledge, weave(records, missing))
			}
		}
	}
	return p.way
}

func (p person) newPassage(k knowledge, records history) *passage {
	w := &passage{knowledge: k, chart: p.history, resumed: map[*Record]bool{}, lastFor: map[string]*comeback{}}
	w.follow(records)
	return w
}

func (w *passage) follow(records history) {
	w.ordered = w.inCareOrder(records)
	if w.holdBackDischarges() {
		w.ordered = w.inCareOrder(records)
	}
	bands := wristbands{inCare: map[string]bool{}}
	var endings history // the discharges of the stay in hand
	first := 0          // of its changes
	for _, r := range w.ordered {
		inCare, known := bands.inCare[r.band()]
		// A wristband is not new to someone who had it on one chart with the last that was discharged.
		arrives := r.arrives(!known && (len(endings) == 0 || !w.mergedFor(r, endings.last())))
		stillHere := slices.ContainsFunc(tail(bands.open, leastReach), func(arrival *Record) bool { return w.isAbout(r, arrival.band()) })
		bands.follow(w.knowledge, r, arrives)
		last := w.changes.last()
		// A wristband that was discharged comes back by itself, whatever has happened on one that its author did not know of.
		left := last != nil && (last.Kind == KindDischarge || known && !inCare && !w.isAbout(r, last.band()))
		// The registration that a tag stood in for says where the patient is.
		awaited := last != nil && last.implied && r.arrives(false)
		if r.Kind == KindRegister && (!left && !awaited || !arrives || w.death != nil) {
			w.rearrivals.noteRegistration(w.knowledge, r, last)
			continue
		}
		ending := endings.last()
		switch {
		case r.Died():
			w.death = r
		case r.Kind == KindDischarge:
			endings = append(endings, r)
		case w.death != nil || ending == nil || !r.comesAfter(ending) && !w.outdates(r, ending):
		case stillHere || len(w.rearrivals.open) > 0 || w.inDispute(w.changes[first:]) || w.disputedByMerge(ending, r, bands.open):
			w.resumed[r] = true
			endings = nil
		default:
			for _, discharge := range endings {
				w.returns = append(w.returns, comeback{discharge: discharge, arrival: r})
			}
			endings = nil
			first = len(w.changes)
		}
		w.rearrivals.noteChange(w.knowledge, r)
		w.changes = append(w.changes, r)
	}
}

func (w *passage) mergedFor(r, other *Record) bool {
	return len(w.merges) > 0 && r.band() != other.band() && w.openedWith(r, other.band())
}

// wristbands tells which of a patient's have not been discharged.
type wristbands struct {
	inCare map[string]bool // it has every band that has been met
	open   history         // the arrival of each that is in care
}

func (b *wristbands) follow(k knowledge, r *Record, arrives bool) {
	wasInCare := b.inCare[r.band()]
	b.inCare[r.band()] = wasInCare || arrives
	switch {
	case arrives && !wasInCare:
		b.open = append(b.open, r)
	case r.Kind == KindDischarge:
		b.open = b.open.without(func(arrival *Record) bool {
			b.inCare[arrival.band()] = !k.isAbout(r, arrival.band())
			return !b.inCare[arrival.band()]
		}, leastReach)
	}
}

// arrives reports whether a record would bring back a patient who had left.
func (r *Record) arrives(newBand bool) bool {
	return r.Kind == KindMove || r.Kind == KindRegister && (r.admits() || r.Field("ward") != "" || newBand)
}

// comesAfter is false of a move by someone who had not heard of a discharge, which is a dispute about that stay.
func (r *Record) comesAfter(discharge *Record) bool {
	return r.Kind == KindRegister || r.byOutsider() || r.knew(discharge)
}

// inDispute reports whether a stay's changes leave a move or a return that its discharge did not replace.
func (w *passage) inDispute(changes history) bool {
	current := w.current(tail(changes, leastReach))
	return len(current.of(KindMove, KindRegister)) > 0
}

// disputedByMerge reports whether, before some record, a discharged wristband had been merged with another that was
// in care. The record's author need not have known: it may be on a third, which was merged later.
func (w *passage) disputedByMerge(discharge, r *Record, open history) bool {
	var links Links
	for _, merge := range tail(w.merges, leastReach) {
		if merge.before(r) {
			links.Add(merge)
		}
	}
	return slices.ContainsFunc(tail(open, leastReach), func(arrival *Record) bool {
		return arrival != r && links.Survivor(arrival.band()) == links.Survivor(discharge.band())
	})
}

// stays cuts a chart at each return after a discharge.
func (p person) stays() (stays []Stay) {
	w := p.passage()
	arrivals := map[*Record]bool{}
	for _, back := range w.returns {
		arrivals[back.arrival] = true
	}
	for _, r := range w.inCareOrder(weaveAll([]history{p.of(KindRegister, KindMove, KindDischarge), p.impliedReturns(), p.operations()})) {
		if len(stays) == 0 || arrivals[r] {
			stays = append(stays, Stay{Arrival: r})
		}
		stay := &stays[len(stays)-1]
		stay.Records = append(stay.Records, r)
		if stay.Arrival.Kind == KindSurgery && r.Kind == KindRegister {
			stay.Arrival = r
		}
		switch {
		case w.resumed[r]:
			stay.Discharge = nil
		case r.Kind == KindDischarge:
			stay.Discharge = r
		}
	}
	if w.death != nil {
		stays[len(stays)-1].Discharge = w.death
	}
	return stays
}

// endedByMove raises the orders that ended when a move began the present stay. It may only have been meant to undo the discharge.
func (in *inbox) endedByMove(w *passage, drugs *drugChart) {
	for i, r := range drugs.records {
		if back := w.lastReturn(r.band()); back != nil && back.arrival.Kind == KindMove && drugs.orders[i].Lapsed {
			in.raise(AlertStay, "A move after a discharge began a new stay, without the last one's orders. If they never left, correct the discharge",
				history{back.discharge, back.arrival}, (*Record).Describe)
			return
		}
	}
}

// betweenStays raises the orders that were written during the present stay, and are dated after the last but too long before it.
func (in *inbox) betweenStays(w *passage, drugs *drugChart) {
	const mostNamed = 3
	var lapsed history
	for i, r := range drugs.records {
		back := w.lastReturn(r.band())
		if back != nil && drugs.orders[i].Lapsed && r.At() > back.discharge.At() && r.Written() > back.arrival.Written() {
			lapsed = append(lapsed, r)
		}
	}
	if len(lapsed) > 0 {
		in.raise(AlertStay, "An order is dated over "+minutes(beforeArrival)+" before this stay began, so it is not due. If it is wanted, order it again",
			tail(lapsed, mostNamed), (*Record).Describe)
	}
}

// ofThisStay leaves out the records of stays that another has followed.
func (p person) ofThisStay(h history) history {
	w := p.passage()
	if len(w.returns) == 0 {
		return h
	}
	return slices.DeleteFunc(h, func(r *Record) bool { return w.endOf(r) != nil })
}

// endOf gives the discharge that a record's stay ended with, if the patient has come back since.
func (w *passage) endOf(r *Record) *Record {
	if w.named != nil {
		return w.named.endOf(r)
	}
	back := w.lastReturn(r.band())
	if back == nil || r == back.arrival || !r.doneEarlier() && w.wroteAfter(r, back.arrival) || back.sinceHeldReturn(r) {
		return nil
	}
	arrived := back.arrival.careTime()
	earlier := r.careTime() <= back.discharge.careTime() || r.careTime() < arrived-beforeArrival.Milliseconds()
	// A discharge that was written up after the return has seen the new stay's care too.
	writtenUpLate := back.discharge.doneEarlier() && back.discharge.Written() > arrived
	if w.wroteAfter(back.discharge, r) && !writtenUpLate {
		earlier = r.careTime() < arrived || !r.doneEarlier() && !back.discharge.doneEarlier()
	}
	if !earlier {
		return nil
	}
	return back.discharge
}

// lastReturn is the last whose discharge was of a wristband. Discharging a duplicate ends nothing on the chart that
// it is merged with afterwards.
func (w *passage) lastReturn(band string) *comeback {
	back, done := w.lastFor[band]
	if done {
		return back
	}
	for i := len(w.returns) - 1; i >= max(len(w.returns)-leastReach, 0) && back == nil; i-- {
		if w.isAbout(w.returns[i].discharge, band) {
			back = &w.returns[i]
		}
	}
	w.lastFor[band] = back
	return back
}
