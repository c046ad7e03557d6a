package order

import (
	"slices"

	"lifeboat/internal/model/event"
)

const (
	// mostPages bounds the pages that one stretch spans, and so what it costs to read its stamps from the source.
	mostPages = 32
	// mostLoaded is how many stamps are read from the source before they are all forgotten again. Each takes 4 bytes.
	mostLoaded = 2 << 20
)

// A Stretch is consecutive counters of one boot, whose stamps lie in one term and rise with the counters. Nearly all of
// a history is in long stretches, and their ends alone show that it is in order and that no event is stamped twice.
type Stretch struct {
	From, To uint32     // counters
	Span     event.Span // from the first stamp to the last
}

// Precedes reports whether the two would make one stretch.
func (s Stretch) Precedes(next Stretch) bool {
	return s.To < next.From && s.To+1 == next.From && s.Span.Term == next.Span.Term && s.Span.To < next.Span.From
}

// Join adds a stretch that this one precedes.
func (s *Stretch) Join(next Stretch) { s.To, s.Span.To = next.To, next.Span.To }

// A Source gives the sequence number of each stamp in a stretch that has been filed, or nil if it cannot.
// After a failure the index answers as if those events had no stamps, and its owner must make a new one.
type Source func(boot event.ID, s Stretch) []uint32

// A stretch is a Stretch as the index keeps it.
type stretch struct {
	Stretch
	seqs  []uint32 // of each stamp; nil while only the source has them
	filed bool     // the source has them
}

// part is some of a stretch whose stamps are in memory.
func (s *stretch) part(from, to uint32) stretch {
	seqs := slices.Clip(s.seqs[from-s.From : to-s.From+1])
	span := event.Span{Term: s.Span.Term, From: seqs[0], To: seqs[len(seqs)-1]}
	return stretch{Stretch: Stretch{From: from, To: to, Span: span}, seqs: seqs, filed: s.filed}
}

// AddStretch is Add for many stamps of one phone's boot, and keeps the slice. That may be nil if the source has them.
// Unless some of the events have a stamp already, it takes no longer for many than for one.
func (x *Index) AddStretch(id event.ID, s Stretch, seqs []uint32) {
	b := x.boot(id)
	added := stretch{Stretch: s, seqs: seqs, filed: seqs == nil}
	if i, _ := b.find(s.From); i == len(b.stretches) || s.To < b.stretches[i].From {
		b.stretches = slices.Insert(b.stretches, i, added)
		x.noteAdded(b, s)
		return
	}
	for i, seq := range b.seqsOf(&added) {
		id.Counter = s.From + uint32(i)
		x.addToBoot(id, event.Position{Term: s.Span.Term, Seq: seq})
	}
}

// File frees the memory of a stretch that has been added, and that the source can now give.
func (x *Index) File(id event.ID, s Stretch) {
	b := x.boot(id)
	start, _ := b.find(s.From)
	end := start
	for ; end < len(b.stretches) && b.stretches[end].To <= s.To; end++ {
		if own := &b.stretches[end]; s.Span.Covers(own.Span) {
			own.seqs, own.filed = nil, true
		}
	}
	for i := min(end, len(b.stretches)-1); i >= max(start, 1); i-- {
		before, next := &b.stretches[i-1], b.stretches[i]
		near := int(next.Span.To-before.Span.From) < mostPages*next.Span.Page().Len()
		if before.seqs == nil && next.seqs == nil && before.Precedes(next.Stretch) && near {
			before.Join(next.Stretch)
			b.stretches = slices.Delete(b.stretches, i, i+1)
		}
	}
}

// A loader reads stamps from the source, and bounds how many of those stay in memory.
type loader struct {
	source Source
	boots  []*boot // that have any such stamps
	stamps int
}

// seqsOf gives the sequence numbers of a stretch's stamps, or nil if the source has failed.
func (b *boot) seqsOf(s *stretch) []uint32 {
	if l := b.loader; s.seqs == nil {
		if l.stamps > mostLoaded {
			l.forget()
		}
		s.seqs = l.source(b.id, s.Stretch)
		l.boots = append(l.boots, b)
		l.stamps += len(s.seqs)
	}
	return s.seqs
}

func (l *loader) forget() {
	for _, b := range slices.Compact(l.boots) {
		for i := range b.stretches {
			if s := &b.stretches[i]; s.filed {
				s.seqs = nil
			}
		}
	}
	l.boots, l.stamps = nil, 0
}
