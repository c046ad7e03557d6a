package census

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// LimitChanges turn one list's Limits into a later one's. The same hundreds of charts can be gathered for minutes.
type LimitChanges struct {
	_      struct{} `cbor:",toarray"`
	Judged event.Spans
	// Turned names the new list's lines that have begun or ceased to be gathered, each by how far it is from the one before.
	Turned []uint32
}

func (l *List) limitsSince(old *List) *LimitChanges {
	if !l.Early() {
		return nil
	}
	changes := &LimitChanges{Judged: l.Limits.Judged}
	var previous uint32
	for _, i := range inJustOne(l.Limits.Gathering, l.gatheredIn(old)) {
		changes.Turned, previous = append(changes.Turned, i-previous), i
	}
	return changes
}

// apply gives the limits of a list that already has its lines. The changes may be nil.
func (c *LimitChanges) apply(old, next *List) *Limits {
	if c == nil {
		return nil
	}
	turned := slices.Clone(c.Turned)
	for i := 1; i < len(turned); i++ {
		turned[i] += turned[i-1]
	}
	return &Limits{Judged: c.Judged, Gathering: inJustOne(turned, next.gatheredIn(old))}
}

// gatheredIn gives the indexes of this list's lines whose charts were being gathered in another.
func (l *List) gatheredIn(old *List) (indexes []uint32) {
	for line := range old.Gathering() {
		if here, listed := l.IndexOf(line.Entity); listed {
			indexes = append(indexes, uint32(here))
		}
	}
	return indexes
}

// inJustOne gives, in order, the numbers that are in one of two sets and not in the other. It is nil if there are none.
func inJustOne(a, b []uint32) []uint32 {
	odd := map[uint32]bool{}
	for _, n := range slices.Concat(a, b) {
		odd[n] = !odd[n]
	}
	maps.DeleteFunc(odd, func(_ uint32, once bool) bool { return !once })
	return slices.Sorted(maps.Keys(odd))
}
