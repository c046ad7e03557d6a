package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// beforeArrival is how long before a patient's return is written their care can be part of the new stay.
const beforeArrival = 6 * time.Hour

// A Stay is the time from one arrival to its discharge.
type Stay struct {
	// Arrival is the first of the records, but for operations that are dated before it.
	Arrival *record.Record
	// Discharge is the last of the stay's discharges or, before any other, its death. It is nil while the stay lasts.
	Discharge *record.Record
	// Records are the registrations, moves, operations and discharges that stand, in order of care.
	Records []*record.Record
}

// Admission gives the first record that put the living patient in a bed, or nil.
func (s Stay) Admission() *record.Record {
	for _, r := range s.Records {
		switch {
		case Died(r):
			return nil
		case PlaceOf(r).Bed != "" && !toMortuary(r):
			return r
		}
	}
	return nil
}

// A passage is a patient's way through the hospital. It rests on whereaboutsKinds alone.
type passage struct {
	record.Knowledge
	chart record.History
	// ordered has the registrations, moves and discharges, in order of care.
	ordered record.History
	// changes are the moves and discharges, and each return of a patient who had left. That is a registration that
	// admits them, names a ward, or is under a new wristband. Any other only changes their details.
	changes record.History
	death   *record.Record
	returns []comeback
	// resumed are the moves and registrations that settled a dispute over a discharge, and so begin no stay.
	resumed map[*record.Record]bool
	// doubtful are the discharges that may be of an earlier stay than the one that their authors saw.
	doubtful record.History
	// guessed are the returns that are dated before a discharge was typed, and may instead be paperwork of the stay that it ended.
	guessed []comeback
	// passedOver is the last that is taken for such paperwork, and may be a return.
	passedOver comeback
	rearrivals rearrivals
	lastFor    map[string]*comeback // by band, once worked out
	placings   record.History       // the chart's registrations, moves, discharges and corrections, struck ones too, once needed
	// named has the moves whose bodies are missing too, if there are any. Where they led is not known, but when they came is.
	named *passage
}

// A comeback is the end of one stay and the start of the next. A stay has several if its wristbands were each discharged.
type comeback struct{ discharge, arrival *record.Record }

// passage is worked out once for each patient.
func (p person) passage() *passage {
	if p.way.resumed == nil {
		records := p.comings()
		*p.way = *p.newPassage(p.knowledge(), records)
		if len(p.way.returns) > 0 {
			missing := slices.DeleteFunc(slices.Clone(p.History), func(r *record.Record) bool { return r.Kind != record.KindMove || !r.Missing || r.Struck })
			if len(missing) > 0 {
				p.way.named = p.newPassage(p.way.Knowledge, record.Weave(records, missing))
			}
		}
	}
	return p.way
}

func (p person) newPassage(k record.Knowledge, records record.History) *passage {
	w := &passage{Knowledge: k, chart: p.History, resumed: map[*record.Record]bool{}, lastFor: map[string]*comeback{}}
	w.follow(records)
	return w
}

