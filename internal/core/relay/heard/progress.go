package heard

import (
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// termsKept is how many terms' settled positions are remembered.
	termsKept = 4
	// mostOutside is how many of the API's records are named. Any before those count as settled.
	mostOutside = 256
)

// Progress is how far servers are known to have got.
func (t *Table) Progress() wire.Progress { return t.progress }

// Settled is the last position that every open app has had time to fetch.
func (t *Table) Settled() event.Position {
	if settled := t.progress.Settled; len(settled) > 0 {
		return settled[len(settled)-1].Last()
	}
	return event.Position{}
}

// NoteProgress adds to that.
func (t *Table) NoteProgress(more wire.Progress) {
	if merged := mergeProgress(t.progress, more); !sameProgress(merged, t.progress) {
		t.progress = merged
		t.version++
	}
}

// mergeProgress changes neither of its arguments.
func mergeProgress(a, b wire.Progress) wire.Progress {
	settled, outside := a.Settled.Union(b.Settled), slices.Concat(a.Outside, b.Outside)
	slices.SortFunc(outside, wire.Outside.Compare)
	outside = slices.Compact(outside)
	for _, o := range outside[:max(len(outside)-mostOutside, 0)] {
		settled = settled.Union(event.Spans{o.Position.Span()})
	}
	settled = settled.FromStart()
	merged := wire.Progress{Settled: settled[max(len(settled)-termsKept, 0):]}
	merged.Outside = slices.DeleteFunc(outside, func(o wire.Outside) bool {
		return settled.Has(o.Position) || len(merged.Settled) == termsKept && o.Position.Term < merged.Settled[0].Term
	})
	return merged
}

func sameProgress(a, b wire.Progress) bool {
	return slices.Equal(a.Settled, b.Settled) && slices.Equal(a.Outside, b.Outside)
}

func addsProgress(mine, theirs wire.Progress) bool {
	return !sameProgress(mine, theirs) && !sameProgress(mergeProgress(theirs, mine), theirs)
}

func validProgress(p wire.Progress) bool {
	invalid := func(o wire.Outside) bool { return !o.Position.Span().Valid() }
	return len(p.Settled) <= termsKept && len(p.Outside) <= mostOutside && !slices.ContainsFunc(p.Outside, invalid)
}
