package event

import (
	"cmp"
	"slices"
)

// An event that was stamped after a later one of its phone had a place ahead of its position. When either has been
// imported over a lost page, the site's order no longer has that place, nor the link between the phone's starts.

// A Listing is a stamped event as a chain or an export lists it.
type Listing struct {
	ID       ID
	Time     int64
	Seen     Seen
	Position Position
	First    Position // as Entry.FirstPlace
	Place    Place
	Restored bool // RestorePlaces has changed its Place
}

func (l *Listing) returned() bool { return l.First != l.Position }

// RestorePlaces moves each event that was stamped late back ahead of those that it had preceded. Within one start of a
// phone the counters say so. Otherwise the clock and the order of the import must agree, since either can mislead: a
// clock may have been set back, and two files may have been imported in any order.
func RestorePlaces(listed []*Listing) {
	var next *Listing
	for _, l := range slices.Backward(listed) {
		if next != nil {
			l.precede(next)
		}
		if !l.returned() {
			next = l
		}
	}
	byPhones := slices.DeleteFunc(slices.Clone(listed), func(l *Listing) bool { return l.ID.Phone == 0 })
	returned := slices.DeleteFunc(slices.Clone(listed), func(l *Listing) bool { return !l.returned() })
	holdInOrder(byPhones, byBoot, sameBoot)
	holdInOrder(byPhones, byClock, writtenBefore)
	holdInOrder(returned, byPosition, func(l, next *Listing) bool { return !sameBoot(l, next) && importedBefore(l, next) })
	holdInOrder(byPhones, byBoot, sameBoot)
}

// holdInOrder sorts some events, and has each precede the next where that is known to be right.
func holdInOrder(all []*Listing, order func(a, b *Listing) int, known func(l, next *Listing) bool) {
	slices.SortStableFunc(all, order)
	for i := len(all) - 1; i > 0; i-- {
		if l, next := all[i-1], all[i]; (l.returned() || next.returned() || next.Restored) && known(l, next) {
			l.precede(next)
		}
	}
}

func (l *Listing) precede(next *Listing) {
	if next.Place.Compare(l.Place) < 0 {
		l.Place = next.Place.JustBefore()
		l.Restored = true
	}
}

func byBoot(a, b *Listing) int {
	return cmp.Or(cmp.Compare(a.ID.Phone, b.ID.Phone), cmp.Compare(a.ID.Boot, b.ID.Boot), cmp.Compare(a.ID.Counter, b.ID.Counter))
}

func byClock(a, b *Listing) int {
	return cmp.Or(cmp.Compare(a.ID.Phone, b.ID.Phone), cmp.Compare(a.Time, b.Time))
}

func byPosition(a, b *Listing) int { return a.Position.Compare(b.Position) }

func sameBoot(l, next *Listing) bool { return l.ID.OfBoot() == next.ID.OfBoot() }

// writtenBefore reports whether one phone is known to have written two events in this order.
func writtenBefore(l, next *Listing) bool {
	if sameBoot(l, next) {
		return l.ID.Counter < next.ID.Counter
	}
	return l.ID.Phone == next.ID.Phone && importedBefore(l, next)
}

// importedBefore reports whether a phone's event was imported before another, and nothing says that it was the later.
func importedBefore(l, next *Listing) bool {
	together := l.returned() && next.returned() && l.Position.Term == next.Position.Term
	return together && l.ID.Phone != 0 && l.Position.Before(next.Position) && l.Time <= next.Time && !l.Seen.has(next.First)
}
