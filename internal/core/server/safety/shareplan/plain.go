package shareplan

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

const (
	// shiftCopies is how many of each shift's phones keep a page that is waiting for its shares.
	shiftCopies = event.SafeCopies + 1
	// plainPercent is how much of a phone's room is given to plain copies, where it has no shares.
	plainPercent = 60
	// inertia is how many copies thinner a page must be to displace one that the phone already keeps.
	inertia = 3
)

// planPlain gives the phone the thinnest of the pages that their shares do not keep, as far as they fit, and releases
// it from the others where that is safe.
func (p *planning) planPlain() {
	room := p.wish.Room
	take := room / 100 * plainPercent // the bytes up to which it takes on new copies
	hold := take                      // and up to which it keeps those that it has
	if shares := max(p.heldBytes, p.load.bytes(p.level)); shares > 0 {
		take = min(room/WindowPart, usable(room)-shares)
		// Copies that it already has give way only as its shares come.
		hold = max(take, usable(room)-p.heldBytes-room/batchPart)
	}
	var keep, release []event.Span
	var used int64
	for _, i := range p.thinnestFirst() {
		page := &p.pages[i]
		size := int64(page.Size)
		has := p.self.Duty.Covers(page.Span)
		mine := p.dutyBytes(i)
		switch {
		case has && (!p.thick(i) || p.exposed(i)) && used+size <= hold:
			used += size
		case !has && p.wantsCopy(i) && used+size <= take:
			keep = append(keep, page.Span)
			used += size
			p.Free -= size - mine
		case p.releasable(i):
			release = append(release, page.Span)
			p.Free += mine
		default:
			used += mine
		}
	}
	p.Keep = event.SpansOf(keep...).Minus(p.self.Duty)
	p.Release = event.SpansOf(release...).Intersect(p.self.Duty)
}

func (p *planning) exposed(page int) bool { return p.wish.Exposed.Covers(p.pages[page].Span) }

// releasable reports whether a page is safe without this phone's plain copy. It is the package's first invariant.
func (p *planning) releasable(page int) bool {
	return p.thick(page) || p.copiesElsewhere(page) >= event.SafeCopies
}

// dutyBytes is about what the phone's part of a page takes.
func (p *planning) dutyBytes(page int) int64 {
	it := &p.pages[page]
	return int64(it.Size) * int64(p.self.Duty.Within(it.Span).Len()) / int64(it.Span.Len())
}

// weighBound adds up the plain copies that the phone cannot be released from, which leave it less room for shares.
// It leaves out a page that is about to get its shares. That will soon be released, and is no reason to cut other
// pages' shares for good.
func (p *planning) weighBound() {
	for i := range p.pages {
		if !p.releasable(i) && (!p.coded[i] || p.held[i] != counts{}) {
			p.bound += p.dutyBytes(i)
		}
	}
}

// wantsCopy reports whether the phone should take on a page. One that is not coded goes to every phone, so that any
// of them can return it. So does one that cannot become thick, because too few of the site's phones take shares.
func (p *planning) wantsCopy(page int) bool {
	if p.exposed(page) && !p.wish.Lean {
		return true
	}
	if takers := p.wish.Site.Phones - p.rooms[0]; !p.coded[page] || takers < leastSite {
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
