package shareplan

import (
	"sort"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// How a phone's room is divided, each as one part in so many.
const (
	// WindowPart is for the newest pages, readable, or for plain copies of pages that are not thick. It is about a
	// sixth of the budget.
	WindowPart = 5
	// reservePart is never filled with shares, so that new writes can become safe.
	reservePart = 16
	// headroomPart is what a phone will not undertake to fill.
	headroomPart = 10
	// batchPart is the most shares that one sync sends, or has the phone write again. A disk has little more to
	// spare, and other phones' syncs are waiting.
	batchPart = 12
)

// A Wish is what a phone that is syncing has room for.
type Wish struct {
	Room    int64 // bytes for runs and shares
	Free    int64 // how many more it would undertake to keep
	KeepAll bool  // it keeps every page readable, and so takes no shares
	Lean    bool  // its link is slow, so it is spared the plain copies that others could keep
	Partial bool  // it has shares of other seals to be replaced, which comes before any growth
	// Exposed is pages that it should keep whole even if they are thick, since a raid could leave too few of their shares.
	Exposed event.Spans
	Site    Site
}

// A Site is the phones that there are to keep pages.
type Site struct {
	Phones int // on the roster, and not long gone
	// Unheard is how many of them have not reported to this server, and may yet come with their shares.
	Unheard int
	// Lapsed is how many of those have been silent for too long to count, and are awaited only while the roll call is new.
	// No share is cut short for their sake.
	Lapsed int
	// Replacing is how many may have taken the place of others that have left with no word, and still count. The site
	// cannot plan on the room of both.
	Replacing int
}

// Codes reports whether the site has enough phones for shares.
func (s Site) Codes() bool { return s.Phones >= leastSite }

// A Plan is what one phone is told in a sync.
type Plan struct {
	Keep, Release event.Spans // plain copies
	Trims         []share.Trim
	// DropOthers is the pages that are safe without the phone's shares of other seals.
	DropOthers event.Spans
	Gifts      []Gift
	Free       int64 // about what the phone will have free after all this
	Owed       int64 // how much of that must be left for the shares that it has still to be given
	More       bool  // there is more to do than fits one sync
}

// A Gift is the shares of one page that a phone is to be sent.
type Gift struct {
	Page   Page
	Counts counts // zero for a layer that is not sent
	Large  int    // if it is of a large body, the number of symbols, and Counts is unused
	Bytes  int64

	replaces int64 // bytes of shorter shares
}

// planning is one plan as it is made.
type planning struct {
	*Tally // with the phone in it
	Plan
	self Keeper
	wish Wish

	held      []counts // the phone's symbols of each page
	heldBytes int64
	bound     int64 // bytes of plain copies from which it cannot be released, now or soon

	coded     []bool // the pages that are kept as shares, or are on their way to that
	load      load   // of those
	level     counts // the symbols that the phone should have of each
	forShares int64  // its room for them
}

// Plan decides a sync for a phone that has been added to the tally. The caller must then tally the phone afresh,
// without what it was released from, before it plans for another.
func (t *Tally) Plan(self Keeper, wish Wish) Plan {
	p := planning{Tally: t, self: self, wish: wish, held: make([]counts, len(t.pages))}
	p.Free = wish.Free
	for _, h := range self.Shares {
		for from, to := range t.pages.covered(h.Spans) {
			for i := from; i < to && h.Valid(); i++ {
				p.held[i][h.Layer] = h.Count
				p.heldBytes += t.pages[i].shareBytes(h.Layer, h.Count)
			}
		}
	}
	awaited := wish.Site.Unheard - wish.Site.Lapsed
	scale := scaleOf(wish.Site, t.keepers-t.rooms[0]+awaited-wish.Site.Replacing) // those with no room take no shares
	p.chooseCoded()
	p.weighBound()
	if !wish.KeepAll {
		p.level, p.forShares = scale.target(p.load, wish.Room, p.bound)
	}
	p.planPlain()
	p.DropOthers = t.pages.Where(func(i int) bool { return t.thick(i) || p.copiesLeft(i) >= event.SafeCopies })
	if self.Proved && p.measured() {
		p.planSymbols()
	}
	// The phone's plain copies of coded pages will soon be released, so their room need not be set aside for shares too.
	leaving := self.Duty.Minus(p.Release).Union(p.Keep).Intersect(t.pages.Where(func(i int) bool { return p.coded[i] }))
	p.Owed = max(0, p.Owed-t.pages.Bytes(leaving))
	return p.Plan
}

// chooseCoded takes every page that has any shares, and then as many others as the site can afford, the oldest first.
// If a full site went on to new pages, each newcomer would get less of the old ones than the phone that it replaced.
//
// Only the room of phones that have been heard counts here. After a start, the unheard include all who ever left with
// no word, and the choice to code a page cannot be taken back.
func (p *planning) chooseCoded() {
	p.coded = make([]bool, len(p.pages))
	if !p.wish.Site.Codes() {
		return
	}
	var waiting []int
	for i := range p.pages {
		if p.of(i).claimed != (counts{}) {
			p.coded[i] = true
			p.load = p.load.with(&p.pages[i])
		} else if p.pages[i].Settled && p.pages[i].Size >= LeastCoded {
			waiting = append(waiting, i)
		}
	}
	loads := []load{p.load}
	for n, i := range waiting {
		loads = append(loads, loads[n].with(&p.pages[i]))
	}
	staying := p.keepers - p.wish.Site.Replacing
	scale := scaleOf(p.wish.Site, staying-p.rooms[0])
	n := sort.Search(len(waiting), func(n int) bool { return !scale.affords(loads[n+1], p.rooms, staying) })
	for _, i := range waiting[:n] {
		p.coded[i] = true
	}
	p.load = loads[n]
}

// measured reports whether the size of every page's essential part is known. Until then no share's size is.
func (p *planning) measured() bool {
	for i := range p.pages {
		if p.pages[i].EssentialBytes == 0 {
			return false
		}
	}
	return true
}

// copiesElsewhere is the confirmed plain copies of a page on other phones.
func (p *planning) copiesElsewhere(page int) int {
	span := p.pages[page].Span
	if p.self.Duty.Covers(span) && p.self.Whole.Covers(span) {
		return p.of(page).confirmed - 1
	}
	return p.of(page).confirmed
}

// copiesLeft is the confirmed plain copies of a page that there will be after this plan.
func (p *planning) copiesLeft(page int) int {
	if p.Release.Overlaps(p.pages[page].Span) {
		return p.copiesElsewhere(page)
	}
	return p.of(page).confirmed
}
