package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/answer"
	"lifeboat/internal/event"
	"lifeboat/internal/planner"
	"lifeboat/internal/run"
	"lifeboat/internal/share"
	"lifeboat/internal/stock"
	"lifeboat/internal/wire"
)

const (
	// A survey visits every holder and every page, so there is this long between two for each few hundred of those.
	surveyEvery = 50 * time.Millisecond
	// In a rebuild one is made this many times less often even if no holder has changed, as more of the pages' ages
	// and the phones' speeds become known.
	quietSurveys = 5
	// A second holder joins in an answer only if this many requests of it are left.
	worthHelping = 4
	// A set in more pieces than this is handled by its hull, or not at all.
	fewSpans = 16
)

// fetching is the history that is to come from phones and mirrors.
type fetching struct {
	extent       event.Spans // every position that is known to have been stamped
	surveyDue    bool
	mostReported bool
	surveyed     time.Duration
	outboxes     queue // the sessions whose outboxes may not be empty
	requested    queue // those that may have requests in flight
	answers      answer.Set
	begun        map[any]bool // the subjects of uploads that were left unfinished
	pile         *share.Pile
	decoding     int // blocks
	sliceFailed  bool
	wasWorking   bool // at the last Drain; asking again for each ping would visit every waiting outbox
}

// extend notes positions that exist. Positions are dense, so all earlier ones in their terms do too.
// Those of a term whose opening has been lost cannot be checked, and so stay listed as missing.
func (s *Server) extend(claimed event.Spans) {
	claimed = slices.DeleteFunc(claimed.FromStart(), func(span event.Span) bool { return span.Term == s.term })
	s.extent = s.extent.Union(claimed.Minus(s.void))
}

func (s *Server) survey() {
	pause := surveyEvery * time.Duration(1+len(s.holders)/200+s.extent.Len()/s.cfg.PageSize/400)
	if !s.surveyDue {
		pause *= quietSurveys
	}
	if s.planner.Busy() && s.now.Mono-s.surveyed < pause || !s.planner.Busy() && !s.surveyDue {
		return
	}
	holders := make([]*planner.Holder, len(s.holders))
	ready := 0
	for i, h := range s.holders {
		if h.Ready {
			ready++
		}
		s.rate(h)
		holders[i] = &h.Holder
	}
	s.mostReported = s.mostReported || 2*ready > s.expectedLines()
	s.planner.Survey(s.extent, holders)
	s.surveyDue = false
	s.surveyed = s.now.Mono
	s.wake()
}

// working reports whether anything that is within reach has still to be fetched or taken in.
func (s *Server) working() bool {
	s.survey()
	return s.term == 0 || s.planner.Busy() || s.decoding > 0 || s.ledger.Behind() || s.outboxesComing()
}

// links is one medium as the planner sees it.
type links struct {
	s *Server
	m *medium
}

func (l links) Free(p *planner.Holder) bool {
	h := p.Owner.(*holder)
	return l.s.mediumOf(h) == l.m && l.m.Free(l.s.now.Mono, &h.link)
}

func (l links) Streaming(p *planner.Holder) bool {
	h := p.Owner.(*holder)
	return p.Ready && l.s.mediumOf(h) == l.m && h.link.Awake(l.s.now.Mono)
}

// helpers is links, but for the holders that cannot help to send an answer.
type helpers struct {
	links
	answer answer.Key
}

func (l helpers) Free(p *planner.Holder) bool {
	c := p.Owner.(*holder).session
	return c != nil && c.differs != l.answer && !c.alone && l.links.Free(p)
}

// askHistory asks for one more piece, and returns the airtime of the request. When every piece has been asked for and
// there is still room, there may be an idle access point, so another holder is asked to help with a long one.
func (s *Server) askHistory(m *medium, kind int) time.Duration {
	if kind == tail && s.planner.Stage() != planner.Tail || m.stuck || s.planner.Idle() || m.Dozing(s.now.Mono) {
		return 0
	}
	if s.unfinished(m, kind) > m.Depth() {
		return 0
	}
	next := s.planner.Next
	if kind == tail {
		next = s.planner.NextOfTail
	}
	if piece, ok := next(s.mostReported || s.lastTerm != 0, links{s, m}); ok {
		return s.askPiece(piece, nil)
	}
	if u := s.longestUpload(m, kind); u != nil {
		if piece, ok := s.planner.Second(u.piece, helpers{links{s, m}, u.answer.Key}); ok {
			return s.askPiece(piece, u)
		}
	}
	m.stuck = kind == history
	return 0
}

