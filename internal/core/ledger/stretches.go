package ledger

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// A Stretch reads about one page's share of the history, on any goroutine. The caller must not change the entries.
type Stretch = func() ([]*event.Entry, error)

// A stretchEnd is the last place of a stretch, and the page whose positions that stretch reaches, if any.
type stretchEnd struct {
	place event.Place
	page  *decodedPage
}

// Stretches cuts the history into pieces that can be read side by side. End to end, they have each event whose body
// is held, once, in order.
func (v *View) Stretches() ([]Stretch, error) {
	moved, err := v.moved()
	var stretches []Stretch
	var last event.Place
	for _, end := range v.stretchEnds() {
		after := last
		var here []event.Entry
		here, moved = v.listedBy(end.place, moved)
		stretches = append(stretches, func() ([]*event.Entry, error) { return v.stretch(after, end, here) })
		last = end.place
	}
	return stretches, err
}

// stretchEnds cuts at the end of each page. It also cuts among entries that an import has placed, where they are many,
// so that they are never all in memory.
func (v *View) stretchEnds() (ends []stretchEnd) {
	const many = 4096
	for _, s := range v.decodedPages {
		ends = append(ends, stretchEnd{event.PlaceAt(s.page.Last()), s})
	}
	placed := 0
	for _, p := range v.order.Placements {
		for piece := range (event.Spans{p.Span}).ByPage() {
			if placed += piece.Len(); placed >= many {
				place := v.order.Place(piece.Last())
				ends = append(ends, stretchEnd{place, v.decodedPageAt(place.Position.Page())})
				placed = 0
			}
		}
	}
	slices.SortStableFunc(ends, func(a, b stretchEnd) int { return a.place.Compare(b.place) })
	return ends
}

// listedBy splits entries that are in history order into those that go at or before a place, and the rest.
func (v *View) listedBy(place event.Place, entries []event.Entry) (by, rest []event.Entry) {
	n := 0
	for n < len(entries) && v.order.Place(entries[n].Position).Compare(place) <= 0 {
		n++
	}
	return entries[:n:n], entries[n:]
}

// stretch reads the history after one place, up to an end. It is given the entries that were moved there.
func (v *View) stretch(after event.Place, end stretchEnd, moved []event.Entry) (history []*event.Entry, err error) {
	arrivals, err := v.withPlaced(moved, after, end.place)
	var entries []event.Entry
	if err == nil && end.page != nil {
		entries, err = v.files.entries(end.page)
	}
	history = make([]*event.Entry, 0, len(entries)+len(arrivals))
	for i := range entries {
		e := &entries[i]
		place := event.PlaceAt(e.Position)
		if e.Body == nil || v.order.Seconds[e.Position] || v.order.Away(e.Position) || place.Compare(after) <= 0 || place.Compare(end.place) > 0 {
			continue
		}
		var before []event.Entry
		before, arrivals = v.listedBy(place, arrivals)
		if again := v.order.Again[e.Position]; again != nil {
			e = new(*e) // the decoded page's own is shared
			e.Again = again
		}
		history = append(append(history, event.Pointers(before)...), e)
	}
	history = append(history, event.Pointers(arrivals)...)
	if err == nil && len(v.order.Seconds) > 0 {
		err = v.noteResent(history)
	}
	if v.Sure && len(v.order.Unplaced) > 0 {
		history = slices.DeleteFunc(history, func(e *event.Entry) bool { return !v.order.Placed(e) })
	}
	return history, err
}

// withPlaced adds to some moved entries those that an import has listed between two places, and puts them all in order.
func (v *View) withPlaced(moved []event.Entry, after, through event.Place) ([]event.Entry, error) {
	placed := v.order.Placements.Between(after, through)
	if len(placed) == 0 {
		return moved, nil
	}
	var sources []*decodedPage
	for _, page := range placed.Pages() {
		sources = append(sources, v.decodedPageAt(page))
	}
	all := slices.Clone(moved)
	err := v.each(sources, func(e *event.Entry) {
		if _, movedOn := v.order.Moves[e.Position]; !movedOn && e.Body != nil && placed.Has(e.Position) {
			all = append(all, *e)
		}
	})
	return v.order.Arrange(all), err
}

// moved is the held entries that go before one that was stamped earlier, in history order.
func (v *View) moved() (moved []event.Entry, err error) {
	err = v.each(v.pagesOf(maps.Keys(v.order.Moves)), func(e *event.Entry) {
		if _, away := v.order.Moves[e.Position]; away && e.Body != nil {
			moved = append(moved, *e)
		}
	})
	return v.order.Arrange(moved), err
}
