package ledger

import (
	"maps"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// This file keeps pictures apart in the ledger's accounts. A picture whose body has not come is a hole like any other, so
// nothing takes it for held or safe. But it is no gap in the records: its entry is all there, and hashes alike without it.

// An album is the pictures of every page that has any.
type album struct {
	pages map[event.Span]pagePictures
	sum   *Pictures // nil until it is next wanted
}

type pagePictures struct{ held, lacked, detached event.Spans }

// Pictures is the positions of the known entries that are pictures.
type Pictures struct {
	Held, Lacked event.Spans
	Bare         event.Spans // those of the lacked whose bodies are blobs
}

func (a *album) note(s *decodedPage) {
	if _, had := a.pages[s.page]; !had && len(s.pictures) == 0 {
		return
	}
	if a.pages == nil {
		a.pages = map[event.Span]pagePictures{}
	}
	a.pages[s.page] = pagePictures{held: s.pictures.Intersect(s.held), lacked: s.pictures.Minus(s.held), detached: s.detached}
	a.sum = nil
}

// Pictures gives sets that the caller must not change.
func (l *Ledger) Pictures() Pictures {
	a := &l.album
	if a.sum == nil {
		a.sum = &Pictures{}
		for _, page := range slices.SortedFunc(maps.Keys(a.pages), event.CompareSpans) {
			for _, span := range a.pages[page].held {
				a.sum.Held = a.sum.Held.Extend(span)
			}
			for _, span := range a.pages[page].lacked {
				a.sum.Lacked = a.sum.Lacked.Extend(span)
			}
			for _, span := range a.pages[page].lacked.Intersect(a.pages[page].detached) {
				a.sum.Bare = a.sum.Bare.Extend(span)
			}
		}
	}
	return *a.sum
}

// LacksPicture reports whether a position is that of a picture whose body is not held.
func (l *Ledger) LacksPicture(at event.Position) bool { return l.album.pages[at.Page()].lacked.Has(at) }

// RecordedIn is the positions of one page that can be hashed and sealed: those that are held, and the bare pictures.
func (l *Ledger) RecordedIn(page event.Span) event.Spans { return l.decodedPages[page].recorded() }

func (s *decodedPage) recorded() event.Spans {
	switch {
	case s == nil:
		return nil
	case len(s.detached) == 0:
		return s.held
	}
	return s.held.Union(s.detached)
}

// Unrecorded is those of some positions that are neither held nor bare pictures.
func (l *Ledger) Unrecorded(set event.Spans) event.Spans {
	return outside(set, l.RecordedIn)
}

// Unrecorded is Ledger.Unrecorded, as of the view.
func (v *View) Unrecorded(set event.Spans) event.Spans {
	return outside(set, func(page event.Span) event.Spans { return v.decodedPageAt(page).recorded() })
}

// WithoutBlobs is those of some positions that are not of pictures whose bodies are blobs, held or not.
func (l *Ledger) WithoutBlobs(set event.Spans) event.Spans {
	if len(l.album.pages) == 0 {
		return set
	}
	return outside(set, func(page event.Span) event.Spans { return l.album.pages[page].detached })
}

// outside is those of some positions that are not in what their pages have.
func outside(set event.Spans, has func(page event.Span) event.Spans) (lacked event.Spans) {
	var page event.Span
	var had event.Spans
	for piece := range set.ByPage() {
		if piece.Page() != page {
			page = piece.Page()
			had = has(page)
		}
		for _, span := range (event.Spans{piece}).Minus(had) {
			lacked = lacked.Extend(span)
		}
	}
	return lacked
}

// noteBody enters the entry that has just been stamped in a page's sets. Views share those, so each is replaced.
func (l *Ledger) noteBody(s *decodedPage, e *event.Entry) {
	at := e.Position.Span()
	if !e.Bare() {
		s.held = slices.Clone(s.held).Extend(at)
		s.heldCount++
	}
	if e.Detached() {
		s.detached = slices.Clone(s.detached).Extend(at)
	}
	if e.IsPicture() {
		s.pictures = slices.Clone(s.pictures).Extend(at)
		l.album.note(s)
	}
}

// Supply gives a bare picture its blob from a run that has been stored, if that is in the page that is being filled. No job
// may replace that page. It reports false for any other run, which must be absorbed.
func (l *Ledger) Supply(r *run.Run) bool {
	at := r.Seal.Span().First()
	if filling, _ := l.Filling(); at.Page() != filling || !l.bringsPicture(runstore.ItemOf(*r)) {
		return false
	}
	opened, err := r.Open()
	if err != nil {
		return false
	}
	s := l.decodedPages[at.Page()]
	s.entries = append(make([]event.Entry, 0, cap(s.entries)), s.entries...) // views share the old ones
	s.entries[at.Seq-s.page.From].Body = opened[0].Body
	s.held = s.held.Union(event.Spans{at.Span()})
	s.heldCount++
	l.album.note(s)
	l.version++
	l.pagesVersion++
	return true
}

// recordsQueued reports whether a page that is in the queue has more than pictures to take in.
func (l *Ledger) recordsQueued(page event.Span) bool {
	if len(l.album.pages[page].lacked) == 0 {
		return true
	}
	fresh := l.undecoded[page].fresh
	return slices.ContainsFunc(l.runStore.InPage(page), func(it runstore.Item) bool { return fresh[it.Key] && !l.bringsPicture(it) })
}

// bringsPicture reports whether an item is only the body of a picture that the ledger lacks.
func (l *Ledger) bringsPicture(it runstore.Item) bool {
	return it.IsLarge() && l.LacksPicture(it.Span.First())
}

// AbsorbingPictures reports whether the run store has the body of any picture that is not yet held.
func (l *Ledger) AbsorbingPictures() bool {
	return l.anyInHand(func(page event.Span) bool { return slices.ContainsFunc(l.runStore.InPage(page), l.bringsPicture) })
}
