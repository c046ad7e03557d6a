package custody

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// This file decides who keeps the large bodies, such as photos, which pages leave out. They get only the room that is
// left once the planned mission's pages are allowed for. So when it runs out they stop becoming safe, and nothing else does.

const (
	// Room is set aside for the pages of a mission of this length, and always for those of the next week.
	plannedMission = 6 * 7 * 24 * time.Hour
	plannedAhead   = 7 * 24 * time.Hour
	// A rate is never worked out from less than this.
	leastElapsed = 24 * time.Hour
	// leastPart is the least of a phone's room that is for large bodies, and the least that is for pages, as one part in so many.
	leastPart = 10
)

// Planned is the bytes that pages will come to by the end of the planned mission, if they have come to so many in some time.
func Planned(bytes int64, elapsed time.Duration) int64 {
	elapsed = max(elapsed, leastElapsed)
	return int64(float64(bytes) * float64(max(plannedMission, elapsed+plannedAhead)) / float64(elapsed))
}

// LargeRoom is how much of a phone's room is for large bodies, given the planned bytes of pages.
func LargeRoom(room, planned int64, site Site) int64 {
	forPages := planned
	if site.Codes() {
		most := scaleOf(site, site.Phones).level(share.Half)[share.Essentials]
		forPages = planned*int64(most)/share.K + min(planned, room/WindowPart)
	}
	return max(room/leastPart, usable(room)-max(forPages, room/leastPart))
}

// A Taker is a phone that could be sent large bodies now.
type Taker struct {
	Has  event.Spans // those that it keeps, is being sent, or has just been released from
	Left int64       // of its room for them; negative if it is over
	Free int64       // how many more bytes of anything it has room for
	Slow bool

	CutOff event.Spans // the bodies that it was being sent when a connection ended
	Begun  int         // how many bytes it has of one
}

// A Large is one large body that is short of copies.
type Large struct {
	Span   event.Span
	Size   int64
	Copies int // kept, or on their way
	// Repair is set if it may have been called safe. It then comes before the phones' room for pages.
	Repair bool
}

// Takes reports whether the phone lacks a body, and has room for it.
func (t Taker) Takes(body Large) bool {
	return body.Size <= t.Free && (body.Repair || body.Size <= t.Left) && !t.Has.Covers(body.Span)
}

// Fits reports whether enough of some takers have room for all the copies that a body lacks.
func Fits(body Large, takers []Taker) bool {
	copies := body.Copies
	for i := 0; i < len(takers) && copies < event.SafeCopies; i++ {
		if takers[i].Takes(body) {
			copies++
		}
	}
	return copies >= event.SafeCopies
}

// Place picks the takers of a large body, by their places in the list, and takes its size from their room. Those with
// most room left go first, so that no phone's shares are squeezed more than another's. If they are too few it picks
// them all, since copies must add up over phones that are never awake together.
func Place(body Large, takers []Taker) (chosen []int) {
	for i, t := range takers {
		if t.Takes(body) {
			chosen = append(chosen, i)
		}
	}
	wanted := event.SafeCopies - body.Copies
	rank := func(t Taker) int {
		switch {
		case body.Size > t.Left:
			return 2
		case t.Slow:
			return 1
		}
		return 0
	}
	begun := func(t Taker) int {
		if t.CutOff.Covers(body.Span) {
			return t.Begun
		}
		return 0
	}
	slices.SortStableFunc(chosen, func(a, b int) int {
		return cmp.Or(rank(takers[a])-rank(takers[b]), begun(takers[b])-begun(takers[a]), cmp.Compare(takers[b].Left, takers[a].Left))
	})
	chosen = chosen[:min(wanted, len(chosen))]
	for _, i := range chosen {
		takers[i].Left -= body.Size
		takers[i].Free -= body.Size
	}
	return chosen
}
