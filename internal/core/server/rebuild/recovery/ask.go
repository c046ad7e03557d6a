package recovery

import (
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
)

// An Opening is room on one medium, at one moment, for one kind of history. It tells the planner which holders can use it.
type Opening struct {
	Now       time.Duration
	Transfers *transfer.Scheduler
	Medium    *transfer.Medium
	Kind      transfer.Kind
}

// Free reports whether a holder can be asked for more.
func (o Opening) Free(p *planner.Holder) bool {
	h := clients.Of(p)
	if o.Medium.OnlyPromising && !o.Medium.Promising(&h.Link) {
		return false
	}
	return o.reaches(h) && o.Medium.Free(o.Now, &h.Link, o.Kind == transfer.History)
}

// Streaming reports whether a holder is awake and sending.
func (o Opening) Streaming(p *planner.Holder) bool {
	h := clients.Of(p)
	return p.Ready && o.reaches(h) && h.Link.Awake(o.Now)
}

func (o Opening) reaches(h *clients.Client) bool {
	return o.Transfers.MediumOf(&h.Link, h.Wired) == o.Medium
}

// helpers is an opening, but only for the holders that can help with one upload.
type helpers struct {
	Opening
	upload *transfer.Upload
}

func (o helpers) Free(p *planner.Holder) bool {
	c := clients.Of(p).Session
	return c != nil && c.Peer.CanHelp(o.upload) && o.Opening.Free(p)
}

// Wants reports whether there may be anything of a kind to ask for.
func (f *Fetcher) Wants(kind transfer.Kind) bool {
	return !f.Planner.Idle() && (kind != transfer.Tail || f.Planner.Stage().BeforeLists())
}

// Next is the piece to ask for in an opening. Until most phones have reported, or the server has stopped listening for
// them, the planner holds back whatever a better holder might yet have.
func (f *Fetcher) Next(o Opening, doneListening bool) (planner.Piece, bool) {
	heardMost := f.mostReported || doneListening
	if o.Kind == transfer.Tail {
		return f.Planner.NextOfTail(heardMost, o)
	}
	return f.Planner.Next(heardMost, o)
}

// Help is the piece that an upload is bringing, from a second holder that could send some of it.
func (f *Fetcher) Help(o Opening, u *transfer.Upload, bringing planner.Piece) (planner.Piece, bool) {
	return f.Planner.Second(bringing, helpers{o, u})
}

// Batch adds to a piece that Next has returned those that can share its request. Symbols that need proofs go alone.
func (f *Fetcher) Batch(first planner.Piece, doneListening bool) []planner.Piece {
	return f.Planner.Batch(first, f.mostReported || doneListening, func(piece planner.Piece) bool { return !f.NeedsProofs(piece) })
}

// Request is the message that asks for one piece, or for a batch of symbols.
func (f *Fetcher) Request(pieces []planner.Piece, first wire.Read) wire.Message {
	if !pieces[0].Coded() {
		return f.requestRuns(pieces[0], first)
	}
	ask := &wire.AskSymbols{Read: first, Layer: pieces[0].Layer, Proofs: f.NeedsProofs(pieces[0])}
	for _, piece := range pieces {
		page := wire.SymbolsOfPage{Spans: symbolSpans(piece), Count: piece.Count}
		if ask.Proofs {
			page.Count = share.Half // a phone whose proof fails is not asked twice, and any of its symbols may be needed
		}
		ask.Pages = append(ask.Pages, page)
	}
	return ask
}

// requestRuns says what parts of the page are here, so that only the rest is sent.
func (f *Fetcher) requestRuns(piece planner.Piece, first wire.Read) wire.Message {
	page := piece.Page()
	ask := &wire.Ask{Read: first, Spans: piece.Spans, Level: piece.Level &^ run.Apart, Portion: piece.Portion}
	for _, it := range f.History.Runs.InPage(page) {
		partOfPage := it.Parts.Has(run.Paged) && !it.Parts.Has(run.Whole)
		if partOfPage && piece.Spans.Overlaps(it.Span) && (ask.Seal == 0 || it.Seal == ask.Seal) {
			ask.Seal = it.Seal
			ask.Have |= it.Parts
		}
	}
	seal, lacking := f.History.Ledger.Lacking(page)
	if piece.Level == run.Sliced && !piece.Portion && seal == ask.Seal {
		ask.Lacking = lacking
	}
	return ask
}

// Believed is those of an answer's runs that were asked for, and that check against a seal.
func (f *Fetcher) Believed(piece planner.Piece, runs []run.Run) (believed []run.Run) {
	for _, r := range runs {
		if !piece.Coded() && piece.Spans.Overlaps(r.Seal.Span()) && f.History.Genuine(r) {
			believed = append(believed, r)
		}
	}
	return believed
}
