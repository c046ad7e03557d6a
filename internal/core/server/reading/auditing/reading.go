package auditing

import (
	"math"
	"slices"

	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A Reading is the log as it was at one moment. It is safe on any goroutine.
type Reading struct {
	// Missing counts the entries that are known to exist, and that the server lacks.
	Missing int
	// Unsafe counts those that it has, and that fewer than three phones do.
	Unsafe int

	shelf  *access.Shelf
	keys   []trust.SharedKey
	items  []access.Item
	newest []access.Entry // those whose segments may yet be replaced, or that are in none
	terms  []termsLog
	ends   endings // as Each found them
}

// Read takes no time, as it reads no segment.
func (l *Log) Read(members *roster.Roster) *Reading {
	held := l.shelf().Held()
	known := held
	for _, h := range l.clients.All {
		if !h.Member.Revoked {
			known = known.Union(l.peers.Of(h).held)
		}
	}
	inOpenBlock := func(it access.Item) bool { return it.Span.Term == l.block.first.Term && it.Block == l.block.first.Seq }
	known, unended := l.extent(known, members)
	return &Reading{
		Missing: known.Minus(held).Len(),
		Unsafe:  held.Minus(l.onPhones(event.SafeCopies, held)).Len() + len(l.own),
		shelf:   l.shelf(), keys: l.keys,
		items:  slices.DeleteFunc(slices.Clone(l.shelf().Items()), inOpenBlock),
		newest: slices.Concat(l.block.entries, l.unnumbered, l.ownEntries()),
		terms:  termsOf(members, unended),
	}
}

// Each visits the entries of one segment at a time, in no particular order. One that a phone sent twice comes twice.
// It returns the numbers of those that could not be read, and the cuts in order.
func (r *Reading) Each(visit func([]access.Entry)) (unreadable event.Spans, cuts []Cut) {
	ends := newEndings()
	for _, it := range r.items {
		var entries []access.Entry
		segment, err := r.shelf.Read(it)
		if err == nil {
			entries, err = segment.Entries(r.keys)
		}
		if err != nil {
			unreadable = unreadable.Extend(it.Span)
		}
		visit(ends.take(it.Span.Term, entries))
	}
	visit(ends.take(0, slices.Clone(r.newest)))
	r.ends = ends
	return unreadable, ends.cuts(r.terms)
}

// Follows reports whether a server is not a leader that was lost: it has never led, or it has come back as a spare since
// it last did. It follows Each.
func (r *Reading) Follows(server trust.Key) bool {
	for _, t := range slices.Backward(r.terms) {
		if t.server == server {
			return r.ends.ended[endMark(t.term, t.reached)]
		}
	}
	return true
}

// Recheck returns a job that looks for damage in the segments of some entries. Its result goes to Finish.
func (l *Log) Recheck(unreadable event.Spans) func() Gathered {
	return l.gather(nil, unreadable, math.MaxInt)
}