func (w *passage) follow(records record.History) {
	w.ordered = w.InCareOrder(records)
	if w.holdBackDischarges() {
		w.ordered = w.InCareOrder(records)
	}
	bands := wristbands{inCare: map[string]bool{}}
	var endings record.History // the discharges of the stay in hand
	first := 0                 // of its changes
	for _, r := range w.ordered {
		inCare, known := bands.inCare[r.Band()]
		// A wristband is not new to someone who had it on one chart with the last that was discharged.
		arriving := arrives(r, !known && (len(endings) == 0 || !w.mergedFor(r, endings.Last())))
		stillHere := slices.ContainsFunc(record.Tail(bands.open, record.LeastReach), func(arrival *record.Record) bool { return w.IsAbout(r, arrival.Band()) })
		bands.follow(w.Knowledge, r, arriving)
		last := w.changes.Last()
		// A wristband that was discharged comes back by itself, whatever has happened on one that its author did not know of.
		left := last != nil && (last.Kind == record.KindDischarge || known && !inCare && !w.IsAbout(r, last.Band()))
		// The registration that a tag stood in for says where the patient is.
		awaited := last != nil && last.Implied && arrives(r, false)
		if r.Kind == record.KindRegister && (!left && !awaited || !arriving || w.death != nil) {
			w.rearrivals.noteRegistration(w.Knowledge, r, last)
			continue
		}
		ending := endings.Last()
		switch {
		case Died(r):
			w.death = r
		case r.Kind == record.KindDischarge:
			endings = append(endings, r)
		case w.death != nil || ending == nil || !comesAfter(r, ending) && !w.Outdates(r, ending):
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
		w.rearrivals.noteChange(w.Knowledge, r)
		w.changes = append(w.changes, r)
	}
}

func (w *passage) mergedFor(r, other *record.Record) bool {
	return len(w.Merges) > 0 && r.Band() != other.Band() && w.OpenedWith(r, other.Band())
}

// wristbands tells which of a patient's have not been discharged.
type wristbands struct {
	inCare map[string]bool // it has every band that has been met
	open   record.History  // the arrival of each that is in care
}

func (b *wristbands) follow(k record.Knowledge, r *record.Record, arrives bool) {
	wasInCare := b.inCare[r.Band()]
	b.inCare[r.Band()] = wasInCare || arrives
	switch {
	case arrives && !wasInCare:
		b.open = append(b.open, r)
	case r.Kind == record.KindDischarge:
		b.open = b.open.Without(func(arrival *record.Record) bool {
			b.inCare[arrival.Band()] = !k.IsAbout(r, arrival.Band())
			return !b.inCare[arrival.Band()]
		}, record.LeastReach)
	}
}

// arrives reports whether a record would bring back a patient who had left.
func arrives(r *record.Record, newBand bool) bool {
	return r.Kind == record.KindMove || r.Kind == record.KindRegister && (r.Admits() || r.Field("ward") != "" || newBand)
}

// comesAfter is false of a move by someone who had not heard of a discharge, which is a dispute about that stay.
func comesAfter(r *record.Record, discharge *record.Record) bool {
	return r.Kind == record.KindRegister || r.ByOutsider() || r.Knew(discharge)
}

// inDispute reports whether a stay's changes leave a move or a return that its discharge did not replace.
func (w *passage) inDispute(changes record.History) bool {
	current := w.Current(record.Tail(changes, record.LeastReach))
	return len(current.Of(record.KindMove, record.KindRegister)) > 0
}

// disputedByMerge reports whether, before some record, a discharged wristband had been merged with another that was
// in care. The record's author need not have known: it may be on a third, which was merged later.
func (w *passage) disputedByMerge(discharge, r *record.Record, open record.History) bool {
	var links record.Links
	for _, merge := range record.Tail(w.Merges, record.LeastReach) {
		if merge.Before(r) {
			links.Add(merge)
		}
	}
	return slices.ContainsFunc(record.Tail(open, record.LeastReach), func(arrival *record.Record) bool {
		return arrival != r && links.Survivor(arrival.Band()) == links.Survivor(discharge.Band())
	})
}

// stays cuts a chart at each return after a discharge.
func (p person) stays() (stays []Stay) {
	w := p.passage()
	arrivals := map[*record.Record]bool{}
	for _, back := range w.returns {
		arrivals[back.arrival] = true
	}
	for _, r := range w.InCareOrder(record.WeaveAll([]record.History{p.Of(record.KindRegister, record.KindMove, record.KindDischarge), p.impliedReturns(), operations(p.History)})) {
		if len(stays) == 0 || arrivals[r] {
			stays = append(stays, Stay{Arrival: r})
		}
		stay := &stays[len(stays)-1]
		stay.Records = append(stay.Records, r)
		if stay.Arrival.Kind == record.KindSurgery && r.Kind == record.KindRegister {
			stay.Arrival = r
		}
		switch {
		case w.resumed[r]:
			stay.Discharge = nil
		case r.Kind == record.KindDischarge:
			stay.Discharge = r
		}
	}
	if w.death != nil {
		stays[len(stays)-1].Discharge = w.death
	}
	return stays
}

// endedByMove raises the orders that ended when a move began the present stay. It may only have been meant to undo the discharge.
func endedByMove(in *record.Inbox, w *passage, lapsed record.History) {
	for _, r := range lapsed {
		if back := w.lastReturn(r.Band()); back != nil && back.arrival.Kind == record.KindMove {
			in.Raise(record.AlertStay, "A move after a discharge began a new stay, without the last one's orders. If they never left, correct the discharge",
				record.History{back.discharge, back.arrival}, Describe)
			return
		}
	}
}

// betweenStays raises the orders that were written during the present stay, and are dated after the last but too long before it.
func betweenStays(in *record.Inbox, w *passage, orders record.History) {
	const mostNamed = 3
	var lapsed record.History
	for _, r := range orders {
		back := w.lastReturn(r.Band())
		if back != nil && r.At() > back.discharge.At() && r.Written() > back.arrival.Written() {
			lapsed = append(lapsed, r)
		}
	}
	if len(lapsed) > 0 {
		in.Raise(record.AlertStay, "An order is dated over "+words.Minutes(beforeArrival)+" before this stay began, so it is not due. If it is wanted, order it again",
			record.Tail(lapsed, mostNamed), Describe)
	}
}

// ofThisStay leaves out the records of stays that another has followed.
func (p person) ofThisStay(h record.History) record.History {
	w := p.passage()
	if len(w.returns) == 0 {
		return h
	}
	return slices.DeleteFunc(h, func(r *record.Record) bool { return w.endOf(r) != nil })
}

// endOf gives the discharge that a record's stay ended with, if the patient has come back since.
func (w *passage) endOf(r *record.Record) *record.Record {
	if w.named != nil {
		return w.named.endOf(r)
	}
	back := w.lastReturn(r.Band())
	if back == nil || r == back.arrival || !r.DoneEarlier() && w.WroteAfter(r, back.arrival) || back.sinceHeldReturn(r) {
		return nil
	}
	arrived := back.arrival.CareTime()
	earlier := r.CareTime() <= back.discharge.CareTime() || r.CareTime() < arrived-beforeArrival.Milliseconds()
	// A discharge that was written up after the return has seen the new stay's care too.
	writtenUpLate := back.discharge.DoneEarlier() && back.discharge.Written() > arrived
	if w.WroteAfter(back.discharge, r) && !writtenUpLate {
		earlier = r.CareTime() < arrived || !r.DoneEarlier() && !back.discharge.DoneEarlier()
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
	for i := len(w.returns) - 1; i >= max(len(w.returns)-record.LeastReach, 0) && back == nil; i-- {
		if w.IsAbout(w.returns[i].discharge, band) {
			back = &w.returns[i]
		}
	}
	w.lastFor[band] = back
	return back
}
