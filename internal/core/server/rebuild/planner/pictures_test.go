package planner

import (
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// An albumLibrary has the records of some pages, and lacks one picture of each, which somebody has opened.
type albumLibrary struct {
	fakeLibrary
	pictures event.Spans
}

func (l *albumLibrary) Has(page event.Span, level run.Parts) event.Spans {
	switch {
	case level == LargeLevel:
		return event.Spans{page}.Minus(l.pictures)
	case l.pictures.Overlaps(page):
		return event.Spans{page}
	}
	return nil
}

func (l *albumLibrary) PicturesIn(set event.Spans) event.Spans { return set.Intersect(l.pictures) }

func (l *albumLibrary) PicturesWanted() (opened, inCare event.Spans) { return l.pictures, nil }

func (l *albumLibrary) LargeSymbols(of event.Spans) (event.Spans, int) { return of, share.K }

func (l *albumLibrary) Symbols(page event.Span, level run.Parts) (share.Layer, event.Spans, int) {
	return share.Rest, event.Spans{page}.Minus(l.Has(page, level)), share.K
}

func TestOpenedPicturesShareRequestsAndTakeTurnsWithOldRecords(t *testing.T) {
	const pages, withPictures, each = 40, 8, 6
	size := uint32(positions(1, 1)[0].Page().Len())
	all := positions(1, pages*size)
	lib := &albumLibrary{fakeLibrary: fakeLibrary{taken: map[taking]int{}, spared: all, times: map[uint32]int64{}}}
	for page := range uint32(pages) {
		if lib.times[page*size+1] = int64(page+1) * 24 * 60 * 60; page >= pages-withPictures {
			lib.pictures = lib.pictures.Union(positions(page*size+1, page*size+1))
		}
	}
	p := New(lib)
	p.Survey(all, crowdOf(80, func(int) *Holder {
		h := coded(1, pages*size, each)
		h.Shares = append(h.Shares, share.Holding{Layer: share.Large, Count: each, Spans: lib.pictures})
		return h
	}))
	requests := map[Stage]int{}
	for range 8 {
		first, ok := p.Next(true, lastSender{})
		if !ok {
			t.Fatal("nothing is asked for")
		}
		requests[first.Stage]++
		if batch := p.Batch(first, true, func(Piece) bool { return true }); first.Stage == Pictures && len(batch) != withPictures {
			t.Errorf("one request is for %d of the %d pictures", len(batch), withPictures)
		}
	}
	if requests[Pictures] != 4 || requests[Older] != 4 {
		t.Errorf("the requests, by their stages, are %v", requests)
	}
}
