package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A revocation admits only what the revoking server knew of. Phones that were away may hold more of the revoked
// server's runs, and safe writes among them. This file fetches those runs. Their valid entries go into the history,
// and the others to review. Phones keep the runs until every event is in the history, so review outlives a server.

const (
	releaseExcludedEvery = time.Second
	maxMarksAsked        = 1024
)

// salvaging is the server's knowledge of excluded runs.
type salvaging struct {
	examined   map[runstore.Mark][]event.ID // the events of each run that has been fetched
	examining  bool                         // an answer is being decoded
	unexamined []runstore.Item              // this server's own, whose valid entries are still to be sealed again
	releasedAt time.Duration
	coded      excludedShares
}

// exclusions is what one holder has of excluded runs.
type exclusions struct {
	wire.Excluded
	// from is the session that the rest of the fields are of. A new one is asked afresh.
	from       *session
	withheld   map[runstore.Mark]bool // it was asked for these, and did not give them
	askedSpans event.Spans            // of a revoked phone, which is not told of revocations and so keeps nothing apart
	askedCoded [share.LayerCount]event.Spans
}

// An excludedAsk is what a transfer of excluded runs was to bring.
type excludedAsk struct {
	marks []runstore.Mark
	spans event.Spans
	layer *share.Layer // if it was symbols of those spans
}

// wantedOf is what a holder should be asked for next. It is nil if there is nothing.
func (s *Server) wantedOf(h *holder) *excludedAsk {
	x := &notes(h).excluded
	if !h.Ready || len(x.Marks)+len(h.Shares) == 0 && !h.Revoked {
		return nil
	}
	if x.from != h.Session {
		*x = exclusions{Excluded: x.Excluded, from: h.Session, withheld: map[runstore.Mark]bool{}}
	}
	var ask excludedAsk
	for _, mark := range x.Marks {
		if s.examined[mark] == nil && !x.withheld[mark] && len(ask.marks) < maxMarksAsked {
			ask.marks = append(ask.marks, mark)
		}
	}
	if len(ask.marks) > 0 {
		return &ask
	}
	if spans := h.Holdings.Whole.Intersect(s.history.Void).Minus(x.askedSpans); h.Revoked && len(spans) > 0 {
		return &excludedAsk{spans: spans.Within(spans[0].Page())}
	}
	if !slices.ContainsFunc(s.history.Void, h.Shares.Overlaps) && len(s.coded.sealedLate) == 0 {
		return nil
	}
	for layer := range share.LayerCount {
		if spans := s.coded.wanted(h.Shares.Layer(layer), s.history.Void).Minus(x.askedCoded[layer]); len(spans) > 0 {
			return &excludedAsk{spans: spans.Within(spans[0].Page()), layer: &layer}
		}
	}
	return nil
}

// excludedComing reports whether a connected phone has excluded runs that have not been looked at.
// A slow or a stolen phone does not hold the site up.
func (s *Server) excludedComing() bool {
	coming := func(h *holder) bool { return !h.Slow() && !h.Revoked && s.wantedOf(h) != nil }
	return s.examining || len(s.unexamined) > 0 || s.roster.AnyServerRevoked() && slices.ContainsFunc(s.clients.All, coming)
}

// salvage has one transfer under way at a time, since most phones hold the same runs.
func (s *Server) salvage() {
	if !s.roster.AnyServerRevoked() {
		return
	}
	s.releaseExcluded()
	if s.examining || s.uploading(func(u *upload) bool { return u.excluded != nil && !u.session.Stalled }) {
		return
	}
	if len(s.unexamined) > 0 && s.terms.Open() != 0 {
		s.examineOwn()
		return
	}
	for _, h := range s.clients.All {
		if ask := s.wantedOf(h); ask != nil {
			s.askExcluded(h.Session, ask)
			return
		}
	}
}

// examineOwn treats the next of this server's excluded runs as it would a phone's. No phone may have its bodies.
func (s *Server) examineOwn() {
	it, st := s.unexamined[0], s.runStore
	s.examining = true
	s.later(func() func() {
		r, err := st.Read(it)
		return func() {
			var runs []run.Run
			if err == nil { // or else it is tried again at the next start
				runs = append(runs, r)
			}
			s.openExcluded(runs, func() {
				s.unexamined = slices.DeleteFunc(s.unexamined, func(other runstore.Item) bool { return other == it })
			})
		}
	})
}

func (s *Server) askExcluded(c *session, ask *excludedAsk) {
	first, _ := s.startUpload(&upload{session: c, excluded: ask}, transfer.Outboxes)
	switch {
	case len(ask.marks) > 0:
		s.sendNow(c, &wire.AskExcluded{Read: first, Marks: ask.marks})
	case ask.layer != nil:
		s.sendNow(c, &wire.AskSymbols{Read: first, Spans: ask.spans, Layer: *ask.layer, Count: share.Half, Proofs: true})
	default:
		s.sendNow(c, &wire.Ask{Read: first, Spans: ask.spans, Level: run.Whole})
	}
}

