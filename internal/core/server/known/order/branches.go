package order

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A phone that is restored from a backup goes on without the writes that it has lost, and holders may bring those later.
// No link leads from the new boot to them. But one device runs one boot at a time, so where a phone's boots branch, one that
// had ended by the phone's clock goes before the next that began. A clone's boots run side by side, and keep their positions.

const (
	// clocksDiffer is how far apart two sound phones may have the site's time, in milliseconds.
	clocksDiffer = 2000
	// leastWait is the least, in milliseconds, that a write waits for its stamp if its server dies before answering.
	leastWait = 3000
)

// Ends is the first and the last of some of one boot's entries.
type Ends struct{ First, Last End }

// An End is as much of an entry as it takes to order the branches of its phone.
type End struct {
	Counter       uint32 // zero if there is none
	At, Seen      event.Position
	Time, Stamped int64
	// Waited is set if the write waited for a server, as a lost one has, and its clock is not known to be behind.
	Waited bool
}

// EndsOf is those of one entry.
func EndsOf(e *event.Entry) Ends {
	slow := !e.Fields.WrittenWhile(event.ClockUnchecked) && (e.Stamped == 0 || e.Stamped*1000-e.Time >= leastWait)
	end := End{Counter: e.ID.Counter, At: e.Position, Seen: e.Seen.Last(), Time: e.Time, Stamped: e.Stamped}
	end.Waited = (slow || e.Fields.WrittenWhile(event.NoServer)) && !e.Fields.WrittenWhile(event.ClockSetBack)
	return Ends{end, end}
}

// Join gives the ends of both lots. Of an event's two stamps it takes the earlier.
func (ends Ends) Join(other Ends) Ends {
	if ends.First.Counter == 0 {
		return other
	}
	if cmp.Or(cmp.Compare(other.First.Counter, ends.First.Counter), other.First.At.Compare(ends.First.At)) < 0 {
		ends.First = other.First
	}
	if cmp.Or(cmp.Compare(ends.Last.Counter, other.Last.Counter), other.Last.At.Compare(ends.Last.At)) < 0 {
		ends.Last = other.Last
	}
	return ends
}

// AddEnds follows the stamps of the same entries.
func (x *Index) AddEnds(id event.ID, ends Ends) {
	if id.Phone == 0 {
		return
	}
	b := x.boot(id)
	before := b.ends
	b.ends = before.Join(ends)
	if b.ends != before && (b.ends.First != before.First || b.ends.Last.Waited || before.Last.Waited) && x.found[id.Phone].branched() {
		x.dirty[id.Phone] = true
	}
}

func (x exceptions) branched() bool { return x.forked || len(x.beginnings) > 0 }

// orderBranches works out again the causes that one phone's clock gives.
func (x *Index) orderBranches(phone event.PhoneID) {
	var causes []Cause
	if x.found[phone].branched() {
		boots := x.inOrderOfStart(phone)
		for _, b := range boots {
			if next := x.nextByClock(b, boots); next != nil {
				causes = append(causes, Cause{next.at(next.ends.First.Counter), b.at(event.EndOfBoot)})
			}
		}
	}
	for _, c := range x.byClock[phone] {
		if !slices.Contains(causes, c) {
			x.removeCause(c)
		}
	}
	for _, c := range causes {
		x.addEdge(c)
	}
	if x.byClock[phone] = causes; causes == nil {
		delete(x.byClock, phone)
	}
}

func (x *Index) inOrderOfStart(phone event.PhoneID) []*boot {
	boots := slices.DeleteFunc(slices.Clone(x.byPhone[phone]), func(b *boot) bool { return b.ends.First.Counter == 0 })
	slices.SortFunc(boots, func(a, b *boot) int {
		return cmp.Or(cmp.Compare(a.ends.First.Time, b.ends.First.Time), a.id.Compare(b.id))
	})
	return boots
}

