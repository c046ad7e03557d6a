package shareplan

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// This file decides who keeps the large bodies, such as photos, which pages leave out. What makes them safe gets only the
// room that is left once the planned mission's pages are allowed for. So when that runs out they stop becoming safe, and
// nothing else does. Longer shares of them borrow the room that pages have yet to fill, and give it back as those grow.

const (
	// Room is set aside for a whole mission's pages to be thick, and for those of its first weeks to have the longest shares.
	plannedMission = 456 * 24 * time.Hour
	firstWeeks     = 6 * 7 * 24 * time.Hour
	// It is always set aside for the next week's.
	plannedAhead = 7 * 24 * time.Hour
	// A rate is never worked out from less than this.
	leastElapsed = 24 * time.Hour
	// leastPart is the least of a phone's room that is for large bodies, and the least that is for pages, as one part in so many.
	leastPart = 10
)

// Growth is how many bytes a site's pages have come to, and in what time.
type Growth struct {
	Bytes   int64
	Elapsed time.Duration
}

// by is what they will have come to at that rate, so long after the first.
func (g Growth) by(age time.Duration) int64 {
	return int64(float64(g.Bytes) * float64(age) / float64(max(g.Elapsed, leastElapsed)))
}

// LargeRoom is how much of a phone's room is for what makes large bodies safe.
func LargeRoom(room int64, pages Growth, site Site) int64 {
	forPages := pages.by(max(firstWeeks, pages.Elapsed+plannedAhead))
	if site.Codes() {
		thick := pages.by(max(plannedMission, pages.Elapsed+plannedAhead)) * int64(largeLevel(site, site.Phones-site.Unheard)) / share.K
		early := pages.by(firstWeeks)
		forPages = max(thick, longestShares(early, site)) + min(early, room/WindowPart)
	}
	return max(room/leastPart, usable(room)-max(forPages, room/leastPart))
}

// LargeLoan is how much of a phone's room large bodies may fill for now, with shares that are longer than safety needs.
func LargeLoan(room int64, pages Growth, site Site) int64 {
	tomorrow := pages.Bytes + pages.by(leastElapsed)
	return max(assuredLoan(room, pages, site), usable(room)-longestShares(tomorrow, site)-room/WindowPart)
}

// assuredLoan is as much of that as pages leave alone, however long their own shares could be. They first have what lets any
// fifth of the phones return them, with twice that of their essentials, which are about a fifth of their bytes.
func assuredLoan(room int64, pages Growth, site Site) int64 {
	nextWeek := pages.Bytes + pages.by(plannedAhead)
	wide := nextWeek * int64(widestLevel(site, site.Phones-site.Unheard)) / share.K * 6 / 5
	return max(0, min(LargeRoom(room, pages, site), usable(room)-wide-min(nextWeek, room/WindowPart)))
}

// Claim is how much of a phone's room pages must leave for shares of large bodies, be those there yet or not. Without it
// the longest shares of both would be planned into the same room, and a newcomer would have none left for the second.
func (a *Album) Claim(room int64, pages Growth, site Site) (bytes int64) {
	level := widestLevel(site, site.Phones-site.Unheard)
	for i := range a.bodies {
		if a.IsCoded(i) {
			bytes += a.ShareBytes(i, level)
		}
	}
	bytes = min(bytes, assuredLoan(room, pages, site))
	return bytes + bytes/5 // their part of the headroom and the reserve
}

// longestShares is the most that one phone's shares of so many bytes of pages take.
func longestShares(bytes int64, site Site) int64 {
	return bytes * int64(scaleOf(site, site.Phones).level(share.Half)[share.Essentials]) / share.K
}

// A Taker is a phone that could be sent large bodies now.
type Taker struct {
	Has  event.Spans // those that it keeps, is being sent, or has just been released from
	Left int64       // of its room for them; negative if it is over
	Free int64       // how many more bytes of anything it has room for
	Slow bool
	Ward string // empty if it may be in any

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
	if wanted == event.SafeCopies {
		mixWards(chosen, takers, func(t Taker) bool { return rank(t) == 0 })
	}
	chosen = chosen[:min(wanted, len(chosen))]
	for _, i := range chosen {
		takers[i].Left -= body.Size
		takers[i].Free -= body.Size
	}
	return chosen
}

// mixWards sees that the first takers of a list, which get a body's copies, are not all of one ward, if another ward has one that suits.
func mixWards(order []int, takers []Taker, suits func(Taker) bool) {
	other := slices.IndexFunc(order, func(i int) bool {
		first, t := takers[order[0]].Ward, takers[i]
		return t.Ward != "" && t.Ward != first && suits(t)
	})
	if last := event.SafeCopies - 1; other > last {
		order[last], order[other] = order[other], order[last]
	}
}
