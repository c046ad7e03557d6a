package rescue

import (
	"math"
	"sort"

	"lifeboat/internal/core/order"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// A fitting finds places for a former site's records among those that an earlier import brought. Each goes just after
// everything here that the former site had stamped before it.
type fitting struct {
	here   order.Placements // from former positions to places in this site
	latest []event.Place    // for each of those, the last place in it or in any before it
	start  event.Position   // before all of them; zero if nothing has been imported
	last   event.Position   // of the last entry in the history
}

// fittingFor reads the history for the entries that had positions in a former site's extent.
func fittingFor(snapshot *server.Snapshot, extent event.Spans, start event.Position) (*fitting, error) {
	f := &fitting{start: start}
	terms := map[event.Term]bool{}
	for _, span := range extent {
		terms[span.Term] = true
	}
	err := snapshot.History(func(e *event.Entry) error {
		f.last = e.Position
		for _, former := range e.FormerPositions() {
			if !terms[former.Term] {
				continue
			}
			f.here = f.here.With(former, e.Listed())
			if f.start.Seq == 0 {
				f.start = e.Listed().Position
			}
		}
		return nil
	})
	var latest event.Place
	for _, p := range f.here {
		latest = later(latest, f.here.Place(p.Span.Last()))
		f.latest = append(f.latest, latest)
	}
	return f, err
}

// placeOf returns the place for the record that the former site listed at a position.
func (f *fitting) placeOf(former event.Position) event.Place {
	place := event.PlaceAt(f.start)
	if n := sort.Search(len(f.here), func(i int) bool { return former.Before(f.here[i].Span.First()) }); n > 0 {
		before := f.latest[n-1]
		if f.here[n-1].Span.Covers(former.Span()) {
			before = f.here.Place(former)
		}
		if place = event.PlaceAt(before.Position); place == before {
			place.Position.Seq++
		}
	}
	// Records that are fitted in at one position go in their former order, whichever import brings each.
	place.Ahead = math.MaxUint64 - (uint64(former.Term.Number())<<32 | uint64(former.Seq))
	return place
}

func later(a, b event.Place) event.Place {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}
