package event

import (
	"cmp"
	"math"
)

// A Place is where an entry goes in history: at a position, or just before the entry that is there.
type Place struct {
	Position Position
	// Ahead is zero at the position itself. An import fits records in before it, and those with more go first.
	Ahead uint64
	Rank  uint64 // among the events moved before the one that is there: the depth of the boot, then the counter
	// Lead is zero for the event at this rank. Those that it depends on are listed just before it, and those with more go first.
	Lead uint32
}

// PlaceAt is that of an entry which goes by its position.
func PlaceAt(at Position) Place { return Place{Position: at, Rank: math.MaxUint64} }

// Compare orders places.
func (p Place) Compare(q Place) int {
	if p.Position != q.Position {
		return p.Position.Compare(q.Position)
	}
	return cmp.Or(cmp.Compare(q.Ahead, p.Ahead), cmp.Compare(p.Rank, q.Rank), cmp.Compare(q.Lead, p.Lead))
}

// JustBefore is a place with no other between it and this one.
func (p Place) JustBefore() Place {
	if p.Lead != 0 {
		p.Lead = max(p.Lead, p.Lead+1)
		return p
	}
	return Place{Position: p.Position, Ahead: p.Ahead, Rank: max(p.Rank, 1) - 1}
}
