package codec

import (
	"slices"

	"lifeboat/internal/model/event"
)

// How a bound of a span is given.
const (
	boundKept   = iota // as in the author's last such span
	boundEchoed        // as one that was spelt out not long ago
	boundOnPage        // at the edge of a page
	boundSpelt         // by its distance from the entry's position
)

// A seenCoder codes what authors held. That changes when they sync, and between charts on a phone with a narrow scope.
type seenCoder struct {
	sameSeen  [2]odds
	olderSeen odds
	sets      [2]setCoder
	terms     lexicon[event.Term, event.Term]
	newest    event.Seen // what a new author is compared with
	spelt     []uint32   // the bounds that were given by distance
	spans     []event.Span
}

type setCoder struct {
	same, sameTerm odds
	sizes          tree
	edges          [2][2]boundCoder // by whether the span is the last, then From and To
}

type boundCoder struct{ ways, ages, pages, distances tree }

func sameSeen(a, b event.Seen) bool {
	return slices.Equal(a.All, b.All) && slices.Equal(a.Essential, b.Essential)
}

func (x *indexCoder) seen(e *event.Entry, a *author) event.Seen {
	if !a.begun {
		a.seen = x.newest
	}
	switch {
	case x.flag(&x.sameSeen[one(a.begun)], sameSeen(e.Seen, a.seen)):
	case x.flag(&x.olderSeen, sameSeen(e.Seen, a.older)):
		a.seen, a.older = a.older, a.seen
	default:
		a.older = a.seen
		a.seen.All = x.set(&x.sets[0], e.Seen.All, a.seen.All, e.Position)
		a.seen.Essential = x.set(&x.sets[1], e.Seen.Essential, a.seen.Essential, e.Position)
		x.newest = a.seen
	}
	return a.seen
}

// set codes a set by how it differs from an old one, span by span.
func (x *indexCoder) set(c *setCoder, set, old event.Spans, at event.Position) event.Spans {
	if x.flag(&c.same, slices.Equal(set, old)) {
		return old
	}
	n := x.count(&c.sizes, len(set), maxWork)
	x.spend(n)
	if n == 0 || x.failed {
		return nil
	}
	out := carve(&x.spans, n, 16)
	copy(out, set)
	var before event.Span
	for i := range out {
		s := &out[i]
		like := event.Span{Term: at.Term}
		if i < len(old) {
			like = old[i]
		}
		s.Term = x.term(&c.sameTerm, s.Term, like.Term)
		edges := &c.edges[one(i == n-1)]
		size := event.Position{Term: s.Term, Seq: 1}.Page().To
		s.From = x.bound(&edges[0], s.From-1, like.From-1, at.Seq, size) + 1
		s.To = x.bound(&edges[1], s.To, like.To, at.Seq, size)
		x.require(s.Valid() && (s.Term > before.Term || i > 0 && s.Term == before.Term && s.From > before.To+1))
		before = *s
	}
	return out
}

func (x *indexCoder) term(same *odds, term, like event.Term) event.Term {
	if x.flag(same, term == like) {
		return like
	}
	s, isNew := x.terms.code(x.model, term)
	if isNew {
		x.terms.values[s] = event.Term(x.bits(uint64(term), 64))
	}
	return x.terms.values[s]
}

// bound codes the position after which a span starts, or at which it ends.
func (x *indexCoder) bound(c *boundCoder, v, like, seq, pageSize uint32) uint32 {
	way := boundSpelt
	age := 0
	if !x.decoding {
		way, age = x.wayTo(v, like, seq, pageSize)
	}
	switch x.count(&c.ways, way, boundSpelt) {
	case boundKept:
		return like
	case boundOnPage:
		return uint32(x.near(&c.pages, int64(v/pageSize), int64(seq/pageSize))) * pageSize
	case boundEchoed:
		age = x.count(&c.ages, age, len(x.spelt)-1)
		if x.failed {
			return 0
		}
		return x.spelt[len(x.spelt)-1-age]
	}
	x.spelt = append(x.spelt, uint32(x.near(&c.distances, int64(v), int64(seq))))
	return x.spelt[len(x.spelt)-1]
}

func (x *indexCoder) wayTo(v, like, seq, pageSize uint32) (way, age int) {
	switch {
	case v == like:
		return boundKept, 0
	case v%pageSize == 0:
		return boundOnPage, 0
	}
	// An echo from further back than this would cost more than the distance.
	for age := range min(len(x.spelt), 1+int(min(seq-v, 1024))/16) {
		if x.spelt[len(x.spelt)-1-age] == v {
			return boundEchoed, age
		}
	}
	return boundSpelt, 0
}
