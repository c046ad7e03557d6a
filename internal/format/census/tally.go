package census

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A Tally is some of one entity's entries. It names them by term and by their counts in the entity's chain, so a
// whole chart is one span for each term.
type Tally struct {
	_     struct{} `cbor:",toarray"`
	Held  event.Spans
	Holes event.Spans // known to exist, and without their bodies
}

// Number is a stamped entry's term, and its count in an entity's chain.
func Number(e *event.Entry, entity event.Entity) event.Position {
	return event.Position{Term: e.Position.Term, Seq: e.Counts[slices.Index(e.Entities, entity)]}
}

// TallyOf counts the stamped entries of an entity, which are in order of position.
func TallyOf(entity event.Entity, entries []event.Entry) (t Tally) {
	t.Add(entity, entries)
	return t
}

// Add counts more of them. It changes the tally's spans in place.
func (t *Tally) Add(entity event.Entity, entries []event.Entry) {
	for i := range entries {
		switch e := &entries[i]; {
		case e.Position.Seq == 0:
		case e.Body == nil:
			t.Holes = t.Holes.Extend(Number(e, entity).Span())
		default:
			t.Held = t.Held.Extend(Number(e, entity).Span())
		}
	}
}

// With gives the entries of both tallies.
func (t Tally) With(other Tally) Tally {
	held := t.Held.Union(other.Held)
	return Tally{Held: held, Holes: t.Holes.Union(other.Holes).Minus(held)}
}

// Has reports whether an entry of the entity would add nothing to the tally.
func (t Tally) Has(e *event.Entry, entity event.Entity) bool {
	number := Number(e, entity)
	return t.Held.Has(number) || e.Body == nil && t.Holes.Has(number)
}

// Lacks is how many of another tally's entries would add to this one.
func (t Tally) Lacks(other Tally) int {
	return other.Held.Minus(t.Held).Len() + other.Holes.Minus(t.Held).Minus(t.Holes).Len()
}

// Skipped is the numbers that the tally passes over.
func (t Tally) Skipped() event.Spans {
	all := t.Held.Union(t.Holes)
	return all.FromStart().Minus(all)
}

// Unbroken is every number of each term up to the tally's last.
func (t Tally) Unbroken() event.Spans { return t.Held.Union(t.Holes).FromStart() }
