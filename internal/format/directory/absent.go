package directory

import (
	"iter"
	"slices"

	"lifeboat/internal/model/event"
)

// A Shortfall is whose entries are among the positions of one span that no index names: a server's signed counts, less
// the entries that are known. It never changes.
type Shortfall struct {
	Span    event.Span
	Unnamed event.Spans // the positions that it speaks of
	// Unproved is set if the signer has been revoked. Its counts still name charts that lack entries, but clear none.
	Unproved bool

	lacks map[event.Entity]lack
	byTag map[Tag]int // the same, added up over the spellings of each chart
}

type lack struct {
	tag     Tag
	entries int
}

// NewShortfall takes the counts of a span's known entries from those that were signed for it.
func NewShortfall(span event.Span, unnamed event.Spans, signed, known Counts, tagOf func(event.Entity) Tag) *Shortfall {
	s := &Shortfall{Span: span, Unnamed: unnamed, lacks: map[event.Entity]lack{}, byTag: map[Tag]int{}}
	for entity, count := range signed {
		if short := count - known[entity]; short > 0 {
			tag := tagOf(entity)
			s.lacks[entity] = lack{tag: tag, entries: short}
			s.byTag[tag] += short
		}
	}
	return s
}

// Counting is the guide with some shortfalls, which must not overlap, and must be true of the history as it is now.
func (g Guide) Counting(shortfalls []*Shortfall) Guide {
	g.shortfalls = shortfalls
	return g
}

// Narrow corrects which unnamed positions could be an entity's, and says how many of them are known to be.
// Positions stay in doubt if another spelling is there, even where the chart's own entries show that it is not.
func (g Guide) Narrow(entity event.Entity, tag Tag, doubtful, unnamed event.Spans) (_ event.Spans, absent int) {
	doubtful = doubtful.Minus(g.covered).Union(g.Listed(tag).Intersect(unnamed))
	var cleared, ofKin []event.Span
	for _, s := range g.shortfalls {
		own := s.lacks[entity].entries
		absent += own
		switch kin := s.byTag[tag]; {
		case kin == 0 && !s.Unproved:
			cleared = append(cleared, s.Span)
		case kin > own:
			ofKin = append(ofKin, s.Unnamed.Minus(g.covered)...)
		}
	}
	return doubtful.Minus(event.SpansOf(cleared...)).Union(event.SpansOf(ofKin...)), absent
}

// An Absence is some entries of one entity that no index names.
type Absence struct {
	Entity  event.Entity
	Entries int
	Among   event.Spans // never empty
}

// Absences is all that the counts show to be lacking, in no order. An entity can have several.
func (g Guide) Absences() iter.Seq[Absence] {
	return func(yield func(Absence) bool) {
		for _, s := range g.shortfalls {
			volume := slices.IndexFunc(g.volumes, func(v *volume) bool { return v.span.Covers(s.Span) })
			for entity, l := range s.lacks {
				a := Absence{Entity: entity, Entries: l.entries, Among: s.Unnamed}
				if volume >= 0 {
					if listed := a.Among.Intersect(event.SpansOf(g.volumes[volume].listed(l.tag)...)); len(listed) > 0 {
						a.Among = listed
					}
				}
				if !yield(a) {
					return
				}
			}
		}
	}
}

// Counted is the unnamed positions that the shortfalls speak of.
func (g Guide) Counted() event.Spans {
	var counted []event.Span
	for _, s := range g.shortfalls {
		counted = append(counted, s.Unnamed...)
	}
	return event.SpansOf(counted...)
}

// Unproved is those of the counted positions that rest on a revoked server's word.
func (g Guide) Unproved() event.Spans {
	return g.Counting(slices.DeleteFunc(slices.Clone(g.shortfalls), func(s *Shortfall) bool { return !s.Unproved })).Counted()
}

// CountAbsences is how many Absences gives.
func (g Guide) CountAbsences() (n int) {
	for _, s := range g.shortfalls {
		n += len(s.lacks)
	}
	return n
}
