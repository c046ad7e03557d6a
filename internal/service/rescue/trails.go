package rescue

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A mark is where an import has put one record.
type mark struct {
	now     event.Position
	stretch int              // its place in places.stretches
	returns int              // its place in places.returns, from one; zero if it has none
	again   []event.Position // its later stamps in the old site
}

// seenAgainIn reports whether some ranges of old positions have the record under a later stamp.
func (m mark) seenAgainIn(ranges [][2]event.Position) bool {
	return slices.ContainsFunc(m.again, func(at event.Position) bool {
		return slices.ContainsFunc(ranges, func(r [2]event.Position) bool { return !at.Before(r[0]) && !r[1].Before(at) })
	})
}

// A trail has a chart's latest records of each kind, oldest first. Those are what a later record replaces.
type trail struct {
	byKind map[string][]mark
	joined *trail // the one that took its marks, when a record named both charts
}

// trails has one for each chart, and one for all the spellings and merged keys of a patient.
type trails map[event.Entity]*trail

// of gives the trail of a record's chart.
func (all trails) of(entities []event.Entity) (found *trail) {
	for _, entity := range entities {
		if record.Folded(entity) {
			entity = event.Entity{Type: record.TypeOf(entity), Key: record.KeyOf(entity.Key)}
		}
		if all[entity] == nil {
			all[entity] = &trail{byKind: map[string][]mark{}}
		}
		t := all[entity]
		for t.joined != nil {
			t = t.joined
		}
		all[entity] = t
		if found == nil {
			found = t
		} else if t != found {
			found.take(t)
		}
	}
	return found
}

func (t *trail) take(other *trail) {
	for kind, marks := range other.byKind {
		for _, m := range marks {
			t.add(kind, m)
		}
	}
	*other = trail{joined: t}
}

// followedKinds are those of which a fold asks whether they had been seen. There may be any number of others.
var followedKinds = append([]string{record.KindSurgery, record.KindDose, record.KindVitals}, record.EssentialKinds...)

func (t *trail) add(kind string, m mark) {
	if !slices.Contains(followedKinds, kind) {
		return
	}
	marks := t.byKind[kind]
	at, _ := slices.BinarySearchFunc(marks, m, func(a, b mark) int { return a.now.Compare(b.now) })
	marks = slices.Insert(marks, at, m)
	t.byKind[kind] = slices.Delete(marks, 0, max(0, len(marks)-event.MaxSeenSpans))
}

// latestFirst gives the latest record of each kind, then the one before it of each, and so on.
func (t *trail) latestFirst() (marks []mark) {
	kinds := slices.Sorted(maps.Keys(t.byKind))
	for back := 1; back <= event.MaxSeenSpans; back++ {
		for _, kind := range kinds {
			if own := t.byKind[kind]; back <= len(own) {
				marks = append(marks, own[len(own)-back])
			}
		}
	}
	return marks
}