// unfinished is how many of fast phones' uploads of a kind still have bytes to ask for. More of them than there are
// requests in flight would only wait, until their phones dozed and then dropped their answers.
func (s *Server) unfinished(m *medium, kind int) (n int) {
	for _, u := range s.uploads {
		h := u.session.holder
		cutting := u.answer == nil && u.piece.Level == run.Sliced // the planner bounds these, which need no air yet
		if u.kind == kind && s.mediumOf(h) == m && !h.Slow() && !cutting && (u.answer == nil || u.answer.Unasked() > 0) {
			n++
		}
	}
	return n
}

// longestUpload is the piece of history with the most left for each of its senders, if that is much.
func (s *Server) longestUpload(m *medium, kind int) (longest *upload) {
	senders := map[*answer.Answer]int{}
	for _, u := range s.uploads {
		senders[cmp.Or(u.answer, u.helps)]++
	}
	most := 0
	for _, u := range s.uploads {
		h := u.session.holder
		if u.kind != kind || u.piece.Coded() || u.answer == nil || u.answer.Owner != nil || h.Wired != (m == &s.cable) {
			continue
		}
		if left := u.answer.Unasked() / senders[u.answer]; left > max(most, worthHelping*s.mediumOf(h).Size(&h.link)) {
			longest = u
			most = left
		}
	}
	return longest
}

// askPiece asks for a piece, or for help with the one that another upload is bringing.
func (s *Server) askPiece(piece planner.Piece, helped *upload) time.Duration {
	c := piece.Holder.Owner.(*holder).session
	u := &upload{session: c, kind: history, piece: piece}
	if piece.Stage == planner.Tail {
		u.kind = tail
	}
	if helped != nil {
		u.helps = helped.answer
	}
	first, airtime := s.startUpload(u)
	page := piece.Page()
	if piece.Coded() {
		u.proofs = s.pile.Suspect(page, piece.Layer)
		if u.proofs {
			piece.Count = share.Half // a phone whose proof fails is not asked twice, and any of its symbols may be needed
		}
		s.sendNow(c, &wire.AskSymbols{Read: first, Spans: piece.Spans, Layer: piece.Layer, Count: piece.Count, Proofs: u.proofs})
		return airtime
	}
	ask := &wire.Ask{Read: first, Spans: piece.Spans, Level: piece.Level &^ run.Apart, Portion: piece.Portion}
	for _, it := range s.stock.InPage(page) {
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
			if !piece.Coded() && piece.Spans.Overlaps(r.Seal.Span()) && s.genuine(r) {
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

func (s *Server) genuine(r run.Run) bool {
	return !s.void.Overlaps(r.Seal.Span()) && r.Verify(s.roster) == nil
}

// keep stores a verified run, and has the ledger absorb it.
func (s *Server) keep(r run.Run) (added bool, err error) {
	it, added, err := s.stock.Add(r)
	if err != nil {
		s.checkParts(r)
		return false, err
	}
	s.noteSize(r)
	s.surveyDue = s.surveyDue || added && it.Parts.Has(run.Whole|run.Apart) // large bodies are wanted anew, as copies or as symbols
	page := it.Span.Page()
	if added || !s.ledger.Known().Covers(it.Span) || it.Parts.Has(run.Whole) && !s.ledger.HeldIn(page).Covers(it.Span) {
		s.ledger.Absorb(it)
		s.hurryIfNeeded(it)
	}
	s.reached(it.Time)
	if span := (event.Spans{it.Span}); !s.extent.Covers(it.Span) {
		s.extend(span)
		s.surveyDue = true
	}
	s.surveyDue = s.surveyDue || added && len(s.stranded(page)) > 0
	if !slices.Contains(s.unbound, page) {
		s.unbound = append(s.unbound, page)
	}
	if it.Parts.Has(run.Whole) && len(s.extent.Within(page).Minus(event.Spans{it.Span})) == 0 {
		s.pile.Clear(page)
	}
	if it.IsLarge() && len(s.large.coded.Within(page).Minus(stock.Sum(s.stock.InPage(page)).Whole)) == 0 {
		s.pile.ClearLarge(page)
	}
	return added, nil
}

// absorbed follows each of the ledger's jobs.
func (s *Server) absorbed() {
	s.wake()
	s.fillsDue = true
	s.countDue = true
	s.offerSecondStamps() // or, until the next Drain, a reader would be told that the site is rebuilding
}
