package custody

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
)

const (
	// shiftCopies is how many of each shift's phones keep a page that is waiting for its shares.
	shiftCopies = event.SafeCopies + 1
	// plainPercent is how much of a phone's room is given to plain copies, at a site too small for shares.
	plainPercent = 60
	// inertia is how many copies thinner a page must be to displace one that the phone already keeps.
	inertia = 3
)

// planPlain gives the phone the thinnest of the pages that their shares do not keep, as far as they fit, and releases
// it from the others where that is safe.
func (p *planning) planPlain() {
	take := p.wish.Room / 100 * plainPercent
	hold := take
	if p.wish.Site.Codes() {
		// Copies that it already has give way only as its shares need their room.
		take = min(p.wish.Room/WindowPart, p.wish.usable()-p.heldBytes)
		hold = max(take, p.wish.usable()-p.heldBytes-p.wish.Room/batchPart)
	}
	var keep, release []event.Span
	var used int64
	for _, i := range p.thinnestFirst() {
		page := &p.pages[i]
		size := int64(page.Size)
		has := p.self.Duty.Covers(page.Span)
		mine := size * int64(p.self.Duty.Within(page.Span).Len()) / int64(page.Span.Len())
		releasable := p.thick(i) || p.copiesElsewhere(i) >= event.SafeCopies
		switch {
		case has && !p.thick(i) && used+size <= hold:
			used += size
		case !has && p.wantsCopy(i) && used+size <= take:
			keep = append(keep, page.Span)
			used += size
			p.Free -= size - mine
		case releasable:
			release = append(release, page.Span)
			p.Free += mine
		default:
			used += mine
		}
		// A page that is about to get its shares will soon be released, and is no reason to cut any others for good.
		if !releasable && (!p.coded(i) || p.held[i] != counts{}) {
			p.bound += mine
		}
	}
	p.Keep = event.SpansOf(keep...).Minus(p.self.Duty)
	p.Release = event.SpansOf(release...).Intersect(p.self.Duty)
}

// wantsCopy reports whether the phone should take on a page. One that is not coded goes to every phone, so that any
// of them can return it.
func (p *planning) wantsCopy(page int) bool {
	if !p.coded(page) {
		return !p.thick(page)
	}
	if p.sound(page) || p.wish.Lean || p.of(page).present >= shiftCopies {
		return false
	}
	// Just after a rebuild, old pages seem to lack the shares of every phone that has not come yet.
	return p.wish.Site.Unheard == 0 || p.self.Duty.Overlaps(p.pages[page].Span)
}

// thinnestFirst orders the pages that the phone keeps any of, or might take on. Among equals, the newest is first.
func (p *planning) thinnestFirst() (order []int) {
	ranks := make([]int, len(p.pages))
	for i := range p.pages {
		span := p.pages[i].Span
		if !p.self.Duty.Overlaps(span) && !p.wantsCopy(i) {
			continue
		}
		order = append(order, i)
		ranks[i] = p.of(i).promised
		if p.self.Duty.Covers(span) {
			ranks[i] = p.copiesElsewhere(i) - inertia
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(ranks[a]-ranks[b], b-a) })
	return order
}
