package abridge

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

const (
	// readingsKept is how many of each sign's latest readings an abridged chain has. A correction that comes later
	// may strike the latest, and the one before it is then shown.
	readingsKept = 64
	// largeEntry is the weight from which an entry gets only the room that the small ones leave.
	largeEntry = 4 << 10
)

// An abridger thins one chain while it is read.
type abridger struct {
	entity event.Entity
	need   Need
	zone   *time.Location // in which a date alone is read
	room   int            // the weight that it may keep
	due    int            // the weight at which it next drops entries

	sieved  record.Openers
	amended map[event.ID]bool // see Allowance
	reserve int               // the weight of corrections, merges and splits that it may keep beyond its room

	kept, weight   int // of what it last returned
	unbroken       int // how many of the last of those follow each other with none left out
	omitted        int
	omittedHoles   int
	omittedAmended []event.ID // those that a correction or a split names, and that there was no room for
	assumedLeft    bool       // see dropBeforeDischarge
	cut            bool
	cutTie         bool           // a merge or a split is among what was cut
	lastCutDose    event.Position // of those that could decide what is due

	// Whose clocks were wrong can rest on any entry, so that is settled before entries are dropped.
	clocks  record.ClockCheck
	checked int
	wrong   map[event.ID]bool
}

// newAbridger starts on a chain, in a fold that has already spent so much on others.
func newAbridger(entity event.Entity, need Need, spent int) *abridger {
	return &abridger{entity: entity, need: need, room: need.Weight - spent, due: need.Weight/2 - spent}
}

// thin is an event.Thinner.
func (a *abridger) thin(entries []event.Entry) []event.Entry {
	for i := a.kept; i < len(entries); i++ {
		a.weight += entries[i].Weight()
	}
	a.unbroken += len(entries) - a.kept
	full := a.weight > a.due
	// Dropping what is not needed costs less than making records of it, so a fold of a few kinds always does.
	sieving := a.need.Kinds != nil
	if full || sieving || a.omitted > 0 {
		a.checkClocks(entries)
	}
	switch {
	case full:
		entries = a.drop(entries, a.choose(entries))
		a.due = min(a.weight, a.room) + a.need.Weight/2
	case sieving:
		entries = a.sieve(entries)
	case a.need.SkipLeft:
		entries = a.dropBeforeDischarge(entries)
	}
	a.kept = len(entries)
	a.checked = min(a.checked, a.kept)
	return entries
}

func (a *abridger) checkClocks(entries []event.Entry) {
	for i := a.checked; i < len(entries); i++ {
		a.clocks.Add(&entries[i], a.noteWrong)
	}
	a.checked = len(entries)
	a.clocks.Detach()
}

func (a *abridger) noteWrong(id event.ID) {
	if a.wrong == nil {
		a.wrong = map[event.ID]bool{}
	}
	a.wrong[id] = true
}

// sieve drops the new entries that are not of the kinds that are needed. Their weight stays on the books, since the
// bodies that are left keep theirs in memory.
func (a *abridger) sieve(entries []event.Entry) []event.Entry {
	kept := a.kept
	for i := kept; i < len(entries); i++ {
		if e := &entries[i]; a.sieved.Has(i, e) || a.matters(e) {
			entries[kept] = *e
			kept++
		} else {
			a.omit(e)
		}
	}
	return entries[:kept]
}

func (a *abridger) omit(e *event.Entry) {
	a.omitted++
	if e.Body == nil {
		a.omittedHoles++
	} else if a.amended[e.ID] {
		a.omittedAmended = append(a.omittedAmended, e.ID)
	}
}

func (a *abridger) drop(entries []event.Entry, keep []bool) []event.Entry {
	kept := 0
	unbroken := 0
	a.weight = 0
	for i := range entries {
		if !keep[i] {
			a.omit(&entries[i])
			unbroken = 0
			continue
		}
		a.weight += entries[i].Weight()
		entries[kept] = entries[i]
		entries[kept].Body = bytes.Clone(entries[i].Body) // or it would keep its neighbours in memory
		kept++
		unbroken++
	}
	a.unbroken = min(a.unbroken, unbroken)
	clear(entries[kept:])
	if !a.need.EveryClock {
		a.forgetClocks(entries[:kept])
	}
	return entries[:kept]
}

