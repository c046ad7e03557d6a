package rescue

import (
	"errors"
	"math"
	"sort"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// A fitting finds places for a former site's records among those that an earlier import brought. Each goes just after
// everything here that the former site had stamped before it.
type fitting struct {
	here   order.Placements // from former positions to places in this site
	latest []event.Place    // for each of those, the last place in it or in any before it
	start  event.Position   // before all of them; zero if nothing has been imported
	last   event.Position   // of the last entry in the history
	// stamped is every position that this site is known to have given.
	stamped event.Spans
}

// fittingFor reads the history for the entries that had positions in a former site's extent. Those that lack their
// bodies count too, since the import puts each back at its position.
func fittingFor(snapshot *server.Snapshot, extent event.Spans, start event.Position) (*fitting, error) {
	f := &fitting{start: start, stamped: snapshot.Extent()}
	terms := map[event.Term]bool{}
	for _, span := range extent {
		terms[span.Term] = true
	}
	note := func(e *event.Entry) {
		for _, former := range e.FormerPositions() {
			if !terms[former.Term] {
				continue
			}
			f.here = f.here.With(former, e.Listed())
			if at := e.Listed().Position; start.Seq == 0 && (f.start.Seq == 0 || at.Before(f.start)) {
				f.start = at
			}
		}
	}
	err := snapshot.History(func(e *event.Entry) error {
		f.last = e.Position
		note(e)
		return nil
	})
	err = errors.Join(err, snapshot.Holes(func(e *event.Entry) {
		if at := e.Listed().Position; f.last.Before(at) {
			f.last = at
		}
		note(e)
	}))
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
	n := sort.Search(len(f.here), func(i int) bool { return former.Before(f.here[i].Span.First()) })
	if n > 0 {
		before := f.latest[n-1]
		if f.here[n-1].Span.Covers(former.Span()) {
			before = f.here.Place(former)
		}
		if place = event.PlaceAt(before.Position); place == before {
			place.Position.Seq++
		}
	}
	if n == len(f.here) {
		// A server that died in an import may have stamped more of it than is known yet. The rest must follow that too.
		place.Position = f.firstStampedFrom(place.Position)
	}
	// Records that are fitted in at one position go in their former order, whichever import brings each.
	place.Ahead = math.MaxUint64 - (uint64(former.Term.Number())<<32 | uint64(former.Seq))
	return place
}

// firstStampedFrom gives the position itself if none is so late.
func (f *fitting) firstStampedFrom(at event.Position) event.Position {
	i := sort.Search(len(f.stamped), func(i int) bool { return !f.stamped[i].Last().Before(at) })
	if i < len(f.stamped) && at.Before(f.stamped[i].First()) {
		return f.stamped[i].First()
	}
	return at
}

func later(a, b event.Place) event.Place {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}
