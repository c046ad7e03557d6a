package runstore

import (
	"encoding/binary"
	"maps"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// omittedAt is where, in the key of a whole page, the places of the bodies that it leaves out begin.
var omittedAt = binary.Size(keyFields{})

// IsLarge reports whether the item is one large body.
func (it Item) IsLarge() bool { return it.Parts.Has(run.Whole|run.Apart) && !it.Parts.Has(run.Paged) }

// Omitted is the positions whose bodies a whole page leaves out, since they are held apart.
func (it Item) Omitted() (set event.Spans) {
	if !it.Parts.Has(run.Whole | run.Paged | run.Apart) {
		return nil
	}
	for rest := it.Key[omittedAt:]; len(rest) >= 2; rest = rest[2:] {
		place := binary.BigEndian.Uint16([]byte(rest[:2]))
		set = set.Extend(event.Position{Term: it.Span.Term, Seq: it.Span.From + uint32(place)}.Span())
	}
	return set
}

// Carries is the item's positions, but for those whose bodies it leaves out.
func (it Item) Carries() event.Spans { return event.Spans{it.Span}.Minus(it.Omitted()) }

// CarriesAny reports whether some of a set is among those.
func (it Item) CarriesAny(set event.Spans) bool {
	return set.Overlaps(it.Span) && (!it.Parts.Has(run.Apart) || len(set.Intersect(it.Carries())) > 0)
}

// apart is the items that are large bodies or leave some out. Most sites have none, and pay nothing for it.
type apart struct {
	items map[string]Item // by key
	// These are cached until the next change.
	large     []Item
	positions event.Spans
}

func (a *apart) changed(it Item, sign int) {
	if !it.Parts.Has(run.Whole | run.Apart) {
		return
	}
	if a.items == nil {
		a.items = map[string]Item{}
	}
	a.items[it.Key] = it
	if sign < 0 {
		delete(a.items, it.Key)
	}
	a.large = nil
	a.positions = nil
}

func (a *apart) list() {
	if a.positions != nil || len(a.items) == 0 {
		return
	}
	var spans []event.Span
	for it := range maps.Values(a.items) {
		spans = append(spans, it.Omitted()...)
		if it.IsLarge() {
			a.large = append(a.large, it)
			spans = append(spans, it.Span)
		}
	}
	slices.SortFunc(a.large, compare)
	a.positions = event.SpansOf(spans...)
}

// Large is the large bodies, in order. The caller must not change the slice.
func (s *Store) Large() []Item {
	s.apart.list()
	return s.apart.large
}

// Apart is the positions of the large bodies, and of those that its pages leave out.
func (s *Store) Apart() event.Spans {
	s.apart.list()
	return s.apart.positions
}