// forgetClocks keeps what is known of clocks only for the entries that are left.
func (a *abridger) forgetClocks(left []event.Entry) {
	if len(a.wrong)+len(a.clocks.Fast) == 0 {
		return
	}
	isLeft := make(map[event.ID]bool, len(left))
	for i := range left {
		isLeft[left[i].ID] = true
	}
	maps.DeleteFunc(a.wrong, func(id event.ID, _ bool) bool { return !isLeft[id] })
	a.clocks.Fast = slices.DeleteFunc(a.clocks.Fast, func(fast record.FastEntry) bool { return !isLeft[fast.ID] })
}

// matters reports whether the fold needs an entry, however old it is.
func (a *abridger) matters(e *event.Entry) bool {
	kind := record.KindOf(e.Kind)
	if a.need.Kinds != nil {
		return slices.Contains(a.need.Kinds, kind) || slices.Contains(a.need.Kinds, record.KindReferralReceived) && (record.MayBeCopy(e) || record.MayBeResent(e))
	}
	if !record.Folded(a.entity) {
		return kind == record.KindCorrection
	}
	keep := kinds.Of(kind).Keep
	return keep == kinds.Essential || keep == kinds.Whole || record.MayBeAwaited(e) || onTwoPatients(e) || a.amended[e.ID] && kind == record.KindVitals
}

// onTwoPatients is true of the entries that would be counted twice if they were left out of two merged chains.
func onTwoPatients(e *event.Entry) bool {
	return len(e.Entities) > 1 && len((&record.Record{Entities: e.Entities}).PatientKeys()) > 1
}

// choose marks the entries to keep: those that the state rests on, and then the last lines, as far as there is room.
func (a *abridger) choose(entries []event.Entry) []bool {
	wanted := make([]bool, len(entries))
	var first record.Openers
	for i := range entries {
		wanted[i] = first.Has(i, &entries[i]) || a.matters(&entries[i]) || a.amended[entries[i].ID]
	}
	if a.need.Kinds == nil && record.TypeOf(a.entity) == record.PatientType {
		a.markReadings(entries, wanted)
		KeepAfterTies(entries, wanted)
		KeepAuthors(entries, wanted)
		stays.KeepWitnesses(entries, wanted, true)
	}
	keep := make([]bool, len(entries))
	room := a.room
	take := func(i int) bool {
		if weight := entries[i].Weight(); !keep[i] && weight <= room {
			room -= weight
			keep[i] = true
		}
		return keep[i]
	}
	reserve := a.reserve
	for i := range slices.Backward(entries) {
		if weight := entries[i].Weight(); amends(&entries[i]) && wanted[i] && weight <= reserve {
			reserve -= weight
			room -= weight
			keep[i] = true
		}
	}
	var doses []rankedDose
	if weightOf(entries, wanted) > a.room {
		doses = rankDoses(entries, a.amended, a.zone)
	}
	for rank := range rankCount {
		if rank == rankOther {
			a.takeDoses(entries, doses, func(i int) bool { return !wanted[i] || take(i) })
		}
		for i := range slices.Backward(entries) {
			if wanted[i] && rankOf(&entries[i]) == rank && !take(i) && a.matters(&entries[i]) {
				a.cut = true
				a.cutTie = a.cutTie || Ties(entries[i])
			}
		}
	}
	for _, large := range []bool{false, true} {
		for i, lines := len(entries)-1, 0; i >= 0 && lines < a.need.Lines; i-- {
			if !wanted[i] {
				lines++
			}
			if large || entries[i].Weight() < largeEntry {
				take(i)
			}
		}
	}
	return keep
}

func weightOf(entries []event.Entry, counted []bool) (weight int) {
	for i := range entries {
		if counted[i] {
			weight += entries[i].Weight()
		}
	}
	return weight
}

// takeDoses gives room to the doses that could decide what is due, and notes the last of those that get none.
func (a *abridger) takeDoses(entries []event.Entry, doses []rankedDose, take func(int) bool) {
	for _, d := range doses {
		if at := entries[d.index].Position; d.decides() && !take(d.index) && a.lastCutDose.Before(at) {
			a.lastCutDose = at
		}
	}
}

// The order in which records get room, when there is not enough for all that matter.
const (
	rankWhoAndWhere = iota
	rankEssential
	rankOther
	rankCount
)

