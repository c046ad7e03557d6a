package review

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Excluded runs are examined in three steps. A job gathers them (GatherOwn, Gather). Their seals are checked, and a
// second job decodes them (Open). Then each is sealed again as far as it is valid, and the rest is held (Reseal, Examine).

// An origin is where some excluded runs came from: a client's answer, or this server's own store.
type origin struct {
	client *clients.Client
	ask    *Ask
	own    runstore.Item // if there is no client
}

// Gathered is excluded runs whose seals have yet to be checked.
type Gathered struct {
	origin
	runs []run.Run
}

// Opened is excluded runs that have been decoded.
type Opened struct {
	origin
	runs []OpenRun
}

// An OpenRun is one of them.
type OpenRun struct {
	run     run.Run
	entries []event.Entry
}

// GatherOwn returns a job that reads the next of this server's excluded runs, or nil. No phone may have its bodies.
func (s *Salvager) GatherOwn() func() Gathered {
	if len(s.own) == 0 {
		return nil
	}
	from := origin{own: s.own[0]}
	runs := s.history.Runs
	s.examining = true
	return func() Gathered {
		r, err := runs.Read(from.own)
		if err != nil {
			return Gathered{origin: from} // it is tried again at the next start
		}
		return Gathered{origin: from, runs: []run.Run{r}}
	}
}

// Gather returns a job that gives the runs which a client's answer has brought, or has completed the symbols of.
func (s *Salvager) Gather(h *clients.Client, ask *Ask, answer wire.Message) func() Gathered {
	runs := func() []run.Run { return nil }
	unanswered := ask
	switch m := answer.(type) {
	case *wire.Runs:
		if len(m.Runs) > 0 {
			unanswered = nil
		}
		runs = func() []run.Run { return m.Runs }
	case *wire.Symbols:
		if ask.layer == nil {
			break
		}
		page, left := ask.spans[0].Page(), ask.spans
		for _, sh := range m.Shares {
			if sh.Valid() && page.Covers(sh.Block.Span) {
				left = left.Minus(event.Spans{sh.Block.Span})
				s.coded.add(h.Member.Phone, sh, sh.Proved(h.Member.Phone, roster.EverSealed{Roster: s.history.Roster}))
			}
		}
		if unanswered = nil; len(left) > 0 {
			unanswered = &Ask{spans: left, layer: ask.layer}
		}
		runs = s.coded.decoder(page)
	}
	if unanswered != nil {
		x := s.held.Of(h)
		x.unanswered = append(x.unanswered, unanswered)
	}
	s.examining = true
	return func() Gathered { return Gathered{origin: origin{client: h, ask: ask}, runs: runs()} }
}

// Open returns a job that decodes the gathered runs, but for any that a client has forged.
func (s *Salvager) Open(g Gathered) func() Opened {
	if g.client != nil {
		g.runs = slices.DeleteFunc(g.runs, func(r run.Run) bool { return !s.reviewable(g.client, r) })
	}
	return func() Opened {
		opened := Opened{origin: g.origin}
		for _, r := range g.runs {
			if entries, _ := r.Open(); len(entries) > 0 { // what cannot be decoded has nothing to review
				opened.runs = append(opened.runs, OpenRun{run: r, entries: entries})
			}
		}
		return opened
	}
}

// reviewable reports whether a client's run may be examined. It needs the seal of one of the site's servers, unless the
// key for its seal is lost and its phone is retiring. That phone may have the only copy, so the operator must decide.
func (s *Salvager) reviewable(from *clients.Client, r run.Run) bool {
	span := r.Seal.Span()
	if s.history.Roster.CanVerify(r.Seal.Signer(), span) {
		return s.history.EverSealed(r)
	}
	return from.Member.Retiring && !from.Member.Revoked && span.Valid() && span.Page().Covers(span) && r.CheckParts() == nil
}

// Runs is those that the caller should pass, one by one, to Reseal and to Examine. It then calls Finish.
// While no term is open nothing can be sealed again, so there are none, and they are asked for later.
func (s *Salvager) Runs(o Opened) []OpenRun {
	if s.history.Term() == 0 {
		return nil
	}
	return o.runs
}

// Reseal gives the valid entries of an excluded run that the history lacks, in new runs for the caller to keep.
func (s *Salvager) Reseal(r OpenRun, signer run.Signer) (runs []run.Run) {
	valid := s.valid(r)
	for _, span := range valid.Minus(s.history.Ledger.Held(valid)) {
		runs = append(runs, signer.SealAll(ledger.Between(r.entries, span), run.Whole, codec.Quick)...)
	}
	return runs
}

// Examine holds for review the other events of an excluded run, unless they are in the history.
func (s *Salvager) Examine(r OpenRun) {
	if run.IsDocket(r.run.Seal.Span()) {
		s.examined[runstore.MarkOf(r.run)], s.dockets[runstore.MarkOf(r.run)] = s.queue.holdDocket(r.entries), true
		return
	}
	valid := s.valid(r)
	ids, unheld := make([]event.ID, len(r.entries)), false
	for i := range r.entries {
		e := &r.entries[i]
		ids[i] = e.ID
		s.noteUnsalvaged(e.Position, e.ID)
		if !valid.Has(e.Position) {
			if ids[i] = s.queue.holdEntry(e); e.Body != nil && !e.IsWrapper() && !s.hasBody(ids[i]) {
				unheld = true
			}
		}
	}
	s.examined[runstore.MarkOf(r.run)] = ids
	if unheld {
		s.unheld[runstore.MarkOf(r.run)] = event.Spans{r.run.Seal.Span()}
	}
	s.noteNamesOnly(r)
	if r.run.Parts().Has(run.Whole) {
		s.coded.noteExamined(runstore.ItemOf(r.run).Carries())
	}
}

// Finish ends the examination of some runs.
func (s *Salvager) Finish(o Opened) {
	s.examining = false
	switch {
	case s.history.Term() == 0:
	case o.client != nil:
		s.noteAnswered(o.client, o.ask)
	default:
		s.own = slices.DeleteFunc(s.own, func(it runstore.Item) bool { return it == o.own })
	}
}

// valid is the positions of a run that have their bodies, and that its server stamped and sealed before it was revoked.
// Each is judged alone, since a run may reach past what its sealer's revocation allows, in another server's term too.
func (s *Salvager) valid(r OpenRun) event.Spans {
	h := s.history
	seal := &r.run.Seal
	var valid event.Spans
	for i := range r.entries {
		e := &r.entries[i]
		if _, sealedInTime := h.Roster.Sealer(seal.Signer(), e.Position.Span()); sealedInTime && e.Body != nil && e.Position.Term <= h.Term() {
			valid = valid.Extend(e.Position.Span())
		}
	}
	return valid.Minus(h.Void).Minus(h.Roster.Disavowed(seal.Signer(), seal.Span(), seal.ID()))
}

// holdDocket holds the events of a docket that 0.8.0 left, and returns their ids.
func (q *Queue) holdDocket(entries []event.Entry) (ids []event.ID) {
	for i := range entries {
		ids = append(ids, q.holdUnwrapped(event.Entry{Event: entries[i].Event}).ID)
	}
	return ids
}
