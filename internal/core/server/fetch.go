package server

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/planner"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A survey visits every holder and every page, so there is this long between two for each few hundred of those.
	surveyEvery = 50 * time.Millisecond
	// In a rebuild one is made this many times less often even if no holder has changed, as more of the pages' ages
	// and the phones' speeds become known.
	quietSurveys = 5
)

// fetching is the history that is to come from phones and mirrors.
type fetching struct {
	surveyDue    bool
	mostReported bool
	surveyed     time.Duration
	outboxes     clients.Queue // the sessions whose outboxes may not be empty
	pile         *share.Pile
	decoding     int  // blocks
	wasWorking   bool // at the last Drain; asking again for each ping would visit every waiting outbox
}

func (s *Server) survey() {
	pause := surveyEvery * time.Duration(1+len(s.clients.All)/200+s.history.Extent.Len()/s.cfg.PageSize/400)
	if !s.surveyDue {
		pause *= quietSurveys
	}
	if s.planner.Busy() && s.now.Mono-s.surveyed < pause || !s.planner.Busy() && !s.surveyDue {
		return
	}
	holders := make([]*planner.Holder, len(s.clients.All))
	ready := 0
	for i, h := range s.clients.All {
		if h.Ready {
			ready++
		}
		s.rate(h)
		holders[i] = &h.Holder
	}
	s.mostReported = s.mostReported || 2*ready > s.clients.ExpectedLines()
	s.planner.Survey(s.history.Extent, holders)
	s.surveyDue = false
	s.surveyed = s.now.Mono
	s.transfers.Wake()
}

// working reports whether anything that is within reach has still to be fetched or taken in.
func (s *Server) working() bool {
	s.survey()
	return s.term == 0 || s.planner.Busy() || s.decoding > 0 || s.ledger.Behind() || s.outboxesComing()
}

// links is one medium as the planner sees it, for one kind of history.
type links struct {
	s    *Server
	m    *transfer.Medium
	kind transfer.Kind
}

func (l links) Free(p *planner.Holder) bool {
	h := p.Owner.(*holder)
	if l.m.OnlyPromising && !l.m.Promising(&h.Link) {
		return false
	}
	return l.s.mediumOf(h) == l.m && l.m.Free(l.s.now.Mono, &h.Link, l.kind == transfer.History)
}

func (l links) Streaming(p *planner.Holder) bool {
	h := p.Owner.(*holder)
	return p.Ready && l.s.mediumOf(h) == l.m && h.Link.Awake(l.s.now.Mono)
}

// helpers is links, but for the holders that cannot help with an upload.
type helpers struct {
	links
	upload *transfer.Upload
}

func (l helpers) Free(p *planner.Holder) bool {
	c := p.Owner.(*holder).Session
	return c != nil && c.Peer.CanHelp(l.upload) && l.links.Free(p)
}

// askHistory asks for one more piece, and returns the airtime of the request. When every piece has been asked for and
// there is still room, there may be an idle access point, so another holder is asked to help with a long one.
func (s *Server) askHistory(m *transfer.Medium, kind transfer.Kind) time.Duration {
	if kind == transfer.Tail && s.planner.Stage() != planner.Tail || s.planner.Idle() {
		return 0
	}
	next := s.planner.Next
	if kind == transfer.Tail {
		next = s.planner.NextOfTail
	}
	free := links{s, m, kind}
	if piece, ok := next(s.mostReported || s.lastTerm != 0, free); ok {
		return s.askPiece(piece, nil)
	}
	if u := s.transfers.Longest(m, kind); u != nil {
		if piece, ok := s.planner.Second(uploadOf(u).piece, helpers{free, u}); ok {
			return s.askPiece(piece, u)
		}
	}
	return 0
}

