package codec

import (
	"slices"

	"lifeboat/internal/event"
)

type seenCoder struct {
	sameSeen [2]odds
	sets     [2]setCoder
	terms    lexicon[event.Term, event.Term]
	latest   event.Seen
	spans    []event.Span
}

type setCoder struct {
	same     odds
	sizes    tree
	sameTerm odds
	kept     [2][2]odds
	moves    [2][2]tree
}

func (x *indexCoder) seen(e *event.Entry, a *author) {
	if !a.begun {
		a.seen = x.seenCoder.latest
	}
	if !x.flag(&x.sameSeen[one(a.begun)], slices.Equal(e.Seen.All, a.seen.All) && slices.Equal(e.Seen.Essential, a.seen.Essential)) {
		a.seen.All = x.set(&x.sets[0], e.Seen.All, a.seen.All, e.Position)
		a.seen.Essential = x.set(&x.sets[1], e.Seen.Essential, a.seen.Essential, e.Position)
		x.seenCoder.latest = a.seen
	}
	e.Seen = a.seen
}

func (x *indexCoder) set(c *setCoder, set, old event.Spans, at event.Position) event.Spans {
	if x.flag(&c.same, slices.Equal(set, old)) {
		return old
	}
	n := len(old) + int(x.integer(&c.sizes, int64(len(set)-len(old))))
	if x.spend(min(max(n, 0), maxWork)); !x.require(n >= 0) || n == 0 {
		return nil
	}
	out := event.Spans(carve(&x.spans, n, 64))
	copy(out, set)
	for i := range out {
		like := event.Span{Term: at.Term}
		if i < len(old) {
			like = old[i]
		}
		s := &out[i]
		if x.flag(&c.sameTerm, s.Term == like.Term) {
			s.Term = like.Term
		} else {
			t, isNew := x.terms.code(x.model, s.Term)
			if isNew {
				x.terms.values[t] = event.Term(x.bits(uint64(s.Term), 64))
			}
			s.Term = x.terms.values[t]
		}
		last := one(i == n-1)
		s.From = x.bound(&c.kept[last][0], &c.moves[last][0], s.From, like.From, like.From)
		s.To = x.bound(&c.kept[last][1], &c.moves[last][1], s.To, like.To, max(at.Seq, like.To))
		x.require(s.Valid() && s.Term != 0 && (i == 0 || s.Term > out[i-1].Term || s.Term == out[i-1].Term && s.From > out[i-1].To+1))
	}
	return out
}

func (x *indexCoder) bound(kept *odds, moves *tree, v, old, guess uint32) uint32 {
	if x.flag(kept, v == old) {
		return old
	}
	return x.uint32(x.near(moves, int64(v), int64(guess)))
}
