package event

import (
	"iter"
	"math/bits"
)

const pageBits = 0xf

// MaxPageSize is the most entries that a page can hold.
const MaxPageSize = 1 << pageBits

// WithPageSize is the term with its page size set to the largest power of two that is at most n.
func (t Term) WithPageSize(n int) Term {
	return t&^pageBits | Term(bits.Len(uint(min(max(n, 1), MaxPageSize)))-1)
}

// Page is the bounds of the page that p falls in.
func (p Position) Page() Span {
	size := uint32(1) << (p.Term & pageBits)
	from := (p.Seq-1)&^(size-1) + 1
	return Span{Term: p.Term, From: from, To: min(from+size-1, MaxSeq)}
}

// Page is the bounds of the page that s starts in.
func (s Span) Page() Span { return s.First().Page() }

// ByPage yields the set's spans in order, cut where pages end.
func (a Spans) ByPage() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for _, s := range a {
			for s.From <= s.To {
				piece := Span{Term: s.Term, From: s.From, To: min(s.To, s.Page().To)}
				if !yield(piece) {
					return
				}
				s.From = piece.To + 1
			}
		}
	}
}

// Pages is the bounds of every page that the set touches, in order.
func (a Spans) Pages() []Span {
	var pages []Span
	for s := range a.ByPage() {
		if n := len(pages); n == 0 || pages[n-1] != s.Page() {
			pages = append(pages, s.Page())
		}
	}
	return pages
}

// CompareSpans orders spans by their first position, and the longer of two first.
func CompareSpans(a, b Span) int {
	if c := a.First().Compare(b.First()); c != 0 {
		return c
	}
	return b.Last().Compare(a.Last())
}

// LessReturned leaves out of some lost positions each page's stretch whose entries have all been imported since.
// Part of one is not worth the spans that it would take.
func (a Spans) LessReturned(returned Spans) (left Spans) {
	if len(returned) == 0 {
		return a
	}
	for piece := range a.ByPage() {
		if !returned.Covers(piece) {
			left = left.Extend(piece)
		}
	}
	return left
}
