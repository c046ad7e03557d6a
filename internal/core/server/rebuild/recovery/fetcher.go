// Package recovery gets back the history that a server lacks, from whatever form it survives in.
//
// A Fetcher (this file) has package planner choose each piece and its holder, turns that into a request (ask.go), and
// decides what of an answer is believed. Pages that survive only as erasure-coded symbols are piled up and decoded
// (symbols.go). A Filler (fill.go) puts back single bodies that an index names, from other copies of the same events.
//
// Its invariants:
//  1. Nothing goes into the history on a phone's word. A run must check against a server's seal, and so must whatever
//     symbols decode to. A single body must match the index, and any sealed head of its author's batch.
//  2. What is stored is not asked for again, even while the ledger has yet to decode it (library.go). Airtime is what
//     a rebuild is short of.
//  3. Whatever may change what can be fetched makes a survey due. A site is called rebuilding until that survey is made,
//     so a reader is never told of gaps that a connected phone could fill.
//
// The package sends nothing. It returns requests, and jobs whose results the caller hands back.
package recovery

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/incare"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// SurveyEvery is the shortest pause between two surveys in a rebuild.
const SurveyEvery = 50 * time.Millisecond

const (
	// A survey visits every holder and every page, so the pause is as long again for each so many of those.
	holdersPerPause = 200
	pagesPerPause   = 400
	// In a rebuild a survey is made this many times less often even if no holder has changed, as more of the pages' ages
	// and the phones' speeds become known.
	quietSurveys = 5
)

// Config is what a Fetcher works on.
type Config struct {
	History  *history.History
	Clients  *clients.Table
	Pile     *share.Pile
	Hints    Hints
	Pictures *incare.Finder
	PageSize int
	Workers  int // how many blocks may be decoded at once
}

// A Fetcher is the history that is to come from phones and mirrors.
type Fetcher struct {
	Config
	Planner *planner.Planner

	surveyDue    bool
	surveyedAt   time.Duration
	mostReported bool                 // more than half of the roster has been ready at one survey
	decoding     int                  // how many blocks
	ofPictures   map[share.Block]bool // those of them that are pictures
	picturesCame bool                 // since the last survey
	codedLarge   event.Spans          // the large bodies that any phone has reported shares of
}

// NewFetcher returns a Fetcher that wants nothing until its first survey.
func NewFetcher(cfg Config) *Fetcher {
	f := &Fetcher{Config: cfg, ofPictures: map[share.Block]bool{}}
	f.Planner = planner.New(library{f, cfg.Hints})
	return f
}

// Resurvey notes that what can be fetched may have changed.
func (f *Fetcher) Resurvey() { f.surveyDue = true }

// Stale reports whether that has been noted since the last survey.
func (f *Fetcher) Stale() bool { return f.surveyDue || f.Planner.Stale() }

// SurveyedAt is when the last survey was made.
func (f *Fetcher) SurveyedAt() time.Duration { return f.surveyedAt }

// TimeToSurvey reports whether the caller should call Survey. An idle planner is told of a change at once.
func (f *Fetcher) TimeToSurvey(now time.Duration) bool {
	if !f.Planner.Busy() && (f.Stale() || !f.picturesCame) {
		return f.Stale()
	}
	pages := f.History.Extent.Len() / f.PageSize
	pause := SurveyEvery * time.Duration(1+len(f.Clients.All)/holdersPerPause+pages/pagesPerPause)
	if !f.Stale() && !f.picturesCame {
		pause *= quietSurveys
	}
	return now-f.surveyedAt >= pause
}

// Survey has the planner work out afresh what is wanted, and who has it.
func (f *Fetcher) Survey(now time.Duration) {
	holders := make([]*planner.Holder, len(f.Clients.All))
	ready := 0
	for i, h := range f.Clients.All {
		holders[i] = &h.Holder
		if h.Ready {
			ready++
		}
	}
	f.mostReported = f.mostReported || 2*ready > f.Clients.ExpectedLines()
	f.Planner.Survey(f.History.Extent, holders)
	f.surveyDue, f.picturesCame = false, false
	f.surveyedAt = now
}

// Busy reports whether any record that is within reach has still to be fetched or decoded.
func (f *Fetcher) Busy() bool {
	return f.Planner.Busy() || f.decoding > len(f.ofPictures) || f.History.Ledger.Behind()
}

// FilingPictures reports whether some pictures have come, and are not yet held or surveyed.
func (f *Fetcher) FilingPictures() bool {
	return len(f.ofPictures) > 0 || f.picturesCame || f.History.Ledger.AbsorbingPictures()
}

// resurveyFor is Resurvey for what a large body has brought about. No record waits for a picture, so its survey can wait.
func (f *Fetcher) resurveyFor(body event.Span) {
	if f.History.Ledger.LacksPicture(body.First()) && body.Len() == 1 {
		f.picturesCame = true
	} else {
		f.Resurvey()
	}
}

// NoteShares takes a phone's shares, as its report or its file shows them. Only those show that a missing position is of a large body.
func (f *Fetcher) NoteShares(shares share.Holdings) {
	if coded := shares.Layer(share.Large); len(coded) > 0 {
		f.codedLarge = f.codedLarge.Union(coded)
	}
}

// CodedLarge is the large bodies that any phone has reported shares of, whether or not the server has them.
func (f *Fetcher) CodedLarge() event.Spans { return f.codedLarge }

// Kept is what became of a run that was given to Keep.
type Kept struct {
	Item      runstore.Item
	Added     bool // the store had nothing as good
	Absorbing bool // the ledger is to decode it
}

// Keep stores a run that has been verified or made here, and has the ledger decode it if that could add anything.
// It fails if the run is only a part, and cannot be joined with the stored rest.
func (f *Fetcher) Keep(r run.Run) (Kept, error) {
	h := f.History
	it, added, err := h.Runs.Add(r)
	if err != nil {
		return Kept{}, err
	}
	page := it.Span.Page()
	kept := Kept{Item: it, Added: added}
	kept.Absorbing = added || !h.Ledger.Known().Covers(it.Span) || it.Parts.Has(run.Whole) && !h.Ledger.HeldIn(page).Covers(it.Span)
	if kept.Absorbing && !h.Ledger.Supply(&r) {
		f.absorb(it)
	}
	if !h.Extent.Covers(it.Span) {
		f.Resurvey()
	}
	h.Extend(event.Spans{it.Span}) // even if the extent has it, since that may be on a stolen server's word
	// A page that leaves large bodies out makes those wanted. A run may also be what stranded symbols were waiting for.
	switch {
	case added && it.IsLarge():
		f.resurveyFor(it.Span)
	case added && (it.Parts.Has(run.Whole|run.Apart) || len(f.stranded(page)) > 0):
		f.Resurvey()
	}
	f.Pile.Drop(page, f.needless)
	return kept, nil
}

// absorb lets the ledger put off the bodies of earlier terms' pages while more are to be fetched.
func (f *Fetcher) absorb(it runstore.Item) {
	if h := f.History; f.Planner.Busy() && it.Span.Term != h.Term() {
		h.Ledger.AbsorbFetched(it)
	} else {
		h.Ledger.Absorb(it)
	}
}
