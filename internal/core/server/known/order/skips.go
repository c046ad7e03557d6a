package order

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A Skip is consecutive events of one boot that have no stamp, though a later counter or a link shows that they were written.
type Skip struct {
	First event.ID
	Last  uint32 // counter
	// Previous and Next are the stamps of the phone's events on either side. Previous is zero if there is none.
	Previous, Next event.Position
	Linked         bool // Next is of another boot
}

// Skips is in order of id. Two overlap only if a phone has been on two disks. It is safe to keep.
func (x *Index) Skips() []Skip {
	if len(x.skipsStale) == 0 {
		return x.skips
	}
	skips := slices.DeleteFunc(slices.Clone(x.skips), func(s Skip) bool { return x.skipsStale[s.First.Phone] })
	for phone := range x.skipsStale {
		for _, b := range x.byPhone[phone] {
			skips = append(skips, x.skipsShownBy(b)...)
		}
	}
	slices.SortFunc(skips, func(a, b Skip) int { return cmp.Or(a.First.Compare(b.First), a.Next.Compare(b.Next)) })
	clear(x.skipsStale)
	x.skips = skips
	return skips
}

// SkipUpTo gives the skip that ends with an event which is known to have been written, unless that has a stamp.
func (x *Index) SkipUpTo(last event.ID, next event.Position) (_ Skip, skipped bool) {
	if last.Counter == 0 || x.Has(last) {
		return Skip{}, false
	}
	skip := Skip{First: last.OfBoot(), Last: last.Counter, Next: next}
	if previous, has := x.lastUpTo(last); has {
		skip.Previous, _ = x.First(previous)
		if previous.Boot == last.Boot {
			skip.First = previous
		}
	}
	skip.First.Counter++
	return skip, true
}

// skipsShownBy gives those among a boot's counters, and the one that its link leads to.
func (x *Index) skipsShownBy(b *boot) (skips []Skip) {
	add := func(last event.ID, next event.Position) {
		if last.Counter == event.EndOfBoot { // that boot wrote something, but the link does not say how much
			last.Counter = 1
		}
		if skip, skipped := x.SkipUpTo(last, next); skipped {
			skip.Linked = last.Boot != b.id.Boot
			skips = append(skips, skip)
		}
	}
	for i, s := range b.stretches {
		if i == 0 {
			add(b.after, s.Span.First())
		}
		add(b.at(max(s.From, 1)-1), s.Span.First())
	}
	return skips
}

// LastOfOtherBoots is the last stamp of the phone's other boots that ended before the event after a skip. It is zero if there is none.
func (x *Index) LastOfOtherBoots(skip Skip) (last event.Position) {
	for _, b := range x.byPhone[skip.First.Phone] {
		if b.id.Boot != skip.First.Boot && last.Before(b.latest) && b.latest.Before(skip.Next) {
			last = b.latest
		}
	}
	return last
}
