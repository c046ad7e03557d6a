package census

import (
	"iter"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Care is what a server is told about medicine. Its methods are safe on any goroutine.
type Care interface {
	// NewJudge returns what says which charts are in use.
	NewJudge() Judge
	// Kinship is the same for entities that must be read together, such as the spellings of one wristband.
	Kinship(event.Entity) event.Entity
	// HasSpellings reports whether other entities can have the same kinship, even if none is known to.
	HasSpellings(event.Entity) bool
	// Essential reports whether care needs the entries of a kind first.
	Essential(kind string) bool
	// Edition goes up whenever Essential comes to be true of more. A snapshot of an earlier edition may lack those entries.
	Edition() int
	// Routine reports whether an entry of a kind leaves a chart that is in use, settled and tied to no other, as it was: in use, and in its wards.
	Routine(kind string) bool
	// Bearing says what an entry can do to the use of one of its charts, whatever else that has. The entry may lack its body.
	Bearing(event.Entity, *event.Entry) Bearing
	// Attachment reports whether nothing on a chart is worked out from the bodies of a kind, as with photos.
	Attachment(kind string) bool
	// Amends reports whether an event can take earlier ones off a chart, so that Keep may then mark others.
	Amends(*event.Event) bool
	// Refers gives the phones' records that a body names, as a dose does its order.
	Refers(kind string, body []byte) []event.ID
	// Keep marks the entries of an entity's history that care needs, with so many of the newest others. With none of
	// those, it marks only what another ward would need to take the patient over.
	Keep(entity event.Entity, history []event.Entry, recent int) []bool
	// Carry marks the entries of an entity's history that a snapshot needs besides the essential ones, for the chart to
	// have the depth ForCare or, if it is not in use, Outline.
	Carry(entity event.Entity, history []event.Entry, inUse bool) []bool
	// DayBegan is when the day of a report began, at some time in the site's zone. Both are in Unix seconds.
	DayBegan(zone string, at int64) int64
	// Lapses reports whether Keep leaves out the old entries of a kind from an entity's chart, whatever they say.
	Lapses(entity event.Entity, kind string) bool
	// Posted reports whether a server passes on the posts of an entity's care to the wards that need its chart.
	Posted(event.Entity) bool
	// Abridger cuts a history that is too long for memory down to what Keep is likeliest to mark, or is nil.
	Abridger(entity event.Entity, recent int) event.Thinner
}

// Essential reports whether an entry is marked as that, or should have been: early releases went by a kind's exact spelling.
func Essential(care Care, e *event.Entry) bool { return e.Essential || care.Essential(e.Kind) }

// SameType reports whether two entities are of one type, however that is spelt.
func SameType(care Care, a, b event.Entity) bool {
	typeOf := func(e event.Entity) string { return care.Kinship(event.Entity{Type: e.Type}).Type }
	return a.Type == b.Type || typeOf(a) == typeOf(b)
}

// A Judge says which charts are in use.
type Judge interface {
	// Use reads an entity's history, and any others that bear on it.
	Use(event.Entity, History) (Use, error)
}

// A Use is the charts that one entity's care needs, and the wards that need them. It has no charts if the entity
// is not in use, and no wards if all of them need it.
type Use struct {
	Charts []event.Entity
	Wards  []string
	// Unsettled says that even a routine entry may change the wards.
	Unsettled bool
	// Dormant says that care does not wait for the charts. They are in use only until somebody has looked at an alert.
	Dormant bool
	// Gathering says that the charts may still lack something that care needs.
	Gathering bool
	// Family is all the entities that have this very use, if they are more than a Crowd. They are among any Charts.
	Family []event.Entity
}

// A History is the site's at one moment.
type History struct {
	Stamps event.ChartReader     // by position, with second stamps
	Read   event.ChartReader     // in history order
	Ward   func(event.ID) string // of an event's author
	Wards  []string              // that have phones
	Zone   string                // the site's, in which a date alone is read
	// Kin gives the entities that have a chart and the same kinship as one.
	Kin func(event.Entity) ([]event.Entity, error)
	// Copied and Unheard say which writes may not have seen each other, though they seem to. A patient whose place is
	// in dispute is in use in each of the wards.
	Copied  func(event.PhoneID) bool
	Unheard func(event.Term) []event.Unheard
	// Depth says how much of a chart Read gives. It is nil unless the list is early.
	Depth func(event.Entity) Depth
}

// A Round is what has happened since a Taker last ran.
type Round struct {
	History
	Edition  Edition
	Held     event.Spans
	Appended []event.Entry          // in order, and after all that the last round knew of
	Changed  iter.Seq[event.Entity] // in any other way, each any number of times; it may be nil
	// Limits is nil unless the list is early. The Taker fills in which lines are being gathered.
	Limits *Limits
	// Inherited is lines of an earlier list, whose charts have not changed since and are not to be read. The Taker looks at
	// it once it has done its judging.
	Inherited map[event.Entity]Line
}

// A Taker makes one list after another. It reads a chart again only if its use may have changed, since at a busy site
// every list would otherwise read most of the charts in use.
type Taker struct {
	care       Care
	judge      Judge
	dependents Dependents
	unjudged   []event.Entity                  // in use when an earlier Taker left off
	uses       map[event.Entity]verdict        // of the entities in use
	crowds     map[event.Entity][]event.Entity // that those need, by their keys
	chains     map[event.Entity]*chain         // of the last list
	inherited  map[event.Entity]Line           // likewise
}

// A verdict is the use of an entity, and the charts that were read to decide it.
type verdict struct {
	Use
	read   []event.Entity
	shared bool // it is a part of its family's, so any entry has the family judged again
}

type chain struct {
	tally       Tally
	fingerprint event.Fingerprint
}

// NewTaker carries on from where an earlier Taker left off. If there was none, the dependents must be empty, and the
// first round must name every entity as changed.
func NewTaker(care Care, dependents Dependents, inUse []event.Entity) *Taker {
	return &Taker{
		care: care, judge: care.NewJudge(), dependents: dependents, unjudged: slices.Clone(inUse),
		uses: map[event.Entity]verdict{}, crowds: map[event.Entity][]event.Entity{}, chains: map[event.Entity]*chain{},
	}
}

// Take makes and signs the next list. After an error, the Taker must not be used again.
func (t *Taker) Take(round Round, secret trust.Secret) (*List, error) {
	if err := t.rejudge(round); err != nil {
		return nil, err
	}
	list := &List{Header: Header{Edition: round.Edition, Held: round.Held}, Lines: []Line{}}
	wards := t.wards()
	t.inherited = round.Inherited
	for entity, line := range t.inherited {
		wards[entity] = append([]string{}, line.Wards...)
	}
	maps.DeleteFunc(t.chains, func(entity event.Entity, _ *chain) bool { return wards[entity] == nil })
	for _, entity := range slices.SortedFunc(maps.Keys(wards), CompareEntities) {
		if line, inherited := t.inherited[entity]; inherited {
			list.Lines = append(list.Lines, Line{Entity: entity, Wards: wards[entity], Tally: line.Tally})
			continue
		}
		c, err := t.chainOf(entity, round.History)
		if err != nil {
			return nil, err
		}
		list.Lines = append(list.Lines, Line{Entity: entity, Wards: wards[entity], Tally: c.tally})
		list.Header.Heads = event.Link(list.Header.Heads, c.fingerprint.Sum())
	}
	if round.Limits != nil {
		t.limit(list, round)
	}
	list.Header.Signature = secret.Sign(forList, list.digest())
	return list, nil
}

// extend adds a new entry to the chains that are listed, and notes the entities whose use it may change.
func (t *Taker) extend(e *event.Entry, stirred map[event.Entity]bool) {
	for _, entity := range e.Entities {
		c := t.chains[entity]
		if c == nil || !t.care.Routine(e.Kind) || t.uses[entity].Unsettled || t.uses[entity].shared || t.tied(entity) {
			stirred[entity] = true
		}
		if c != nil {
			c.tally = c.tally.With(Tally{Held: event.Spans{Number(e, entity).Span()}})
			c.fingerprint.Add(e)
		}
	}
}

// tied reports whether an entity's use rests on another chart of its type.
func (t *Taker) tied(entity event.Entity) bool {
	return slices.ContainsFunc(t.uses[entity].Charts, func(other event.Entity) bool { return other.Type == entity.Type && other != entity })
}

// rejudge decides again on every entity whose use a round may have changed.
func (t *Taker) rejudge(round Round) error {
	stirred := map[event.Entity]bool{}
	for i := range round.Appended {
		t.extend(&round.Appended[i], stirred)
	}
	h := t.newHearing(round.History)
	for _, entity := range slices.SortedFunc(maps.Keys(stirred), CompareEntities) {
		if err := h.stir(entity); err != nil {
			return err
		}
	}
	if round.Changed != nil {
		for entity := range round.Changed {
			delete(t.chains, entity)
			if err := h.stir(entity); err != nil {
				return err
			}
		}
	}
	due := t.unjudged
	t.unjudged = nil
	return h.judgeAll(due)
}

func (t *Taker) decide(entity event.Entity, history History) (v verdict, err error) {
	read := history.Read
	history.Read = func(other event.Entity, thin event.Thinner) ([]event.Entry, error) {
		v.read = append(v.read, other)
		return read(other, thin)
	}
	v.Use, err = t.judge.Use(entity, history)
	v.Wards = slices.Compact(slices.Sorted(slices.Values(v.Wards)))
	return v, err
}

// wards gives every chart that is needed, with a list that is sorted and not nil.
func (t *Taker) wards() map[event.Entity][]string {
	wards := map[event.Entity][]string{}
	need := func(entity event.Entity, in []string) {
		others, met := wards[entity]
		wards[entity] = []string{}
		if len(in) > 0 && (!met || len(others) > 0) {
			wards[entity] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(others, in))))
		}
	}
	for _, use := range t.uses {
		for _, entity := range use.Charts {
			need(entity, use.LineWards())
		}
	}
	spreadOverCrowds(t, wards, need)
	return wards
}

func (t *Taker) chainOf(entity event.Entity, history History) (*chain, error) {
	if c := t.chains[entity]; c != nil {
		return c, nil
	}
	c := &chain{}
	_, err := history.Stamps(entity, func(stamps []event.Entry) []event.Entry {
		c.tally.Add(entity, stamps)
		for i := range stamps {
			c.fingerprint.Add(&stamps[i])
		}
		return stamps[:0]
	})
	t.chains[entity] = c
	return c, err
}
