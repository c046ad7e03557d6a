package auditing

import (
	"maps"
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

	shelf    *access.Shelf
	keys     []trust.SharedKey
	items    []access.Item
	newest   []access.Entry       // those whose segments may yet be replaced, or that are in none
	unended  map[event.Term]int64 // when each term was opened whose log may have had more
	openings []int64              // when every term was
}

// A Cut is a time in which a server was lost, and may have taken entries with it. It is in Unix seconds.
type Cut struct {
	From  int64 // the last that is known of that server
	Until int64 // when another had taken over, or math.MaxInt64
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
	r := &Reading{
		Missing: known.Minus(held).Len(),
		Unsafe:  held.Minus(l.onPhones(event.SafeCopies, held)).Len() + len(l.own),
		shelf:   l.shelf(), keys: l.keys,
		items:   slices.DeleteFunc(slices.Clone(l.shelf().Items()), inOpenBlock),
		newest:  slices.Concat(l.block.entries, l.unnumbered, l.ownEntries()),
		unended: map[event.Term]int64{},
	}
	for _, span := range members.Vector() {
		opened := members.OpenedAt(span.Term)
		if r.openings = append(r.openings, opened); unended[span.Term] {
			r.unended[span.Term] = opened
		}
	}
	return r
}

// Each visits the entries of one segment at a time, in no particular order. One that a phone sent twice comes twice.
// It returns the numbers of those that could not be read, and the cuts in order.
func (r *Reading) Each(visit func([]access.Entry)) (unreadable event.Spans, cuts []Cut) {
	lastKnown := maps.Clone(r.unended)
	for _, it := range r.items {
		var entries []access.Entry
		segment, err := r.shelf.Read(it)
		if err == nil {
			entries, err = segment.Entries(r.keys)
		}
		if err != nil {
			unreadable = unreadable.Extend(it.Span)
		}
		for _, e := range entries {
			if last, unended := lastKnown[it.Span.Term]; unended && e.Actor.Phone == 0 { // a phone's clock may say anything
				lastKnown[it.Span.Term] = max(last, e.Time)
			}
		}
		visit(entries)
	}
	visit(r.newest)
	return unreadable, r.cuts(slices.Sorted(maps.Values(lastKnown)))
}

// cuts runs from each of some times to the next opening of a term, and joins those that touch.
func (r *Reading) cuts(starts []int64) (cuts []Cut) {
	ends := append(slices.Sorted(slices.Values(r.openings)), math.MaxInt64)
	for _, from := range starts {
		next, _ := slices.BinarySearch(ends, from+1)
		if len(cuts) == 0 || cuts[len(cuts)-1].Until < from {
			cuts = append(cuts, Cut{From: from})
		}
		cuts[len(cuts)-1].Until = ends[next]
	}
	return cuts
}

// Recheck returns a job that looks for damage in the segments of some entries. Its result goes to Finish.
func (l *Log) Recheck(unreadable event.Spans) func() Gathered {
	return l.gather(nil, unreadable, math.MaxInt)
}
