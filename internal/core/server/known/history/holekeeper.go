package history

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

const (
	// Most holes are filled within seconds, by a phone that is still handing over. Only one that outlasts a look is recorded.
	lookEvery = 10 * time.Second
	// A reader of the roster looks up each id of its holes, and a faulty phone can skip billions.
	mostRecordedIDs = 1 << 14
	mostBounds      = 256 // in one record
)

// A HoleKeeper makes the roster's records of holes and of bounds, for one run of a server. The zero value is ready to use.
type HoleKeeper struct {
	bounds map[event.PhoneID]roster.Bound // the earliest of each phone that is known to be of use
	seen   stretch.Ranges                 // the holes at the last look
	dueAt  time.Duration
}

// NoteBound takes a phone's first report in a term.
func (k *HoleKeeper) NoteBound(h *History, bound roster.Bound) {
	if k.bounds == nil {
		k.bounds = map[event.PhoneID]roster.Bound{}
	}
	if known, has := k.bounds[bound.Last.Phone]; !has || known.Term <= lastTermOf(h.unindexed()) {
		k.bounds[bound.Last.Phone] = bound
	}
}

func lastTermOf(set event.Spans) event.Term {
	if len(set) == 0 {
		return 0
	}
	return set[len(set)-1].Term
}

// Changes is the records that the roster lacks. It is for a server that has nothing more to fetch. Unless they are needed at
// once, it looks only now and then.
func (k *HoleKeeper) Changes(h *History, now time.Duration, atOnce bool) (changes []roster.Change) {
	if !atOnce && now < k.dueAt {
		return nil
	}
	k.dueAt = now + lookEvery
	for some := range slices.Chunk(k.newBounds(h), mostBounds) {
		changes = append(changes, roster.Change{Bounds: &roster.Bounds{Phones: some}})
	}
	if holes := k.newHoles(h, atOnce); len(holes.Found)+len(holes.Filled) > 0 {
		changes = append(changes, roster.Change{Holes: &holes})
	}
	return changes
}

// newBounds is those of the phones that have none beyond the last absent page. A site that lacks no page needs none.
func (k *HoleKeeper) newBounds(h *History) (bounds []roster.Bound) {
	absent := lastTermOf(h.unindexed())
	if absent == 0 {
		return nil
	}
	beyond := func(b roster.Bound) bool { return b.Term > absent }
	for _, phone := range slices.Sorted(maps.Keys(k.bounds)) {
		author, _ := h.Roster.Member(phone)
		if bound := k.bounds[phone]; beyond(bound) && author.Record.Term <= absent && !slices.ContainsFunc(h.Roster.BoundsOf(phone), beyond) {
			bounds = append(bounds, bound)
		}
	}
	return bounds
}

func (k *HoleKeeper) newHoles(h *History, atOnce bool) (holes roster.Holes) {
	recorded := h.recordedHoles()
	holes.Filled = recorded.Minus(h.stillAbsent(recorded))
	unsent := h.Unsent()
	all := unsent.Awaited.Union(unsent.Lost).Union(unsent.WrittenOff)
	ripe := all.Intersect(k.seen)
	if k.seen = all; atOnce {
		ripe = all
	}
	room := mostRecordedIDs - recorded.Len()
	add := func(ids stretch.Ranges, before int64) {
		if ripe = ripe.Minus(ids); len(ids) > 0 && ids.Len() <= room {
			holes.Found = append(holes.Found, roster.Hole{IDs: ids, Before: before})
			room -= ids.Len()
		}
	}
	var skippedBefore stretch.Ranges // a write that was only named may since have been skipped too
	for _, hole := range h.Roster.Holes() {
		if hole.Before != 0 {
			skippedBefore = skippedBefore.Union(hole.IDs)
		}
	}
	for _, skipped := range h.Skipped() {
		add(skipped.IDs.Intersect(ripe).Minus(skippedBefore), max(skipped.Before, 1))
	}
	add(ripe.Minus(recorded), 0)
	return holes
}