// askPiece asks for a piece, or for help with the one that another upload is bringing.
func (s *Server) askPiece(piece planner.Piece, helped *transfer.Upload) time.Duration {
	c := piece.Holder.Owner.(*holder).Session
	u := &upload{session: c, piece: piece}
	u.Helps = helped
	kind := transfer.History
	if piece.Stage == planner.Tail || helped != nil && helped.Kind == transfer.Tail {
		kind = transfer.Tail
	}
	first, airtime := s.startUpload(u, kind)
	page := piece.Page()
	if piece.Coded() {
		u.proofs = s.pile.Suspect(page, piece.Layer)
		if u.proofs {
			piece.Count = share.Half // a phone whose proof fails is not asked twice, and any of its symbols may be needed
		}
		s.sendNow(c, &wire.AskSymbols{Read: first, Spans: symbolSpans(piece), Layer: piece.Layer, Count: piece.Count, Proofs: u.proofs})
		return airtime
	}
	ask := &wire.Ask{Read: first, Spans: piece.Spans, Level: piece.Level &^ run.Apart, Portion: piece.Portion}
	for _, it := range s.runStore.InPage(page) {
		if it.Parts.Has(run.Paged) && piece.Spans.Overlaps(it.Span) && !it.Parts.Has(run.Whole) && (ask.Seal == 0 || it.Seal == ask.Seal) {
			ask.Seal = it.Seal
			ask.Have |= it.Parts
		}
	}
	if seal, lacking := s.ledger.Lacking(page); piece.Level == run.Sliced && !piece.Portion && seal == ask.Seal {
		ask.Lacking = lacking
	}
	s.sendNow(c, ask)
	return airtime
}

// takeHistory keeps what checks against a seal, and drops the rest. Symbols are checked once they are decoded.
func (s *Server) takeHistory(from *holder, piece planner.Piece, answer wire.Message) planner.Outcome {
	delivered := false
	switch m := answer.(type) {
	case *wire.Runs:
		for _, r := range m.Runs {
			if !piece.Coded() && piece.Spans.Overlaps(r.Seal.Span()) && s.history.Genuine(r) {
				added, err := s.keep(r)
				delivered = delivered || added || err == nil && piece.Level == run.Sliced
			}
		}
	case *wire.Symbols:
		delivered = piece.Coded() && s.takeSymbols(from, piece, m.Shares)
	}
	if delivered {
		return planner.Delivered
	}
	return planner.Useless
}

// keep stores a verified run, and has the ledger absorb it.
func (s *Server) keep(r run.Run) (added bool, err error) {
	it, added, err := s.runStore.Add(r)
	if err != nil {
		s.afterRepair(s.repairer.CheckParts(r))
		return false, err
	}
	s.noteSize(r)
	s.surveyDue = s.surveyDue || added && it.Parts.Has(run.Whole|run.Apart) // large bodies are wanted anew, as copies or as symbols
	page := it.Span.Page()
	if added || !s.ledger.Known().Covers(it.Span) || it.Parts.Has(run.Whole) && !s.ledger.HeldIn(page).Covers(it.Span) {
		s.ledger.Absorb(it)
		s.hurryIfNeeded(it)
	}
	s.clock.Reached(it.Time)
	if span := (event.Spans{it.Span}); !s.history.Extent.Covers(it.Span) {
		s.history.Extend(span)
		s.surveyDue = true
	}
	s.surveyDue = s.surveyDue || added && len(s.stranded(page)) > 0
	s.compactor.Consider(page)
	if it.Parts.Has(run.Whole) && len(s.history.Extent.Within(page).Minus(event.Spans{it.Span})) == 0 {
		s.pile.Clear(page)
	}
	if it.IsLarge() && len(s.large.coded.Within(page).Minus(runstore.Sum(s.runStore.InPage(page)).Whole)) == 0 {
		s.pile.ClearLarge(page)
	}
	return added, nil
}

// absorbed follows each of the ledger's jobs.
func (s *Server) absorbed() {
	s.transfers.Wake()
	s.fillsDue = true
	s.replicator.Recount()
	s.offerSecondStamps() // or, until the next Drain, a reader would be told that the site is rebuilding
}
