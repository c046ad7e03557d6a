package recovery

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// mostBlocks is how many one page has, if it is all large bodies and has been sealed twice.
const mostBlocks = 2 * history.MaxPageBytes / event.LeastPicture

// symbolSpans is what a phone is asked for, to get a piece. A page that was sealed in parts has several blocks, and
// all of them come together. Large bodies come only as they are needed.
func symbolSpans(piece planner.Piece) event.Spans {
	if piece.Layer == share.Large {
		return piece.Spans
	}
	return event.Spans{piece.Page()}
}

// NeedsProofs reports whether a piece is symbols of a page that has decoded wrongly, so that each must be proved.
func (f *Fetcher) NeedsProofs(piece planner.Piece) bool {
	return piece.Coded() && f.Pile.Suspect(piece.Page(), piece.Layer)
}

// SymbolBytes is about the size of the answer to some pieces that are symbols, or zero until others of each block have
// come. At a large site a phone has only a few kilobytes of each page.
func (f *Fetcher) SymbolBytes(pieces []planner.Piece) (bytes int) {
	for _, piece := range pieces {
		width := f.Pile.Width(piece.Page(), piece.Layer)
		if !piece.Coded() || piece.Layer == share.Large || f.NeedsProofs(piece) || width == 0 {
			return 0
		}
		bytes += piece.Count * width
	}
	return bytes
}

// ByPage sorts the shares of an answer by their pages.
func ByPage(shares []share.Share) map[event.Span][]share.Share {
	pages := map[event.Span][]share.Share{}
	for _, sh := range shares {
		if sh.Valid() {
			page := sh.Block.Span.Page()
			pages[page] = append(pages[page], sh)
		}
	}
	return pages
}

// TakeSymbols piles up the shares that a phone was asked for, and reports whether any was new. They are checked once
// they are decoded.
func (f *Fetcher) TakeSymbols(now time.Duration, from event.PhoneID, piece planner.Piece, shares []share.Share) (added bool) {
	if !piece.Coded() {
		return false
	}
	for _, sh := range shares[:min(len(shares), mostBlocks)] {
		asked := sh.Block.Layer == piece.Layer && symbolSpans(piece).Overlaps(sh.Block.Span)
		if asked && !f.History.Void.Overlaps(sh.Block.Span) && !f.needless(sh.Block) && f.Pile.Add(now, from, sh, f.History.Roster) {
			added = true
		}
	}
	if added && len(f.stranded(piece.Page())) > 0 {
		f.Resurvey()
	}
	if !added && piece.Layer == share.Large {
		f.Resurvey() // others of those bodies may be had as plain copies
	}
	return added
}

// HasEssentialsOf reports whether the index and the essential bodies are stored that go with a block's seal.
func (f *Fetcher) HasEssentialsOf(block share.Block) bool {
	return slices.ContainsFunc(f.History.Runs.InPage(block.Span.Page()), func(it runstore.Item) bool {
		return it.Seal == block.Seal && it.Parts.Has(share.Essentials.Parts())
	})
}

// HasAllOf reports whether a phone's symbols for some positions of one page could add nothing to what is here.
func (f *Fetcher) HasAllOf(phone event.PhoneID, holding share.Holding, of event.Spans) bool {
	if f.Pile.Gave(of, holding.Layer, phone, min(holding.Count, share.Half)) {
		return true
	}
	// A page's own symbols have nothing of a large body that it left out.
	return !slices.ContainsFunc(of, func(span event.Span) bool { return !f.needless(share.Block{Span: span, Layer: holding.Layer}) })
}

// stranded is a page's blocks of other bodies that have enough symbols, and whose own essentials have not come.
func (f *Fetcher) stranded(page event.Span) []share.Block {
	return slices.DeleteFunc(f.Pile.FullIn(page, share.Rest), f.HasEssentialsOf)
}

// needless reports whether one stored run has all that a block would decode to.
func (f *Fetcher) needless(block share.Block) bool {
	return slices.ContainsFunc(f.History.Runs.InPage(block.Span.Page()), func(it runstore.Item) bool {
		leftOut := block.Layer == share.Large && it.Omitted().Overlaps(block.Span)
		return it.Parts.Has(run.Whole) && it.Span.Covers(block.Span) && !leftOut
	})
}

// Decoded is what a block's symbols came to. Its run is not to be believed until FinishDecoding says so.
type Decoded struct {
	Block share.Block
	Run   run.Run
	err   error
}

// Decode returns a job for each block that has enough symbols, as far as there are cores for them. It also writes out the
// symbols that are waiting for more phones. The caller passes each job's result to FinishDecoding.
func (f *Fetcher) Decode(now time.Duration) (jobs []func() Decoded) {
	f.Pile.Park(now)
	f.Pile.Unshelve(now)
	for _, block := range f.Pile.Full() {
		if f.decoding >= f.Workers {
			break
		}
		if block.Layer == share.Rest && !f.HasEssentialsOf(block) {
			continue
		}
		if decode := f.Pile.Decoder(block); decode != nil {
			f.decoding++
			if block.Layer == share.Large && f.History.Ledger.LacksPicture(block.Span.First()) {
				f.ofPictures[block] = true
			}
			jobs = append(jobs, func() Decoded {
				r, err := decode()
				return Decoded{Block: block, Run: r, err: err}
			})
		}
	}
	return jobs
}

// A Verdict is what a decoded run is worth.
type Verdict int

// The verdicts.
const (
	Genuine  Verdict = iota // it was given to be kept
	Excluded                // a server of the site sealed it, and has been revoked
	Spoiled                 // some symbols were wrong, so more will be asked for, with proofs
)

// FinishDecoding judges a decoded run, and has it kept if it is genuine. The seal is the proof, as it is for a plain copy.
// Other bodies cannot be stored while the disk fails to read their essentials, and their symbols then stay.
func (f *Fetcher) FinishDecoding(result Decoded, keep func(run.Run) (added bool, err error)) Verdict {
	f.decoding--
	delete(f.ofPictures, result.Block)
	f.resurveyFor(result.Block.Span)
	if result.err == nil && f.History.Genuine(result.Run) {
		if _, err := keep(result.Run); err != nil {
			f.Pile.Decoded(result.Block, share.ErrUnstored)
			return Genuine
		}
		f.Pile.Decoded(result.Block, nil)
		f.Pile.Drop(result.Block.Span.Page(), f.needless)
		return Genuine
	}
	for _, h := range f.Clients.All { // the pile may now want what it had no use for
		h.RetrySymbols(result.Block)
	}
	if result.err != nil {
		f.Pile.Decoded(result.Block, result.err)
		return Spoiled
	}
	f.Pile.Decoded(result.Block, share.ErrSpoiled)
	if f.History.EverSealed(result.Run) {
		return Excluded
	}
	return Spoiled
}
