package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/rebuild/recovery"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file joins package recovery to the transfers, and to the parts that must hear of each run that is kept.

// survey has the planner look afresh at what the clients hold, if that is due.
func (s *Server) survey() {
	if !s.rebuild.fetcher.TimeToSurvey(s.now.Mono) {
		return
	}
	for _, h := range s.clients.All {
		s.rate(h)
	}
	s.rebuild.fetcher.Survey(s.now.Mono)
	s.makeWayForRecords()
	s.endUploads(func(u *upload) bool { return u.isHistory() && s.rebuild.planner.Outrun(u.pieces[0]) })
	for u := range s.air.transfers.Uploads() {
		if u.Kind == transfer.History && slices.ContainsFunc(uploadOf(u).pieces, s.rebuild.planner.HoldsUpLists) {
			u.Kind = transfer.Tail // it was asked for before the volumes came, and would wait with the old pages
		}
	}
	s.air.transfers.Wake()
}

// working reports whether anything that is within reach has still to be fetched or taken in.
func (s *Server) working() bool {
	s.survey()
	return s.terms.Open() == 0 || s.terms.Listening() || s.rebuild.fetcher.Busy() || s.writes.outboxes.Coming() || s.writes.holders.Coming()
}

// syncsMustWait reports whether syncs would take the air or the cores from a rebuild, or from its first readers.
func (s *Server) syncsMustWait() bool {
	return s.working() || s.directory.consultant.AwaitsDecoding() || s.servingFirstReaders()
}

// routineMustWait is the same for work that reads old bodies, as a new directory does. That also waits until they are decoded.
func (s *Server) routineMustWait() bool { return s.ledger.Deferring() || s.syncsMustWait() }

// longFoldsMustWait is the same for the snapshot and the first ordinary list, which fold every chart in use. Beside them the
// first board would get a third of the cores, and they have earlier ones to serve meanwhile.
func (s *Server) longFoldsMustWait() bool { return s.routineMustWait() || s.boardFolds.Load() > 0 }

// askHistory asks for one more piece, and returns the airtime of the request. When every piece has been asked for and
// there is still room, there may be an idle access point, so another holder is asked to help with a long one.
func (s *Server) askHistory(m *transfer.Medium, kind transfer.Kind) time.Duration {
	if !s.rebuild.fetcher.Wants(kind) {
		return 0
	}
	opening := recovery.Opening{Now: s.now.Mono, Transfers: s.air.transfers, Medium: m, Kind: kind}
	doneListening := s.terms.Last() != 0 || s.cfg.Rehearsal != nil
	if piece, ok := s.rebuild.fetcher.Next(opening, doneListening); ok {
		return s.askPieces(s.rebuild.fetcher.Batch(piece, doneListening), nil)
	}
	if u := s.air.transfers.Longest(m, kind); u != nil {
		if piece, ok := s.rebuild.fetcher.Help(opening, u, uploadOf(u).pieces[0]); ok {
			return s.askPieces([]planner.Piece{piece}, u)
		}
	}
	return 0
}

// askPieces asks one holder for some pieces, or for help with the one that another upload is bringing.
func (s *Server) askPieces(pieces []planner.Piece, helped *transfer.Upload) time.Duration {
	piece := pieces[0]
	c := clients.Of(piece.Holder).Session
	u := &upload{session: c, pieces: pieces, proofs: s.rebuild.fetcher.NeedsProofs(piece)}
	u.Helps = helped
	kind := transfer.History
	if piece.Stage.BeforeLists() || helped != nil && helped.Kind == transfer.Tail {
		kind = transfer.Tail
	}
	first, airtime := s.startUpload(u, kind)
	s.sendNow(c, s.rebuild.fetcher.Request(pieces, first))
	return airtime
}

// askedTooLittle reports whether symbols were asked for with no proofs, and their page has come to need them since.
// That is no fault of the phone's, so it must be asked again.
func (s *Server) askedTooLittle(u *upload, piece planner.Piece) bool {
	return !u.proofs && s.rebuild.fetcher.NeedsProofs(piece)
}

