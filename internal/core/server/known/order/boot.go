package order

import (
	"iter"
	"slices"
	"sort"

	"lifeboat/internal/model/event"
)

// A boot is the earliest stamps of what one phone wrote between two starts of its app.
type boot struct {
	id        event.ID  // with no counter
	after     event.ID  // the phone's last event before it
	unlinked  bool      // an import has lost its link, if it had one
	placed    bool      // an import has listed some of its events at other places than their positions
	tip       bool      // a next event stamped after latest would change no exception
	highest   uint32    // counter
	stretches []stretch // in order of counter
	latest    event.Position
	ends      Ends
	loader    *loader
}

func (b *boot) at(counter uint32) event.ID {
	return event.ID{Phone: b.id.Phone, Boot: b.id.Boot, Counter: counter}
}

// find gives the place of the stretch that has a counter, or where one would go.
func (b *boot) find(counter uint32) (int, bool) {
	i := sort.Search(len(b.stretches), func(i int) bool { return b.stretches[i].To >= counter })
	return i, i < len(b.stretches) && b.stretches[i].From <= counter
}

// first is a counter's earliest stamp, or the zero position.
func (b *boot) first(counter uint32) event.Position {
	i, found := b.find(counter)
	if !found {
		return event.Position{}
	}
	s := &b.stretches[i]
	switch {
	case counter == s.From:
		return s.Span.First()
	case counter == s.To:
		return s.Span.Last()
	case b.seqsOf(s) == nil:
		return event.Position{}
	}
	return event.Position{Term: s.Span.Term, Seq: s.seqs[counter-s.From]}
}

// firstAfter is the earliest stamp of the next counter that has any, or the zero position.
func (b *boot) firstAfter(counter uint32) event.Position {
	if counter >= b.highest {
		return event.Position{}
	}
	i, _ := b.find(counter + 1)
	return b.first(max(counter+1, b.stretches[i].From))
}

// setFirst gives a counter a stamp, in place of any that it has.
func (b *boot) setFirst(counter uint32, at event.Position) {
	one := Stretch{From: counter, To: counter, Span: at.Span()}
	i, found := b.find(counter)
	if found {
		b.replace(i, one)
		return
	}
	// A stretch that is not yet filed stays within one page, since pages are filed one by one.
	if i > 0 {
		if last := &b.stretches[i-1]; !last.filed && last.Precedes(one) && last.Span.Page() == at.Page() {
			last.Join(one)
			last.seqs = append(last.seqs, at.Seq)
			return
		}
	}
	b.stretches = slices.Insert(b.stretches, i, stretch{Stretch: one, seqs: []uint32{at.Seq}})
}

// replace splits a stretch around one counter, which gets another stamp.
func (b *boot) replace(i int, one Stretch) {
	old := &b.stretches[i]
	if b.seqsOf(old) == nil {
		return
	}
	var parts []stretch
	if old.From < one.From {
		parts = append(parts, old.part(old.From, one.From-1))
	}
	parts = append(parts, stretch{Stretch: one, seqs: []uint32{one.Span.From}})
	if one.To < old.To {
		parts = append(parts, old.part(one.To+1, old.To))
	}
	b.stretches = slices.Replace(b.stretches, i, i+1, parts...)
}

// stamps yields each counter in a range that has a stamp, in order.
func (b *boot) stamps(from, to uint32) iter.Seq2[uint32, event.Position] {
	return func(yield func(uint32, event.Position) bool) {
		for n, _ := b.find(from); n < len(b.stretches) && b.stretches[n].From <= to; n++ {
			s := &b.stretches[n]
			seqs := b.seqsOf(s)
			for i := max(from, s.From) - s.From; int(i) < len(seqs) && s.From+i <= to; i++ {
				if !yield(s.From+i, event.Position{Term: s.Span.Term, Seq: seqs[i]}) {
					return
				}
			}
		}
	}
}

// beginsDisk reports whether the boot's first event is known, and follows nothing.
func (b *boot) beginsDisk() bool { return b.after.Counter == 0 && b.first(1).Seq != 0 }