// nextByClock gives the first of some boots to begin after one had ended, if only the clock can say so.
func (x *Index) nextByClock(b *boot, inOrderOfStart []*boot) *boot {
	last := b.ends.Last
	if !last.Waited || last.Time < b.ends.First.Time {
		return nil
	}
	from, _ := slices.BinarySearchFunc(inOrderOfStart, last.Time+1, func(b *boot, time int64) int { return cmp.Compare(b.ends.First.Time, time) })
	for _, next := range inOrderOfStart[from:] {
		if next.after == b.at(last.Counter) {
			return nil
		}
		first := next.ends.First
		stampsWentBack := first.At.Before(last.At) && last.Stamped != 0 && first.Stamped > last.Stamped
		switch {
		case next.id == b.id, !last.Seen.Before(first.At), stampsWentBack, !x.areBranches(b, next), x.wentBackSinceParting(b, next):
		case first.Time-last.Time <= clocksDiffer && x.sawOtherBranch(b, next):
		default:
			return next
		}
	}
	return nil
}

// past gives, by boot, the last counter that a boot is known to follow, and the boot at which those links begin.
func (x *Index) past(b *boot) (past map[uint64]uint32, root *boot) {
	past = map[uint64]uint32{}
	for {
		parent := x.boots[b.after.OfBoot()]
		if _, ring := past[b.after.Boot]; b.after.Counter == 0 || parent == nil || ring {
			return past, b
		}
		past[b.after.Boot], b = b.after.Counter, parent
	}
}

// areBranches reports whether links show that another boot is no ancestor of one, and does not follow all of it. Where a
// link is missing they show nothing, and no clock is asked.
func (x *Index) areBranches(b, other *boot) bool {
	past, root := x.past(b)
	otherPast, otherRoot := x.past(other)
	begins := func(b *boot) bool { return b.after.Counter == 0 && b.ends.First.Counter == 1 && !b.unlinked }
	related := root.id == otherRoot.id || begins(root) && begins(otherRoot)
	return related && past[other.id.Boot] == 0 && otherPast[b.id.Boot] < b.ends.Last.Counter
}

// wentBackSinceParting reports whether a boot ended before one that it follows had begun, since its branch left another's.
// Its clock is then behind.
func (x *Index) wentBackSinceParting(b, other *boot) bool {
	past, _ := x.past(b)
	otherPast, _ := x.past(other)
	ancestor := b
	for range past {
		if ancestor = x.boots[ancestor.after.OfBoot()]; ancestor.ends.First.Time > b.ends.Last.Time {
			return true
		} else if otherPast[ancestor.id.Boot] != 0 {
			break
		}
	}
	return false
}

// sawOtherBranch reports whether a boot had seen an ancestor of another that is not its own. The two may then be on clones
// that are both in use, each with its own clock.
func (x *Index) sawOtherBranch(b, other *boot) bool {
	past, _ := x.past(b)
	otherPast, _ := x.past(other)
	for number := range otherPast {
		ancestor := x.boots[event.ID{Phone: b.id.Phone, Boot: number}]
		if past[number] == 0 && number != b.id.Boot && !b.ends.Last.Seen.Before(ancestor.ends.First.At) {
			return true
		}
	}
	return false
}

// overtakenByBranch is Overtaken, for a later event that no link leads to.
func (x *Index) overtakenByBranch(e *event.Entry) (by event.Place, overtaken bool) {
	b, known := boot{id: e.ID.OfBoot()}, x.boots[e.ID.OfBoot()]
	if known != nil {
		b = *known
	}
	if b.tip && !x.dirty[e.ID.Phone] && !x.found[e.ID.Phone].branched() {
		return by, false
	}
	if b.ends, b.after = b.ends.Join(EndsOf(e)), cmp.Or(e.After, b.after); !b.ends.Last.Waited {
		return by, false
	}
	if next := x.nextByClock(&b, x.inOrderOfStart(e.ID.Phone)); next != nil {
		return x.placements.Place(next.ends.First.At), true
	}
	return by, false
}
