package server

import (
	"fmt"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

const (
	// A census of copies visits every phone, so there is this long between two for each five hundred of them.
	censusEvery = time.Second
	// One delivery of new copies is about this large at most, so that a cut link wastes little.
	recopyBytes = 2 << 20
	// A phone that has been sent copies has this long to confirm them before another is sent them too.
	recopyPatience = 5 * time.Second
	// The operator is warned once entries have been short of copies, with no gain, for this long.
	warnAfter = 10 * time.Second
	// While phones that may have copies are unheard, one part in this many of each room is left for new writes.
	reserveShare = 4
	// A page that is held in more stretches than this is copied only where it came in whole runs.
	maxRecopySpans = 256
)

// recopying brings every entry that the server holds back to its copies, when phones have left or lost theirs.
// It works by position, so it covers the page that is being filled, pages with holes, and pages whose shares are too few.
// Entries that have never had their copies are the business of copying.
type recopying struct {
	thin        event.Spans   // held entries that too few phones keep, as of the last census
	thinLone    int           // how many more there are, which cannot be copied and are too scattered to list
	thinSince   time.Duration // when that last was empty or shrank
	censusAt    time.Duration
	censusLines int // the roster's records then
}

// Thin is the entries that are on fewer than three phones and have too few shares, apart from new writes on their way there.
type Thin struct {
	Entries int    `json:"entries"`
	Warning string `json:"warning,omitempty"` // set while the server cannot put that right
}

// recopy takes a census now and then, and at once when a phone has been written off or revoked.
func (s *Server) recopy() {
	records := s.roster.Vector().Len()
	due := s.now.Mono-s.censusAt >= censusEvery*time.Duration(1+len(s.clients.All)/500) || records != s.censusLines && len(s.clients.All) < 500
	if !due || s.planner.Busy() || s.ledger.Behind() {
		return
	}
	s.censusAt = s.now.Mono
	s.censusLines = records
	s.eraseRevoked()
	if s.cfg.NoCustody {
		return
	}
	tally, album := s.tendShares()
	copies := s.census(s.history.LessApart(tally.Sound()).Union(album.Sound()))
	if len(s.thin) > 0 && !s.awaitingReports() {
		s.sendRecopies(copies, s.history.LessApart(tally.Outlives(0)))
	}
}

// awaitingReports is true for a sync period after a start, unless every phone has said what it keeps before then.
func (s *Server) awaitingReports() bool {
	return s.now.Mono-s.firstOpened < s.cfg.SyncPeriod && s.clients.Uncounted() > 0
}

// census finds the thin entries, apart from those whose shares are sound, and returns the copies that it counted.
func (s *Server) census(sound event.Spans) custody.Layers {
	short := s.history.Extent.Minus(s.unsafe).Minus(sound).Minus(s.large.crowdedOut)
	var sets []event.Spans
	for _, h := range s.clients.All {
		if len(short) > 0 && s.reliedOn(h) {
			sets = append(sets, s.clients.Kept(h, short))
		}
	}
	copies := custody.LayersOf(sets, event.SafeCopies)
	short = short.Minus(copies.Top())
	lone := s.loneBodies(short)
	before := s.thinEntries()
	s.thin = s.ledger.Held(short.Minus(lone))
	s.thinLone = s.ledger.CountHeld(lone)
	if before == 0 || s.thinEntries() < before || s.awaitingReports() {
		s.thinSince = s.now.Mono
	}
	return copies
}

func (r *recopying) thinEntries() int { return r.thin.Len() + r.thinLone }

// loneBodies is the part of a set that is in pages full of holes, and did not come in whole runs. To copy those
// bodies would take a seal and a line of every report for each.
func (s *Server) loneBodies(set event.Spans) (lone event.Spans) {
	for piece := range set.Intersect(s.history.Scattered(maxRecopySpans)).ByPage() {
		for _, span := range (event.Spans{piece}).Minus(runstore.Sum(s.runStore.InPage(piece.Page())).Whole) {
			lone = lone.Extend(span)
		}
	}
	return lone
}

// sendRecopies gives each idle keeper one delivery, of the entries with the fewest copies first. Those that could
// still be decoded come last. While phones with more of their shares may be on the way, they get only room to spare.
func (s *Server) sendRecopies(copies custody.Layers, decodable event.Spans) {
	for c := range s.clients.Online {
		overdue := s.lanes.Idle(c, delivery.Bulk) && s.now.Mono-c.Awaited > recopyPatience
		// A phone that has begun to retire still answers, but what it was sent will never count.
		if overdue || s.now.Mono < state(c).fullUntil || !c.Client.Keeps() {
			state(c).recopies = nil
		}
		state(c).recopies = state(c).recopies.Intersect(s.thin).Minus(s.clients.Kept(c.Client, state(c).recopies))
		copies.Add(state(c).recopies)
	}
	unreported := s.clients.Uncounted() > 0
	s.offerCopies(s.thin.Minus(decodable), copies, func(h *holder) int64 {
		if !unreported {
			return 0
		}
		return (h.Space.Room - notes(h).shareBytes) / reserveShare
	})
	expecting := s.site().Unheard > 0
	s.offerCopies(s.thin.Intersect(decodable), copies, func(h *holder) int64 {
		switch {
		case h.Space.Room == 0: // it has not synced, so it is not known how much its shares will take
			return h.Space.Free
		case expecting:
			return h.Space.Room / reserveShare
		}
		return 0
	})
}

// offerCopies leaves each phone some reserve, and the room for the shares that it is still to be sent, which mend a
// page in fewer bytes.
func (s *Server) offerCopies(thin event.Spans, copies custody.Layers, reserve func(*holder) int64) {
	want := s.copiable(s.withoutLarge(thin))
	made := delivery.Sources{}
	for c := range s.keepers {
		if want = want.Minus(copies.Top()); len(want) == 0 {
			return
		}
		h := c.Client
		if room := min(h.Space.Free-h.Space.Owed-reserve(h), recopyBytes); s.lanes.Idle(c, delivery.Bulk) && len(state(c).recopies) == 0 && room > 0 {
			lacked := want.Minus(s.clients.Kept(h, want)).Minus(c.Released)
			state(c).recopies = s.sendCopies(made, c, delivery.Bulk, thinnest(lacked, copies), room)
			if len(state(c).recopies) > 0 {
				c.Awaited = s.now.Mono
			}
			copies.Add(state(c).recopies)
		}
	}
}

// thinnest is the part of a set that has the fewest copies.
func thinnest(set event.Spans, copies custody.Layers) event.Spans {
	for _, layer := range copies {
		if fewer := set.Minus(layer); len(fewer) > 0 {
			return fewer
		}
	}
	return nil
}

// copiable leaves out of a set the terms whose opening is lost, which no phone could check. They stay thin, so the
// operator is told of them.
func (s *Server) copiable(set event.Spans) (can event.Spans) {
	for _, span := range set {
		if _, opened := s.roster.ServerOf(span.Term); opened {
			can = can.Extend(span)
		}
	}
	return can
}

// Thin says how much is short of copies, and warns if that is not being put right.
func (s *Server) Thin() Thin {
	t := Thin{Entries: s.thinEntries()}
	if t.Entries == 0 || s.censusAt-s.thinSince < warnAfter {
		return t
	}
	t.Warning = fmt.Sprintf("%d saved records are on fewer than three phones and in too few shares, and the server cannot make more copies. "+
		"Open the app on more phones, enrol more, or give them larger budgets.", t.Entries)
	if n := s.clients.Uncounted(); n > 0 {
		t.Warning += fmt.Sprintf(" Copies on the %d phones that have not been heard are not counted.", n)
	}
	return t
}

// waitingForCopies counts new writes that are not yet safe, and old ones that are known to have lost their copies.
func (s *Server) waitingForCopies() int {
	waiting := s.unsafe
	if len(s.large.crowdedOut) > 0 {
		waiting = waiting.Union(s.large.crowdedOut)
	}
	if s.thinEntries() == 0 || s.clients.Uncounted() > 0 {
		return waiting.Len()
	}
	return waiting.Union(s.thin).Len() + s.thinLone
}
