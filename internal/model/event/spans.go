package event

import (
	"math"
	"slices"
)

// MaxSeq is the highest sequence number in a term.
const MaxSeq = 1<<31 - 1

// A Span is the positions From to To, inclusive, of one term.
type Span struct {
	Term     Term
	From, To uint32
}

// Len is how many positions the span holds.
func (s Span) Len() int { return int(s.To) - int(s.From) + 1 }

// First is the span's lowest position.
func (s Span) First() Position { return Position{Term: s.Term, Seq: s.From} }

// Last is the span's highest position.
func (s Span) Last() Position { return Position{Term: s.Term, Seq: s.To} }

// Valid reports whether the span holds at least one possible position.
func (s Span) Valid() bool { return s.From >= 1 && s.From <= s.To && s.To <= MaxSeq }

// Covers reports whether all of t is in s.
func (s Span) Covers(t Span) bool { return s.Term == t.Term && s.From <= t.From && t.To <= s.To }

// Spans is a set of positions: sorted spans that neither overlap nor touch. No method changes its receiver.
type Spans []Span

// SpansOf makes a set from spans in any order. It reuses the slice.
func SpansOf(list ...Span) Spans {
	slices.SortFunc(list, func(a, b Span) int { return a.First().Compare(b.First()) })
	out := Spans(list[:0])
	for _, s := range list {
		out = out.Extend(s)
	}
	return out
}

// Extend adds a span that starts no earlier than the last one does. Like append, it may reuse the slice.
func (a Spans) Extend(s Span) Spans {
	if n := len(a) - 1; n >= 0 && a[n].Term == s.Term && s.From <= a[n].To+1 {
		a[n].To = max(a[n].To, s.To)
		return a
	}
	return append(a, s)
}

// Len is how many positions the set holds.
func (a Spans) Len() int {
	n := 0
	for _, s := range a {
		n += s.Len()
	}
	return n
}

// from skips the spans that end before p.
func (a Spans) from(p Position) Spans {
	low, high := 0, len(a) // a search with a callback is slower, and a server does little else so often
	for low < high {
		middle := int(uint(low+high) / 2)
		if s := &a[middle]; s.Term < p.Term || s.Term == p.Term && s.To < p.Seq {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return a[low:]
}

// Has reports whether p is in the set.
func (a Spans) Has(p Position) bool { return a.Covers(p.Span()) }

// Covers reports whether all of s is in the set.
func (a Spans) Covers(s Span) bool {
	a = a.from(s.First())
	return len(a) > 0 && a[0].Covers(s)
}

// Overlaps reports whether any of s is in the set.
func (a Spans) Overlaps(s Span) bool {
	a = a.from(s.First())
	return len(a) > 0 && !s.Last().Before(a[0].First())
}

// Within is the part of the set that lies in s.
func (a Spans) Within(s Span) Spans { return a.from(s.First()).appendFrom(nil, s) }

// CountWithin is the length of Within.
func (a Spans) CountWithin(s Span) (n int) {
	for _, t := range a.from(s.First()) {
		if s.Last().Before(t.First()) {
			break
		}
		n += int(min(s.To, t.To)-max(s.From, t.From)) + 1
	}
	return n
}

// appendFrom appends the part of the set that lies in s. None of the set's spans may end before s starts.
func (a Spans) appendFrom(out Spans, s Span) Spans {
	for _, t := range a {
		if s.Last().Before(t.First()) {
			break
		}
		out = append(out, Span{Term: s.Term, From: max(s.From, t.From), To: min(s.To, t.To)})
	}
	return out
}

// Intersect is the positions in both sets.
func (a Spans) Intersect(b Spans) Spans {
	if len(a) == 0 || len(b) == 0 || b[len(b)-1].Last().Before(a[0].First()) {
		return nil
	}
	b = b.from(a[0].First()) // a is often a few new positions, and b a long history
	if len(a) < len(b) {
		a, b = b, a
	}
	var out Spans
	for len(b) > 0 {
		if a = a.from(b[0].First()); len(a) == 0 {
			break
		}
		if b[0].Last().Before(a[0].First()) {
			b = b.from(a[0].First())
			continue
		}
		out = a.appendFrom(out, b[0])
		b = b[1:]
	}
	return out
}

// Union is the positions in either set.
func (a Spans) Union(b Spans) Spans {
	out := make(Spans, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].First().Before(a[0].First()) {
			a, b = b, a
		}
		out = out.Extend(a[0])
		a = a[1:]
	}
	return out
}

// Minus is the positions of a that are not in b. It skips whatever one span of the other set covers, so a long set costs
// little if the result is short.
func (a Spans) Minus(b Spans) Spans {
	var out Spans
	for len(a) > 0 {
		s := a[0]
		a = a[1:]
		if len(b) > 0 && b[0].Last().Before(s.First()) {
			b = b.from(s.First())
		}
		for ; len(b) > 0 && !s.Last().Before(b[0].First()); b = b[1:] {
			t := b[0]
			if t.From > s.From {
				out = append(out, Span{Term: s.Term, From: s.From, To: t.From - 1})
			}
			if s.From = t.To + 1; t.To >= s.To { // t may go on into a's later spans
				if len(a) > 0 && t.Covers(a[0]) {
					a = a.from(t.Last())
				}
				break
			}
		}
		if s.From <= s.To {
			out = append(out, s)
		}
	}
	return out
}

// Hull is the span from the set's first position to its last. The set must be of one term, and not empty.
func (a Spans) Hull() Span { return Span{Term: a[0].Term, From: a[0].From, To: a[len(a)-1].To} }

// OfTerm is the part of the set that lies in one term.
func (a Spans) OfTerm(t Term) Spans { return a.Within(Span{Term: t, From: 1, To: MaxSeq}) }

// FromStart widens the set to every position of its terms, up to the highest that it holds in each.
func (a Spans) FromStart() Spans {
	var out Spans
	for len(a) > 0 {
		later := a.from(Position{Term: a[0].Term, Seq: math.MaxUint32})
		n := max(len(a)-len(later), 1)
		out = out.Extend(Span{Term: a[0].Term, From: 1, To: a[n-1].To})
		a = a[n:]
	}
	return out
}