// takeExcluded decodes an answer off the server's thread. A holder that gives nothing new is not asked for the same again.
func (s *Server) takeExcluded(u *upload, answer wire.Message) {
	decode := s.runsOf(u, answer)
	s.examining = true
	s.later(func() func() {
		runs := decode()
		return func() {
			sealed := slices.DeleteFunc(runs, func(r run.Run) bool { return !s.history.EverSealed(r) })
			s.openExcluded(sealed, func() { s.noteAnswered(u) })
		}
	})
}

// openExcluded examines runs whose seals have been checked, and then calls done, unless it must be tried again.
func (s *Server) openExcluded(runs []run.Run, done func()) {
	s.later(func() func() {
		opened := make([][]event.Entry, len(runs))
		for i := range runs {
			opened[i], _ = runs[i].Open() // what cannot be decoded has nothing to review
		}
		return func() {
			s.examining = false
			if s.terms.Open() == 0 {
				return // nothing can be sealed again now, so it is asked for later
			}
			for i, entries := range opened {
				s.examine(runs[i], entries)
			}
			done()
		}
	})
}

// runsOf returns a function, safe on any goroutine, that gives the runs that an answer has brought or completed.
// The caller must verify their seals.
func (s *Server) runsOf(u *upload, answer wire.Message) func() []run.Run {
	var runs []run.Run
	switch m := answer.(type) {
	case *wire.Runs:
		runs = m.Runs
	case *wire.Symbols:
		if u.excluded.layer == nil {
			break
		}
		phone := u.session.Client.Phone
		page := u.excluded.spans[0].Page()
		for _, sh := range m.Shares {
			if sh.Valid() && page.Covers(sh.Block.Span) {
				s.coded.add(phone, sh, sh.Proved(phone, roster.EverSealed{Roster: s.roster}))
			}
		}
		return s.coded.decoder(page)
	}
	return func() []run.Run { return runs }
}

func (s *Server) noteAnswered(u *upload) {
	x := &notes(u.session.Client).excluded
	if layer := u.excluded.layer; layer != nil {
		x.askedCoded[*layer] = x.askedCoded[*layer].Union(u.excluded.spans)
		return
	}
	x.askedSpans = x.askedSpans.Union(u.excluded.spans)
	if slices.ContainsFunc(u.excluded.marks, func(mark runstore.Mark) bool { return s.examined[mark] != nil }) {
		return
	}
	for _, mark := range u.excluded.marks {
		x.withheld[mark] = true
	}
}

// examine takes what is valid of an excluded run into the history, under this server's seal, and the rest to review.
func (s *Server) examine(r run.Run, entries []event.Entry) {
	if len(entries) == 0 {
		return
	}
	var bodies event.Spans
	for i := range entries {
		if entries[i].Body != nil {
			bodies = bodies.Extend(entries[i].Position.Span())
		}
	}
	valid := slices.DeleteFunc(bodies.Minus(s.history.Void), func(span event.Span) bool {
		_, sealedInTime := s.roster.Sealer(r.Seal.Signer(), span)
		return !sealedInTime || span.Term > s.terms.Open()
	})
	for _, span := range valid.Minus(s.ledger.Held(valid)) {
		for _, sealed := range s.sealer.Signer().SealAll(ledger.Between(entries, span), run.Whole, codec.Quick) {
			_, _ = s.keep(sealed) // it has its index
		}
	}
	ids := make([]event.ID, len(entries))
	for i := range entries {
		e := &entries[i]
		ids[i] = e.ID
		if e.Body != nil && !valid.Has(e.Position) && !s.history.HasEvent(e.ID) {
			s.setAside(&e.Event)
		}
	}
	s.examined[runstore.MarkOf(r)] = ids
	if r.Parts().Has(run.Whole) {
		s.coded.noteExamined(runstore.ItemOf(r).Carries())
	}
}

// releaseExcluded lets holders drop the excluded runs that nothing depends on any more.
func (s *Server) releaseExcluded() {
	if s.now.Mono-s.releasedAt < releaseExcludedEvery {
		return
	}
	s.releasedAt = s.now.Mono
	verdicts := map[runstore.Mark]bool{}
	for _, c := range s.clients.Seated() {
		var drop []runstore.Mark
		for _, mark := range notes(c.Client).excluded.Marks {
			if _, judged := verdicts[mark]; !judged {
				verdicts[mark] = s.examined[mark] != nil && s.allSafe(s.examined[mark])
			}
			if verdicts[mark] {
				drop = append(drop, mark)
			}
		}
		if c.Fenced && !c.Stalled && len(drop) > 0 {
			s.send(c, &wire.DropExcluded{Marks: drop})
		}
	}
}

func (s *Server) allSafe(ids []event.ID) bool {
	positions := make([]event.Span, len(ids))
	for i, id := range ids {
		stamps := s.history.Provable(id)
		if len(stamps) == 0 {
			return false
		}
		positions[i] = stamps[0].Span()
	}
	return len(s.Unsafe(event.SpansOf(positions...))) == 0
}

// distrustPages stops counting a holder's copies of any page in which it holds void positions. Its run there may
// reach past the last valid one, and then serves for none. Its next report says what is left.
func (s *Server) distrustPages(h *holder) {
	pages := event.SpansOf(h.Holdings.Index.Intersect(s.history.Void).Pages()...)
	h.Holdings.Whole = h.Holdings.Whole.Minus(pages)
}
