// Package custody decides which pages each phone must keep, and when it may let one go.
package custody

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"lifeboat/internal/event"
	"lifeboat/internal/stock"
)

const (
	// Target is how many phones keep each page, budgets allowing. With it, losing a random half of the phones
	// loses a given page about one time in four thousand million.
	Target = 32
	// wardCap is the most of those copies that one ward is given, at a site with several.
	wardCap      = 12
	severalWards = 3
	// share is the percentage of a phone's room that custody may take.
	share = 60
	// inertia is how many copies thinner a page must be to displace one that the phone already keeps.
	inertia = 3
)

// A Keeper is one enrolled phone, as it last reported in this term.
type Keeper struct {
	Ward  string
	Duty  event.Spans // what it has been told to keep
	Whole event.Spans // what it holds
}

// count is the copies of one page on other phones.
type count struct {
	promised  int
	confirmed int
	inWard    int
}

// Plan gives a phone the thinnest pages that fit its share of room, and releases it from others that enough
// phones have confirmed. The pages are in order and do not nest.
func Plan(pages []stock.Item, self Keeper, room int64, others iter.Seq[Keeper]) (keep, release event.Spans) {
	counts, several := tally(pages, self.Ward, others)
	copies := func(i int) int {
		if several && counts[i].inWard >= wardCap && counts[i].confirmed >= wardCap {
			return Target
		}
		if self.Duty.Covers(pages[i].Span) {
			return counts[i].confirmed
		}
		return counts[i].promised
	}
	ranks, order := make([]int, len(pages)), make([]int, len(pages))
	for i, page := range pages {
		if ranks[i], order[i] = copies(i), i; self.Duty.Covers(page.Span) {
			ranks[i] -= inertia
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(ranks[a]-ranks[b], b-a) })
	var kept, released []event.Span
	room = room / 100 * share
	for _, i := range order {
		switch page := pages[i]; {
		case copies(i) < Target && int64(page.Size) <= room:
			kept, room = append(kept, page.Span), room-int64(page.Size)
		case !self.Duty.Overlaps(page.Span):
		case counts[i].confirmed >= event.SafeCopies:
			released = append(released, page.Span)
		case self.Duty.Covers(page.Span):
			room -= int64(page.Size)
		}
	}
	keep = event.SpansOf(kept...)
	return keep.Minus(self.Duty), event.SpansOf(released...).Minus(keep).Intersect(self.Duty)
}

func tally(pages []stock.Item, ward string, others iter.Seq[Keeper]) (counts []count, several bool) {
	counts = make([]count, len(pages))
	seen := map[string]bool{ward: true}
	for k := range others {
		if len(seen) < severalWards {
			seen[k.Ward] = true
		}
		Each(pages, k.Duty, func(i int) {
			if counts[i].promised++; k.Ward == ward {
				counts[i].inWard++
			}
			if k.Whole.Covers(pages[i].Span) {
				counts[i].confirmed++
			}
		})
	}
	return counts, len(seen) >= severalWards
}

// Each visits the place of each page that a set covers.
func Each(pages []stock.Item, set event.Spans, visit func(i int)) {
	for _, s := range set {
		i := sort.Search(len(pages), func(i int) bool { return !pages[i].Span.First().Before(s.First()) })
		for ; i < len(pages) && s.Covers(pages[i].Span); i++ {
			visit(i)
		}
	}
}
