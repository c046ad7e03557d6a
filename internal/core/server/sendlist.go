package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func (s *Server) onAskList(c *session, m *wire.AskList) {
	if borrow := s.reads.lister.Ask(s.now.Mono, c, m, s.clock.Present()); borrow != nil {
		s.air.lanes.Add(c, delivery.Listing, delivery.Ready(borrow))
	}
}

// sendLists answers the phones that have asked for the list of charts in use.
func (s *Server) sendLists() {
	lister := s.reads.lister
	lister.Guide(s.directory.consultant.Guide())
	if !lister.Due(s.now.Mono) || s.listsMustWait() && !s.canContinueLists() {
		return
	}
	s.answerLists()
	if !lister.Due(s.now.Mono) {
		return
	}
	lacking := s.lacksRecords()
	if !lacking && lister.Cold() && !s.longFoldsMustWait() {
		start(s, lister.WarmUp(s.clock.Present(), s.sharedVersion(), s.historyNow()))
	}
	basis := lister.Basis(s.clock.Present(), string(s.stateNow()), s.sharedVersion(), lacking)
	basis.Silences = s.silences(s.rollCall())
	basis.Unsent = s.history.UnsentSum()
	if lister.Confirm(s.now.Mono, basis) {
		s.answerLists()
		return
	}
	source := s.chartSource(s.standing())
	start(s, lister.Renew(basis, s.historyNow(), source))
	s.hurryGathering()
}

// listsMustWait reports whether something is on its way that a list would have to be made again for.
func (s *Server) listsMustWait() bool {
	coming := s.working() || s.directory.consultant.Growing() && s.lacksRecords()
	return coming && !s.haveWhatListsNeed()
}

// canContinueLists reports whether a list can follow from a borrowed one. That takes only the awake phones' outboxes, and
// the records that were stamped after it.
func (s *Server) canContinueLists() bool {
	return !s.terms.Listening() && s.heardThoseAwake() && s.reads.lister.Continues(s.lacksRecords())
}

// listAwaitsBacklog reports whether apps are waiting for a first list that needs only the tail and the outboxes. Those take
// many round trips, and old pages would lengthen each. A backlog that takes longer fills the air by itself.
func (s *Server) listAwaitsBacklog() bool {
	const patience = 15 * time.Second
	return s.terms.SinceRoster() < patience && s.reads.lister.BorrowsForFirst() && s.unplacedComing()
}

// haveWhatListsNeed reports whether a list can be made though more is being fetched. That takes the awake phones' outboxes,
// the directory, and each page that the snapshot does not cover.
func (s *Server) haveWhatListsNeed() bool {
	if s.terms.Listening() || !s.heardThoseAwake() {
		return false
	}
	source := charts.Source{History: s.history, Guide: s.guide(), Care: s.cfg.Care}
	after := s.history.Extent
	if source.Lends() {
		after = after.Minus(source.Guide.Snapshot().Covers)
	}
	if s.reads.lister.Early() {
		return source.Lends() || !s.lacksRecords() // what turns up later makes the lists partial, and does not stop them
	}
	if s.directory.consultant.Growing() {
		return false
	}
	after = after.Minus(s.roster.WrittenOff()).Minus(s.history.MissingPictures()).Minus(s.history.NamedApart())
	return s.ledger.CountHeld(after) == after.Len() || source.Lends() && s.rebuild.planner.Stage() > planner.InUse && !s.ledger.Urgent()
}

// ForCare is the history as care needs it, while a rebuild still lacks old records. It is nil at any other time, if there
// is no snapshot, and until the awake phones' outboxes and the newest pages have come, and the apps' first list has been made from those.
func (s *Server) ForCare() *charts.CareView {
	if !s.lacksRecords() || !s.heardThoseAwake() || s.listsMustWait() || s.reads.lister.FirstIsComing() {
		return nil
	}
	if source := s.chartSource(s.standing()); source.Lends() {
		return source.ForCare()
	}
	return nil
}

// lacksRecords reports whether a rebuild has yet to bring some records, or to decode them or put them in order.
func (s *Server) lacksRecords() bool {
	missing, writtenOff := s.history.MissingRecords()
	return s.ledger.Deferring() || (missing > writtenOff || s.holdingBack()) && s.rebuilding()
}

// hurryGathering has the pages fetched first that a few of the charts in use still lack.
func (s *Server) hurryGathering() {
	for _, entity := range s.reads.lister.Gathering() {
		s.Hurry(entity, true)
	}
}

func (s *Server) answerLists() {
	for _, answer := range s.reads.lister.Answers(s.now.Mono) {
		s.air.lanes.Add(answer.To, delivery.Listing, s.listWithNews(answer))
	}
}

// CurrentCharts returns a function, safe on any goroutine, that names every chart which is in use, or has been written on
// from some time in Unix seconds. That is zero if a day's charts are too many to name. The function is nil until there is a
// list of the charts in use that is not partial.
func (s *Server) CurrentCharts() func() (_ []event.Entity, since int64, _ error) {
	short, judged, ok := s.reads.lister.Shortlisted()
	if !ok || s.lacksRecords() {
		return nil
	}
	lately, since := listedCharts{s}.Lately()
	view := s.ledger.View()
	return func() (current []event.Entity, _ int64, _ error) {
		current = short.Charts()
		err := view.Without(judged.Minus(lately)).Since(ledger.Mark{}).Charts(func(entity event.Entity) { current = append(current, entity) })
		return current, since, err
	}
}

// SuggestInUse has some charts judged for the next list, since a fold of the whole history has found them to be in use.
func (s *Server) SuggestInUse(entities []event.Entity) { s.reads.lister.Suggest(entities) }

// historyNow is safe on any goroutine.
func (s *Server) historyNow() census.History {
	snapshot := s.Snapshot()
	copied, unheard := snapshot.CopiedPhones(), snapshot.Unheard()
	return census.History{
		Stamps: snapshot.Stamps(), Read: snapshot.Charts(), Kin: snapshot.Kin, Ward: snapshot.Ward, Wards: snapshot.Wards(), Zone: snapshot.Zone(),
		Copied:  func(phone event.PhoneID) bool { return slices.Contains(copied, phone) },
		Unheard: func(term event.Term) []event.Unheard { return unheard[term] },
	}
}
