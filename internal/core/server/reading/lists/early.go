package lists

import (
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// An earlyTaker makes lists in a rebuild, from a charts.CareView. It judges only the charts that the snapshot names as in
// use, and those that have been written on since. It is for one job at a time.
type earlyTaker struct {
	census.Care // it puts its own judge in front of this one's

	key   string // see Basis.earlyKey
	named map[event.Entity][]string
	// current is the charts that were in use, or had lately been written on. The snapshot has others only for their sake.
	current map[event.Entity]bool
	// partial says that the snapshot has no shortlist, or that recent pages are missing.
	partial bool

	// inherited is the lines of quiet charts, which the snapshot names and leaves out. A phone that had such a chart need not
	// wait for the server to have it.
	inherited map[event.Entity]census.Line

	taker     *census.Taker
	mark      ledger.Mark
	written   map[event.Entity]bool // since the snapshot
	gathering []event.Entity        // in the order in which to judge them again

	view *charts.CareView  // of the round that is under way
	read event.ChartReader // for the entity that is being judged
}

// newEarlyTaker starts from a shortlist or, with none, from the charts that the snapshot has.
func newEarlyTaker(care census.Care, source charts.Source, view *charts.CareView, key string) *earlyTaker {
	t := &earlyTaker{
		Care: care, key: key, named: map[event.Entity][]string{}, written: map[event.Entity]bool{},
		inherited: map[event.Entity]census.Line{}, current: map[event.Entity]bool{},
	}
	shortlist := view.Shortlist()
	t.partial = !view.Complete()
	if shortlist == nil {
		for entity := range source.Guide.Snapshot().Charts {
			t.named[entity], t.current[entity] = nil, true
		}
	} else {
		carried := source.Guide.Snapshot().Charts
		for _, entity := range shortlist.Charts() {
			_, t.current[entity] = carried[entity]
		}
		for _, line := range shortlist.InUse {
			if len(line.Tally.Held) > 0 && !t.partial {
				t.inherited[line.Entity] = line
			} else {
				t.named[line.Entity] = line.Wards
			}
		}
	}
	t.taker = census.NewTaker(t, inMemory{}, inOrder(t.named))
	return t
}

func inOrder[V any](set map[event.Entity]V) []event.Entity {
	return slices.SortedFunc(maps.Keys(set), census.CompareEntities)
}

// take makes the next list. After an error, the earlyTaker must not be used again.
func (t *earlyTaker) take(round census.Round, view *charts.CareView, secret trust.Secret) (_ *census.List, err error) {
	t.view = view
	defer func() { t.view, t.read = nil, nil }()
	round.Read = func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) { return t.read(entity, thin) }
	round.Stamps, round.Depth = view.Stamps, view.Depth
	changed := t.nextGathering()
	changes := view.After.Since(t.mark)
	if changes.Lost {
		return nil, ledger.ErrStale
	}
	round.Appended, err = changes.Split(round.Edition.Term, func(entity event.Entity) { changed[entity], t.written[entity] = true, true })
	if err != nil {
		return nil, err
	}
	for i := range round.Appended {
		for _, entity := range round.Appended[i].Entities {
			t.written[entity] = true
		}
	}
	t.mark = changes.Mark
	delete(changed, event.WrapperChart)
	round.Changed = slices.Values(inOrder(changed))
	round.Limits, round.Inherited = &census.Limits{}, t.inherited
	if !t.partial {
		round.Limits.Judged = view.Covers().Union(round.Held)
	}
	return t.taker.Take(round, secret)
}

// nextGathering gives some of the charts that lacked something, since an old page may have brought it. After a snapshot of
// release 0.8.0 they are all like that, and to read them all for each list would take a core from the rebuild.
func (t *earlyTaker) nextGathering() map[event.Entity]bool {
	const mostInARound = 64
	next := map[event.Entity]bool{}
	for ; len(t.gathering) > 0 && len(next) < mostInARound; t.gathering = t.gathering[1:] {
		next[t.gathering[0]] = true
	}
	t.gathering = slices.DeleteFunc(t.gathering, func(entity event.Entity) bool { return next[entity] })
	return next
}

// NewJudge implements census.Care.
func (t *earlyTaker) NewJudge() census.Judge { return earlyJudge{t.Care.NewJudge(), t} }

// An earlyJudge allows for what the charts lack.
type earlyJudge struct {
	census.Judge
	taker *earlyTaker
}

// Use keeps a chart on the list until there is enough of it to show that it is not in use. Only the charts of its own type
// count: care does not wait for the blood that a patient was given long ago.
func (j earlyJudge) Use(entity event.Entity, history census.History) (census.Use, error) {
	t := j.taker
	own := []event.Entity{entity}
	t.read, history.Depth = t.sourcesFor(entity)
	noted := history.Read
	history.Read = func(other event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if census.SameType(t.Care, other, entity) {
			own = append(own, other)
		}
		return noted(other, thin)
	}
	use, err := j.Judge.Use(entity, history)
	for _, chart := range own {
		delete(t.inherited, chart) // it has changed, or is tied to one that has
	}
	depth := census.ForCare
	for _, chart := range slices.Concat(own, use.Charts) {
		if census.SameType(t.Care, chart, entity) {
			depth = min(depth, history.Depth(chart))
		}
	}
	inUse := len(use.Charts) > 0
	if err != nil || depth == census.ForCare || depth == census.Outline && !inUse {
		return use, err
	}
	t.gathering, use.Gathering = append(t.gathering, entity), true
	if (depth == census.Lacking || !inUse) && !t.partial {
		use.Charts, use.Wards = slices.Concat(use.Charts, use.Family, []event.Entity{entity}), t.named[entity]
		if len(use.Family) > 0 || slices.ContainsFunc(own, func(chart event.Entity) bool { return t.written[chart] }) {
			use.Wards = nil // the patient may be in any
		}
	}
	return use, nil
}

// sourcesFor gives the judge of one entity a chart of another type only if that is current, or has been written on since.
// So a list never waits for the thousands of units of blood that a long stay can name, nor has phones fetch them.
func (t *earlyTaker) sourcesFor(of event.Entity) (event.ChartReader, func(event.Entity) census.Depth) {
	passedOver := func(entity event.Entity) bool {
		return !census.SameType(t.Care, entity, of) && !t.current[entity] && !t.view.After.MayName(entity)
	}
	read := func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if passedOver(entity) {
			return nil, nil
		}
		return t.view.Read(entity, thin)
	}
	return read, func(entity event.Entity) census.Depth {
		if passedOver(entity) {
			return census.Lacking
		}
		return t.view.Depth(entity)
	}
}

// inMemory is the census.Dependents of a taker that judges few charts.
type inMemory map[string][]byte

func (m inMemory) Get(key string) ([]byte, error) { return m[key], nil }
func (m inMemory) Put(key string, value []byte)   { m[key] = value }