func rankOf(e *event.Entry) int {
	switch d := record.DescriptorOf(e.Kind); {
	case d.Is(kinds.Outlasts):
		return rankWhoAndWhere
	case d.Keep == kinds.Essential:
		return rankEssential
	}
	return rankOther
}

// markReadings marks the first set of vital signs, the latest sets, the latest that would put a death in doubt, and
// the latest readings of each sign.
func (a *abridger) markReadings(entries []event.Entry, wanted []bool) {
	var records []record.Record
	for i := range entries {
		if e := &entries[i]; e.Body != nil && record.KindOf(e.Kind) == record.KindVitals {
			records = append(slices.Grow(records, len(entries)-i), record.RecordOf(e))
		}
	}
	if len(records) == 0 {
		return
	}
	vitals := make(record.History, len(records))
	for i := range records {
		vitals[i] = &records[i]
		vitals[i].Zone = a.zone
		vitals[i].WrongClock = a.wrong[vitals[i].ID]
	}
	marked := map[*event.Entry]bool{vitals[0].Entry: true, vitals.Last().Entry: true}
	vitals = record.Knowledge{}.InCareOrder(vitals)
	markLatest := func(has func(*record.Record) bool) {
		latest, older := vitals.Latest(readingsKept, func(r *record.Record) bool { return !a.amended[r.ID] && has(r) })
		for _, r := range append(latest, older...) {
			marked[r.Entry] = true
		}
	}
	markLatest(func(*record.Record) bool { return true })
	markLatest((*record.Record).OrderInDoubt)
	markLatest(func(r *record.Record) bool { return stays.SuggestsLife(record.Site{}, r) })
	for _, m := range record.Measures {
		markLatest(func(r *record.Record) bool { return m.In(r) != "" })
	}
	for _, sign := range record.Signs { // a score keeps the last reading that was understood
		markLatest(func(r *record.Record) bool {
			_, legibility := sign.In(r)
			return legibility == record.Readable
		})
	}
	markSupports(vitals, marked)
	for i := range entries {
		wanted[i] = wanted[i] || marked[&entries[i]]
	}
}

// markSupports marks the readings that hold the marked ones in their order of care. A reading with a slow clock stays
// after an earlier one only because its author had seen one between them.
func markSupports(inOrder record.History, marked map[*event.Entry]bool) {
	before := len(inOrder) - 1 // the nearest marked one before the reading that is in hand
	for i, r := range slices.Backward(inOrder) {
		for before >= 0 && (before >= i || !marked[inOrder[before].Entry]) {
			before--
		}
		if !marked[r.Entry] || before < 0 || !(record.Knowledge{}).Precedes(r, inOrder[before]) {
			continue
		}
		for support := i - 1; support > before; support-- {
			if inOrder[support].Before(r) {
				marked[inOrder[support].Entry] = true
				break
			}
		}
	}
}

// amends reports whether an entry changes which others count, or whose they are.
func amends(e *event.Entry) bool { return Ties(*e) || record.KindOf(e.Kind) == record.KindCorrection }

// Ties reports whether an entry is a merge or a split.
func Ties(e event.Entry) bool {
	return record.KindOf(e.Kind) == record.KindMerge || record.KindOf(e.Kind) == record.KindSplit
}

// KeepAfterTies marks what soon followed a merge or a split. If that was a mistake, staff must sort those records.
func KeepAfterTies(history []event.Entry, keep []bool) {
	const soon = 1024 // records
	until := 0
	for i := range history {
		if Ties(history[i]) {
			until = i + soon
		}
		keep[i] = keep[i] || i < until
	}
}

// AuthorsKept is how many phones KeepAuthors marks a record of.
const AuthorsKept = 48

// KeepAuthors marks the last record of each of the latest phones to write on a chart, since any of those may give a dose.
func KeepAuthors(history []event.Entry, keep []bool) {
	met := map[event.PhoneID]bool{}
	for i := len(history) - 1; i >= 0 && len(met) < AuthorsKept; i-- {
		phone := history[i].ID.Phone
		keep[i] = keep[i] || !met[phone]
		met[phone] = true
	}
}

// Thinner abridges one chain by itself.
func Thinner(entity event.Entity, lines int) event.Thinner {
	return newAbridger(entity, Need{Weight: foldWeight, Lines: lines}, 0).thin
}
