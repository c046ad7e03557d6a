package server

import (
	"cmp"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file joins package guidance to the phones and the planner.

// defaultRecent is how far back a chart in use needs every record.
const defaultRecent = 4 * time.Hour

// directoryParts is the parts of package guidance.
type directoryParts struct {
	offers     *guidance.Offers
	publisher  *guidance.Publisher
	consultant *guidance.Consultant
	counter    *guidance.Counter
	opened     *guidance.Opened
	gleaner    *guidance.Gleaner
	trove      *guidance.Trove
	asked      int // how many phones were sending parts of the guide when it last looked for more
}

func (s *Server) newDirectoryParts() directoryParts {
	care, keys := s.cfg.Care, s.directoryKeys()
	d := directoryParts{offers: &guidance.Offers{}}
	relics := guidance.RelicsIn(s.store)
	d.trove = guidance.OpenTrove(s.history, relics, keys, s.Unsafe)
	d.consultant = guidance.NewConsultant(s.history, d.offers, d.trove)
	d.gleaner = guidance.NewGleaner(s.history, d.offers, d.trove)
	d.publisher = guidance.NewPublisher(s.history, d.offers, d.gleaner, care, s.cfg.Identity.Secret, s.directoryKey)
	d.counter = guidance.NewCounter(s.history, d.offers, relics, keys, func(entity event.Entity) directory.Tag { return charts.TagOf(care, entity) })
	d.opened = guidance.NewOpened(s.history, d.consultant, s.cfg.Care, s.now, cmp.Or(s.cfg.Recent, defaultRecent))
	return d
}

func (s *Server) directoryKeys() directory.Keys {
	return append(directory.Keys{s.cfg.DirectoryKey}, s.cfg.EarlierDirectoryKeys...)
}

// directoryKey is that of the kit in force, since a replacement is made with that one while a change of kit is unfinished.
func (s *Server) directoryKey() directory.Key {
	keys := s.directoryKeys()
	return keys[min(s.kitsAhead(), len(keys)-1)]
}

// A directoryAsk is what an AskDirectory is for. One of each can be under way.
type directoryAsk int

const (
	forGuide directoryAsk = iota + 1
	forCounts
	forCheckpoints
	forGleaning
)

// stillAsking reports whether such a transfer is under way, once any from a phone that has stalled is given up.
// Charts wait for the guide, so that is not taken from a slow phone either, while there is history to fetch instead.
func (s *Server) stillAsking(what directoryAsk) bool {
	s.endUploads(func(u *upload) bool {
		return u.directory == what && (u.session.Stalled || what == forGuide && u.session.Client.Slow() && s.rebuild.planner.Busy())
	})
	return s.uploading(func(u *upload) bool { return u.directory == what })
}

func (s *Server) askDirectory(from *client, what directoryAsk, wanted directory.Holding) {
	kind := transfer.Outboxes
	if what == forGuide && len(wanted.Snapshot) > 0 { // it is large, and no chart can be given before the outboxes are in
		kind = transfer.History
	}
	first, _ := s.startUpload(&upload{session: from.Session, directory: what, parts: wanted}, kind)
	s.sendNow(from.Session, &wire.AskDirectory{Read: first, Wanted: wanted})
}

func (s *Server) takeDirectory(u *upload, answer wire.Message) {
	from := u.session.Client
	m, ok := answer.(*wire.Directory)
	if !ok {
		m = &wire.Directory{}
	}
	switch u.directory {
	case forGuide:
		start(s, s.directory.consultant.Take(from, u.parts, m.Parts))
	case forCounts:
		s.directory.counter.Take(from, m.Parts)
	case forCheckpoints:
		s.takeCheckpoints(from, m.Checkpoints)
	case forGleaning:
		start(s, s.directory.gleaner.Take(from, m.Parts))
	}
	s.rebuild.fetcher.Resurvey()
}

// guide is as much of the directory as has come.
func (s *Server) guide() directory.Guide {
	return s.directory.consultant.Guide().Counting(s.directory.counter.Shortfalls())
}

// consult takes the directory back from the phones. It waits until most have said what they hold.
func (s *Server) consult() {
	if s.terms.Listening() {
		return
	}
	s.countAbsent()
	s.glean()
	consultant := s.directory.consultant
	survey := guidance.Survey{At: s.rebuild.fetcher.SurveyedAt(), Fetching: s.rebuild.planner.Busy(), Arriving: !s.awakeHaveAnswered()}
	if s.cfg.Care == nil || !consultant.Due(survey) {
		return
	}
	if missing, _ := s.history.MissingRecords(); missing == 0 {
		start(s, consultant.Conclude(s.rebuilding))
	} else {
		s.askForGuide()
	}
}

// askForGuide asks several phones at once, since at a large site each has only a few of the parts.
func (s *Server) askForGuide() {
	const mostAsked = 8
	var coming directory.Holding
	asked := 0
	if s.stillAsking(forGuide) {
		for u := range s.air.transfers.Uploads() {
			if uploadOf(u).directory == forGuide {
				coming = coming.Plus(uploadOf(u).parts)
				asked++
			}
		}
	}
	if asked > 0 && asked == s.directory.asked { // none has ended, and to seek again would visit every phone
		return
	}
	for ; asked < mostAsked; asked++ {
		from, wanted := s.directory.consultant.Seek(s.clients.All, coming)
		if from == nil {
			break
		}
		s.askDirectory(from, forGuide, wanted)
		coming = coming.Plus(wanted)
	}
	s.directory.asked = asked
}

func (s *Server) onGuideUnpacked(result guidance.Unpacked) {
	s.directory.consultant.Add(result)
	s.rebuild.fetcher.Resurvey()
}

func (s *Server) onSnapshotCompared(result guidance.Compared) {
	s.directory.consultant.Finish()
	if result.Differs {
		s.reads.lister.Distrust()
		s.damage.Note(result.Span, guidance.ErrSnapshotDiffers)
	}
}

// countAbsent finds out whose the pages are that have not come, and what snapshots have of them, once the phones in reach have no more to give.
func (s *Server) countAbsent() {
	if s.wasWorking || s.rebuild.planner.Busy() || !s.awakeHaveAnswered() {
		return
	}
	counter := s.directory.counter
	if from, wanted := counter.Seek(s.clients.All); from != nil && !s.stillAsking(forCounts) {
		s.askDirectory(from, forCounts, directory.Holding{Counts: wanted})
	}
	start(s, counter.Count(s.now.Mono))
	if from, wanted := s.directory.gleaner.Seek(s.clients.All); from != nil && !s.directory.consultant.Growing() {
		s.askForSnapshot(from, wanted)
	}
}

// stillProving reports whether decoding, a checkpoint, the counts or a snapshot are about to change what the server says.
func (s *Server) stillProving() bool {
	decoding := s.directory.consultant.AwaitsDecoding() || s.directory.consultant.Unpacking()
	return decoding || s.checkpoints.Busy() || s.terms.Open() != 0 && (s.directory.counter.Busy(s.clients.All) || s.directory.gleaner.Busy(s.clients.All))
}

func (s *Server) sendParts(c *session, parts []directory.Part) {
	if len(parts) > 0 {
		s.air.lanes.Add(c, delivery.Routine, delivery.Ready(&wire.Directory{Parts: parts}))
	}
}

// Publishing reports whether a phone that has synced is waiting for parts of the directory to be made.
func (s *Server) Publishing() bool { return s.directory.publisher.Busy() }

func (s *Server) publish() {
	if s.directory.publisher.Due(s.reads.lister.Wanted()) && !s.longFoldsMustWait() {
		start(s, s.directory.publisher.Publish(listedCharts{s}, s.sendParts))
	}
}

// listedCharts gives a snapshot the same charts as phones' lists have.
type listedCharts struct{ s *Server }

func (c listedCharts) InUse(read event.Spans) (census.Shortlist, event.Spans, bool) {
	return c.s.reads.lister.InUse(c.s.now.Mono, read)
}

func (c listedCharts) Lately() (event.Spans, int64) {
	return charts.Source{History: c.s.history, Guide: c.s.guide(), Care: c.s.cfg.Care}.Lately(c.s.clock.Present() / 1000)
}

func (c listedCharts) History() census.History { return c.s.historyNow() }

// Hurry has the pages that a chart lacks fetched ahead of others, because someone has opened it: whole, or only
// their essentials. A chart in the snapshot needs none of its old pages, unless it is still wanted once the others in
// use have theirs.
func (s *Server) Hurry(entity event.Entity, whole bool) {
	if whole {
		s.HurryPictures(entity)
	}
	if !s.rebuild.planner.Busy() && s.ledger.Queued() == 0 {
		return
	}
	guide := s.directory.consultant.Guide()
	_, inSnapshot := guide.Snapshot().Charts[entity]
	lent := inSnapshot && (s.rebuild.planner.Stage() <= planner.InUse || !s.heardEnough())
	if !whole && (lent || s.directory.consultant.Growing()) {
		return
	}
	level := run.Index | run.Essential
	if whole {
		level = run.Whole
	}
	pages := s.ledger.PagesOf(entity).Union(guide.Listed(charts.TagOf(s.cfg.Care, entity)))
	changed := s.directory.opened.Await(pages, level, s.rebuild.fetcher.Has)
	// A page whose volume no phone has brought could be any chart's. If most are like that, there is nothing to put first.
	unlisted := s.history.Extent.Minus(s.ledger.Known()).Minus(guide.Covered())
	if !s.directory.consultant.Growing() && unlisted.Len() < guide.Covered().Len() {
		changed = s.directory.opened.Await(unlisted, run.Index|run.Essential, s.rebuild.fetcher.Has) || changed
	}
	if changed {
		s.rebuild.fetcher.Resurvey()
	}
}

// HurryInUse is Hurry for a chart in use that could not be given early. Its recent records come with the recent pages,
// but for those in a page that looks old because it ends with imported ones.
func (s *Server) HurryInUse(entity event.Entity, chart Chart) {
	if !chart.Spared {
		s.Hurry(entity, false)
	}
	since := s.directory.opened.RecentSince(s.clock.Wall())
	var passedOver event.Spans
	for i := range chart.Entries {
		if e := &chart.Entries[i]; e.Body == nil && e.Stamped >= since {
			if end, known := s.history.StampedAt(e.Position.Page()); known && end < since {
				passedOver = passedOver.Union(event.Spans{e.Position.Span()})
			}
		}
	}
	if s.directory.opened.Await(passedOver, run.Whole, s.rebuild.fetcher.Has) {
		s.rebuild.fetcher.Resurvey()
	}
}

// EarlyChart is ThinChart for a reader who can be told that a chart has only what care needs, while the site is
// rebuilding or has gaps.
func (s *Server) EarlyChart(entity event.Entity, thin event.Thinner) func() (Chart, error) {
	site := s.standing()
	source := s.chartSource(site)
	if !site.Unsettled() || !s.heardThoseAwake() || s.cfg.Care == nil {
		return source.Reader(entity, thin)
	}
	return source.EarlyReader(entity, thin, s.directory.opened.RecentSince(s.clock.Wall()))
}

// ChartsAwaitPhones reports whether no chart can be given yet, but as a partial one, because phones or their outboxes are still coming.
// It is also true for the second or two in which the phones' first list is made, which must not share the cores with long folds.
func (s *Server) ChartsAwaitPhones() bool {
	return s.rebuilding() && (!s.heardThoseAwake() && !s.heardEnough() || s.reads.lister.FirstIsComing())
}

// ChartsFarOff reports whether so many writes have still to come that ChartsAwaitPhones will be true for seconds more.
func (s *Server) ChartsFarOff() bool {
	const secondsOfWrites = 100_000
	return s.writes.outboxes.Owed() > secondsOfWrites && s.ChartsAwaitPhones()
}

// heardThoseAwake reports whether the phones that are awake have answered, and their outboxes have come. An early chart
// claims nothing of the others.
func (s *Server) heardThoseAwake() bool {
	return s.reads.chartGates.Early.Passes(s.terms.Open(), func() bool { return s.awakeHaveAnswered() && !s.unplacedComing() })
}

// awakeHaveAnswered does not wait for the roll call, which at night takes a whole sync period.
func (s *Server) awakeHaveAnswered() bool {
	return s.roll.Over() || s.terms.RollCallAge() >= rollcall.StragglerGrace
}
