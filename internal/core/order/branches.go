package order

import "lifeboat/internal/model/event"

// A Branch is a boot that goes on from an earlier point of its phone than some event, and so was begun without that event:
// on a disk that was restored, damaged or cloned. So is each later boot of that disk.
type Branch struct {
	First event.ID // its first event that has a stamp
	At    event.Position
	// Continues is set if it follows writes that the event does not. Otherwise it is where the two disks part.
	Continues bool
}

// BranchesBeside gives those of an event that has no stamp yet, in no order.
func (x *Index) BranchesBeside(e *event.Event) (branches []Branch) {
	own, found := x.boots[e.ID.OfBoot()], x.found[e.ID.Phone]
	if own != nil && own.tip && !x.dirty[e.ID.Phone] && !found.forked && len(found.beginnings) == 0 {
		return nil
	}
	past, fromStart := x.pastOf(e)
	beside := besides{index: x, event: e.ID, past: past, fromStart: fromStart, known: map[*boot]bool{}}
	for _, b := range x.byPhone[e.ID.Phone] {
		if _, inPast := past[b.id.Boot]; inPast || len(b.stretches) == 0 {
			continue
		}
		if beside.has(b) {
			first := b.stretches[0]
			branches = append(branches, Branch{b.at(first.From), first.Span.First(), b.after.Counter > past[b.after.Boot]})
		}
	}
	return branches
}

// besides is the boots whose links lead back into an event's past without passing through the event.
type besides struct {
	index     *Index
	event     event.ID
	past      map[uint64]uint32
	fromStart bool
	known     map[*boot]bool
}

func (s besides) has(b *boot) bool {
	if beside, known := s.known[b]; known || b == nil {
		return beside
	}
	s.known[b] = false // in case the links make a ring
	switch last, inPast := s.past[b.after.Boot]; {
	case b.after.Counter == 0:
		s.known[b] = s.fromStart && b.beginsDisk() && !b.unlinked
	case inPast:
		s.known[b] = b.after.Boot != s.event.Boot || b.after.Counter <= last
	default:
		s.known[b] = s.has(s.index.boots[b.after.OfBoot()])
	}
	return s.known[b]
}

// pastOf gives, by boot, the last counter that an event is known to follow, and whether those reach back to a disk's first write.
func (x *Index) pastOf(e *event.Event) (past map[uint64]uint32, fromStart bool) {
	past = map[uint64]uint32{e.ID.Boot: e.ID.Counter - 1}
	link, fromStart := e.After, e.ID.Counter == 1
	if own := x.boots[e.ID.OfBoot()]; own != nil && link.Counter == 0 {
		link, fromStart = own.after, fromStart || own.beginsDisk() && !own.unlinked
	}
	for link.Counter != 0 {
		_, ring := past[link.Boot]
		b := x.boots[link.OfBoot()]
		if past[link.Boot] = link.Counter; b == nil || ring {
			return past, false
		}
		link, fromStart = b.after, b.beginsDisk() && !b.unlinked
	}
	return past, fromStart
}

// An End is a boot's last event that has a stamp.
type End struct {
	At      event.Position
	Follows bool // counters and links lead back from it to the event in question
}

// EndsBeyond gives the ends that an event with no stamp is not known to follow, among the boots of its phone.
func (x *Index) EndsBeyond(e *event.Event) (ends []End) {
	past, _ := x.pastOf(e)
	for _, b := range x.byPhone[e.ID.Phone] {
		if last, inPast := past[b.id.Boot]; len(b.stretches) == 0 || inPast && b.highest <= last {
			continue
		}
		itsPast, _ := x.pastOf(&event.Event{ID: b.at(b.highest)})
		ends = append(ends, End{b.first(b.highest), itsPast[e.ID.Boot] >= e.ID.Counter})
	}
	return ends
}