// takeHistory takes the answer to an upload's pieces, which is nil if it was spoiled on the way.
func (s *Server) takeHistory(u *upload, answer wire.Message) {
	if u.pieces[0].Coded() {
		symbols, _ := answer.(*wire.Symbols)
		s.takeSymbols(u, cmp.Or(symbols, &wire.Symbols{}))
		return
	}
	piece, outcome := u.pieces[0], planner.Useless
	if m, ok := answer.(*wire.Runs); ok {
		for _, r := range s.rebuild.fetcher.Believed(piece, m.Runs) {
			if added, err := s.keep(r); added || err == nil && piece.Level == run.Sliced {
				outcome = planner.Delivered
			}
		}
	}
	s.rebuild.planner.Done(piece, outcome)
}

func (s *Server) takeSymbols(u *upload, m *wire.Symbols) {
	shares := recovery.ByPage(m.Shares)
	for i, piece := range u.pieces {
		outcome := planner.Useless
		if skipped := i > 0 && len(u.pieces)-i <= m.Skipped; skipped || s.askedTooLittle(u, piece) {
			outcome = planner.Abandoned
		} else if s.rebuild.fetcher.TakeSymbols(s.now.Mono, u.session.Client.Member.Phone, piece, shares[piece.Page()]) {
			outcome = planner.Delivered
		}
		s.rebuild.planner.Done(piece, outcome)
	}
}

// keep stores a run that has been verified or made here, and tells every part that goes by the stored runs.
func (s *Server) keep(r run.Run) (added bool, err error) {
	kept, err := s.rebuild.fetcher.Keep(r)
	if err != nil {
		s.afterRepair(s.upkeep.repairer.CheckParts(r))
		return false, err
	}
	s.upkeep.accounts.NoteSize(r)
	if kept.Absorbing {
		s.directory.opened.Arrived(kept.Item, s.clock.Wall())
	}
	s.noteStamped(kept.Item.Span.Last(), kept.Item.Time)
	if kept.Absorbing { // or a page that sealing cannot improve would be sealed for ever
		s.upkeep.compactor.Consider(kept.Item.Span.Page())
	}
	return kept.Added, nil
}

// keepOwn keeps runs that this server has sealed. Each has its own index, so storing it cannot fail.
func (s *Server) keepOwn(runs []run.Run) {
	for _, r := range runs {
		_, _ = s.keep(r)
	}
}

func (s *Server) decodeSymbols() {
	for _, job := range s.rebuild.fetcher.Decode(s.now.Mono) {
		start(s, job)
	}
}

func (s *Server) onDecoded(result recovery.Decoded) {
	if s.rebuild.fetcher.FinishDecoding(result, s.keep) == recovery.Excluded {
		s.rebuild.salvager.NoteSealedLate(result.Block.Span)
	}
	s.rebuild.planner.Review(result.Block.Span.Page())
	s.decodeSymbols() // or, until the next Drain, a reader could be told of gaps
	s.air.transfers.Wake()
}

// stillFilling reports whether any hole may yet be filled from another copy of its event, or from an excluded run.
func (s *Server) stillFilling() bool { return s.rebuild.filler.Busy() || s.rebuild.salvager.Busy() }

func (s *Server) fill() {
	fetching := s.rebuild.planner.Busy()
	s.ledger.ExpectSlices(fetching)
	start(s, s.rebuild.filler.Fill(s.now.Mono, fetching, s.air.sealer.Signer()))
}

func (s *Server) onFilled(result recovery.Filled) {
	refusals := s.rebuild.filler.Finish(s.now.Mono, result)
	s.keepOwn(result.Runs)
	for _, refusal := range refusals {
		e := refusal.Entry
		if c := refusal.From; c != nil && c.Fenced {
			s.writes.receipts.Withdraw(c, e.Position)
			s.send(c, &wire.SetAside{Boot: e.ID.Boot, Counter: e.ID.Counter, Reason: "it differs from the event that was stamped under its id"})
		} else if c == nil { // it came in a file, which cannot be asked for it again
			s.rebuild.review.HoldAll([]event.Event{e.Event})
		}
	}
}
