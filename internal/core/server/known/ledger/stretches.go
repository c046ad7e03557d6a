package ledger

import (
	"bytes"
	"maps"
	"slices"
	"sort"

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
	moved := v.order.Moved()
	slices.SortFunc(moved, v.order.Compare)
	var stretches []Stretch
	var last event.Place
	for _, end := range v.stretchEnds(moved) {
		after := last
		here := moved[:sort.Search(len(moved), func(i int) bool { return v.order.Place(moved[i]).Compare(end.place) > 0 })]
		moved = moved[len(here):]
		stretches = append(stretches, func() ([]*event.Entry, error) { return v.stretch(after, end, here) })
		last = end.place
	}
	return stretches, nil
}

// stretchEnds cuts at the end of each page. It also cuts among entries that have been moved, or that an import has placed,
// where they are many, so that they are never all in memory.
func (v *View) stretchEnds(moved []event.Position) (ends []stretchEnd) {
	const many, manyMoved = 4096, 32768 // the moved ones come from all of an outage's pages, which each stretch has to read
	for _, s := range v.decodedPages {
		ends = append(ends, stretchEnd{event.PlaceAt(s.page.Last()), s})
	}
	cutAt := func(at event.Position) {
		place := v.order.Place(at)
		ends = append(ends, stretchEnd{place, v.decodedPageAt(place.Position.Page())})
	}
	for i := manyMoved; i < len(moved); i += manyMoved {
		cutAt(moved[i])
	}
	placed := 0
	for _, p := range v.order.Placements {
		for piece := range (event.Spans{p.Span}).ByPage() {
			if placed += piece.Len(); placed >= many {
				cutAt(piece.Last())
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

// stretch reads the history after one place, up to an end. It is given the positions of the entries that were moved there.
func (v *View) stretch(after event.Place, end stretchEnd, moved []event.Position) (history []*event.Entry, err error) {
	arrivals, err := v.arrivals(moved, after, end.place)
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
	if len(v.wrappers) > 0 && !v.WithWrappers {
		history = slices.DeleteFunc(history, func(e *event.Entry) bool { return e.IsWrapper() })
	}
	if v.Sure && len(v.order.Unplaced) > 0 {
		history = slices.DeleteFunc(history, func(e *event.Entry) bool { return !v.order.Placed(e) })
	}
	return history, err
}

// arrivals reads some moved entries, and those that an import has listed between two places, and puts them all in order.
func (v *View) arrivals(moved []event.Position, after, through event.Place) (all []event.Entry, err error) {
	wanted := map[event.Position]bool{}
	for _, span := range v.order.Placements.Between(after, through) {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if _, movedOn := v.order.MovedTo(at); !movedOn {
				wanted[at] = true
			}
		}
	}
	for _, at := range moved {
		wanted[at] = true
	}
	err = v.each(v.pagesOf(maps.Keys(wanted)), func(e *event.Entry) {
		if e.Body != nil && wanted[e.Position] {
			all = append(all, *e)
			all[len(all)-1].Body = bytes.Clone(e.Body) // it lies in a larger buffer, which would stay in memory with it
		}
	})
	return v.order.Arrange(all), err
}
