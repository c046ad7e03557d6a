package census

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A Bearing is the most that one entry can do to the use of a chart that it is on.
type Bearing struct {
	// Listed is false for a chart of a type that is never in use.
	Listed bool
	// Begins says that a chart starts with such an entry.
	Begins bool
	// Arrives adds that it begins a stay in Ward, even on a chart that has had an earlier one.
	Arrives bool
	// Ends says that it may end a stay. Whoever gives care after that may have the patient back.
	Ends bool
	// TimeInDoubt says that its time may not show whether it came before a discharge or, if it is one, before any care.
	TimeInDoubt bool
	// Ward is the one that the entry names, if any.
	Ward string
	// AuthorsWard says that it may bring the patient to its author's ward.
	AuthorsWard bool
	// Anywhere says that any ward may need the chart, as after a record that undoes a move.
	Anywhere bool
}

// A Sequel makes early lists from an ordinary list of an earlier server's, and the entries that it does not account for.
// It folds no chart, so it needs nothing older than that list.
//
// A chart that has been written on is taken to be in use, in every ward that it was in or may have come to. Doctors write
// in every ward, and each phone fetches all that is listed for its own. So an author's ward counts only if the patient may be
// back after a discharge, or has been given no other. The tallies are exact, since each term counts a chart's entries afresh.
type Sequel struct {
	// Staffed is the wards that have phones.
	Staffed []string

	care    Care
	base    *List
	written map[event.Entity]*addition
}

// An addition is what a Sequel has learnt of one chart.
type addition struct {
	tally    Tally
	wards    []string // that its entries may have brought it to
	carers   []string // the wards of all their authors
	anywhere bool
	arrived  string // the ward that an arrival names, if any
	last     lastWord
	begun    bool // it has a record that charts start with
	hasPast  bool // the chart had entries before these, which is known once it is recalled
	recalled bool // the tally has all that came before, too
}

// NewSequel starts from a list that is not early.
func NewSequel(care Care, base *List) *Sequel {
	return &Sequel{care: care, base: base, written: map[event.Entity]*addition{}}
}

// Add takes a stamped entry, which is counted only with its body. Entries may come in any order, and any number of times.
func (s *Sequel) Add(e *event.Entry, authorsWard string) {
	for _, entity := range e.Entities {
		bearing := s.care.Bearing(entity, e)
		if !bearing.Listed {
			continue
		}
		a := s.written[entity]
		if a == nil {
			a = &addition{}
			s.written[entity] = a
		}
		a.tally = a.tally.With(Tally{Held: TallyOf(entity, []event.Entry{*e}).Held})
		a.begun, a.anywhere = a.begun || bearing.Begins, a.anywhere || bearing.Anywhere
		a.last.add(e, bearing, authorsWard)
		a.wards, a.carers = withWards(a.wards, bearing.Ward), withWards(a.carers, authorsWard)
		if bearing.AuthorsWard {
			a.wards = withWards(a.wards, authorsWard)
		}
		if bearing.Arrives {
			a.arrived = bearing.Ward
		}
	}
}

// possibleWards is those that the patient may have come to.
func (a *addition) possibleWards() []string {
	return withWards(a.wards, a.last.mayHaveBack(a.carers)...)
}

// wardsIfUnlisted is the same for a chart that the base does not list. Unless the patient has arrived in a ward with phones, the
// ward of an earlier stay has them, which may be any. If there was none, their first author's has.
func (a *addition) wardsIfUnlisted(staffed []string) []string {
	arrivedIn := func(wards []string) bool {
		return a.arrived != "" && len(wards) > 0 && (Line{Wards: wards}).NeededBy(a.arrived)
	}
	switch {
	case !a.begun || a.anywhere:
		return nil
	case arrivedIn(a.carers):
		return a.possibleWards()
	case !arrivedIn(staffed) && (a.hasPast || !a.recalled):
		return nil
	}
	return withWards(a.wards, a.carers...)
}

// withWards gives a sorted list with some more. It does not change the first, which a signed list may share.
func withWards(wards []string, more ...string) []string {
	for _, ward := range more {
		if ward != "" && (len(wards) == 0 || !(Line{Wards: wards}).NeededBy(ward)) {
			wards = slices.Sorted(slices.Values(slices.Concat(wards, []string{ward})))
		}
	}
	return wards
}

// A Recall gives the tally of a chart with all its old entries, if the server has what care needs of those.
type Recall func(event.Entity) (_ Tally, forCare bool, _ error)

// Take makes and signs the next list. It must have been given every entry that the base lacks. The holes are those of them
// whose bodies have yet to come, and a chart is not ready while it lacks one of care.
//
// A chart that the base does not list is ready only once it has been recalled, since a patient who has been registered
// since may have had a dose in a stay that ended just before. Until the server can recall any, recall is nil.
func (s *Sequel) Take(edition Edition, held event.Spans, holes []event.Entry, recall Recall, secret trust.Secret) (*List, error) {
	list := &List{Header: Header{Edition: edition, Held: held}, Lines: append([]Line{}, s.base.Lines...)}
	gathering := s.lackingCare(holes)
	for _, entity := range slices.SortedFunc(maps.Keys(s.written), CompareEntities) {
		a := s.written[entity]
		if i, listed := s.base.IndexOf(entity); listed {
			list.Lines[i] = a.after(list.Lines[i])
			continue
		}
		if err := a.recall(entity, recall); err != nil {
			return nil, err
		}
		if !a.recalled {
			gathering[entity] = true
		}
		list.Lines = append(list.Lines, Line{Entity: entity, Wards: append([]string{}, a.wardsIfUnlisted(s.Staffed)...), Tally: a.tally})
	}
	slices.SortFunc(list.Lines, func(a, b Line) int { return CompareEntities(a.Entity, b.Entity) })
	list.Limits = &Limits{Judged: s.base.Header.Held.Union(held)}
	for _, entity := range slices.SortedFunc(maps.Keys(gathering), CompareEntities) {
		if i, listed := list.IndexOf(entity); listed {
			list.Limits.Gathering = append(list.Limits.Gathering, uint32(i))
		}
	}
	list.Header.Signature = secret.Sign(forList, list.digest())
	return list, nil
}

func (s *Sequel) lackingCare(holes []event.Entry) map[event.Entity]bool {
	charts := map[event.Entity]bool{}
	for i := range holes {
		e := &holes[i]
		for _, entity := range e.Entities {
			if Essential(s.care, e) || !s.care.Lapses(entity, e.Kind) && !s.care.Attachment(e.Kind) {
				charts[entity] = true
			}
		}
	}
	return charts
}

// after gives a line of the base as it is now.
func (a *addition) after(line Line) Line {
	line.Tally = line.Tally.With(a.tally)
	switch {
	case a.anywhere:
		line.Wards = []string{}
	case slices.Contains(line.Wards, anyCarer):
		line.Wards = withWards(line.Wards, slices.Concat(a.wards, a.carers)...)
	case len(line.Wards) > 0:
		line.Wards = withWards(line.Wards, a.possibleWards()...)
	}
	return line
}

func (a *addition) recall(entity event.Entity, recall Recall) error {
	if a.recalled || recall == nil {
		return nil
	}
	whole, forCare, err := recall(entity)
	if a.recalled = forCare && err == nil; a.recalled {
		a.hasPast = a.tally.Lacks(whole) > 0
		a.tally = a.tally.With(Tally{Held: whole.Unbroken()})
	}
	return err
}
