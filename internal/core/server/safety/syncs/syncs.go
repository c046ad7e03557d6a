// Package syncs answers the routine syncs by which each phone gets its copy of what is new. It decides whose turn it is
// (this file, sharesfirst.go), which pages a phone is sent to read (sync.go, pages.go), and how much of the unfinished last page goes
// with them (tail.go, lean.go, refill.go). What a phone must keep is decided by package sharebook.
//
// Syncs are most of a site's airtime, and none of them is urgent. So the rules here are mostly ways of not sending
// something twice: once as loose entries, and again as the page that they become.
//
// Its invariants:
//  1. Phones do not sync during a rebuild. Mirrors do, since they are on a cable.
//  2. A sync is planned only just before it can be sent, so its releases rest on fresh facts.
//  3. Any index that a phone must have before it is shown a position goes ahead of that position, in the same lane.
//  4. The end of a sync states no later a time than the phone's copy really reaches. A sync counts for the promise of
//     how few phones a rebuild needs only once the phone has reported its end (record.go).
package syncs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// So many phones' syncs are queued at once.
	maxSyncing = 48
	// Syncs wait this long for pages that are about to be made, which are smaller than their entries sent any other way.
	compactPatience = 20 * time.Second
	// Taking stock for a round of syncs visits every phone, so rounds are this far apart for each hundred of them.
	roundPause = 3 * time.Millisecond
)

// A Host is what a Syncer needs of its server.
type Host interface {
	// Send sends a plan ahead of the lanes, once all that it speaks of is durable.
	Send(c *clients.Session, plan *wire.Plan)
	// SendCounts queues the directory's counts that a client lacks and has room for, given the index that it will have.
	SendCounts(c *clients.Session, indexed event.Spans, room int64)
	// Standing is what the server now says of the site.
	Standing() string
	// End adds any checkpoint to the last message of a sync, and queues that in the routine lane.
	End(c *clients.Session, last *wire.Synced)
}

// Config is the parts that a Syncer goes by and sends through.
type Config struct {
	Host       Host
	Clock      *sitetime.Clock
	History    *history.History
	Compactor  *compaction.Compactor
	Accounts   *sharebook.Accounts
	Large      *sharebook.Large
	Shares     *sharebook.Shares
	Replicator *replication.Replicator
	Lanes      *delivery.Lanes
	Sealer     *delivery.Sealer
	Period     time.Duration // between one phone's syncs
	NoCustody  bool
}

// A Syncer is the clients that have asked to sync, and what each has had.
type Syncer struct {
	Config

	phonesWaiting  clients.Queue
	mirrorsWaiting clients.Queue
	unhinderedAt   time.Duration // when syncs last had no page to wait for
	stockedAt      time.Duration // when a round last took stock

	sections   delivery.Sources // of the page that is being filled
	tailCopied int64            // when a phone last got that page, in Unix milliseconds

	phones   clients.Notes[*clients.Client, phone]
	sessions clients.Notes[*clients.Session, session]
}

// phone is what is remembered of a client from one connection to the next.
type phone struct {
	synced Record // the last whose end it has reported
	// noRoomFor is what it was sent of the page that is being filled, and did not keep. Only a refill sends that again.
	room                     int64 // that it offered when it last asked to sync; zero until then
	noRoomFor                event.Spans
	tailRefills, pageRefills backoff
	begun                    begunSync
	tailEnds                 []event.Position // where the tails of its last syncs ended, while those may have been cut
	leanAt                   time.Duration    // when its last sync was planned, if that was lean and left nothing more to do
	given                    map[string]bool  // the items of partial pages that a mirror has been sent
}

// session is what is remembered of a connection in the open term.
type session struct {
	appetite *wire.Appetite // set while it waits for a sync
	hadTail  event.Spans    // the loose entries that it has been sent; what it lacks of these, it had no room for
	hadNames event.Spans    // the large bodies in no page whose indexes it has been sent
	syncing  *Record        // the one that was last planned, until its end is reported
}

// New returns a Syncer with nobody waiting.
func New(cfg Config) *Syncer { return &Syncer{Config: cfg, sections: delivery.Sources{}} }

// Reset forgets a session's sync, at the end of its connection or of the term. If that was under way, the phone may have
// finished it, so its last one is forgotten too.
func (s *Syncer) Reset(c *clients.Session) {
	if s.sessions.Of(c).syncing != nil {
		s.phones.Of(c.Client).synced = Record{}
	}
	s.sessions.Reset(c)
}

// Forget drops what is known of a mirror that has left.
func (s *Syncer) Forget(h *clients.Client) { s.phones.Reset(h) }

// Ask takes a client's request to sync.
func (s *Syncer) Ask(c *clients.Session, appetite *wire.Appetite) {
	h := c.Client
	lastRoom := s.phones.Of(h).room
	s.phones.Of(h).room = appetite.Room
	if lastRoom == 0 {
		s.Accounts.NoteFirstSync(h)
	}
	if appetite.Room > lastRoom+lastRoom/4 {
		s.phones.Of(h).noRoomFor = nil
		s.RefillSoon(h)
	}
	s.refillTail(c, appetite)
	s.sessions.Of(c).appetite = appetite
	if h.Wired {
		s.mirrorsWaiting.Add(c)
	} else {
		s.phonesWaiting.Add(c)
	}
}

// A round is one call of Serve. It takes stock of the site for the first sync that needs that, and the rest share it.
type round struct {
	rebuilding bool
	awaited    []event.Span // the pages that are about to be made

	site     shareplan.Site
	standing string
	tally    *shareplan.RunningTally
	loose    event.Spans
	// unpaged is the large bodies that no page names, and that are not loose. Sealing makes no part of such bodies alone,
	// and a page may have been sealed before one came.
	unpaged event.Spans
}

// Serve queues the syncs whose turn has come. It asks whether the server is rebuilding only if anyone is waiting.
func (s *Syncer) Serve(rebuilding func() bool) {
	now := s.Clock.Now.Mono
	if len(s.phonesWaiting)+len(s.mirrorsWaiting) == 0 {
		s.unhinderedAt = now
		return
	}
	if now-s.stockedAt < time.Duration(s.History.Roster.Size()/100)*roundPause {
		return
	}
	r := &round{rebuilding: rebuilding()}
	if r.rebuilding || !s.Compactor.Waiting() && !s.Compactor.Running() {
		s.unhinderedAt = now
	} else if now-s.unhinderedAt < min(compactPatience, s.Period) {
		r.awaited = s.Compactor.Pending()
	}
	if len(r.awaited) > 0 && !s.NoCustody {
		return
	}
	s.mirrorsWaiting.Serve(func(c *clients.Session) bool { return s.serve(r, c) })
	turns := s.freeTurns()
	if r.rebuilding || turns <= 0 {
		return
	}
	s.phonesWaiting.Serve(func(c *clients.Session) bool {
		if s.sessions.Of(c).appetite == nil || s.begun(c) {
			return !s.paused(c) && s.serve(r, c) // it needs no new turn
		}
		turns--
		return turns >= 0 && s.serve(r, c)
	})
	s.resume(r)
}

// freeTurns is how many more phones may start to sync.
func (s *Syncer) freeTurns() int {
	turns := maxSyncing
	if s.NoCustody && len(s.Replicator.Backlog()) > 0 {
		turns = event.SafeCopies + 1 // the backlog is safe when the first few end, and syncs that run together end together
	}
	for _, c := range s.Lanes.Waiting(delivery.Routine) {
		if !c.Stalled {
			turns--
		}
	}
	return turns
}

// serve goes on with one session's sync if it can, and reports whether that session need wait no longer.
func (s *Syncer) serve(r *round, c *clients.Session) (done bool) {
	asked := s.sessions.Of(c)
	if asked.appetite != nil && !s.timing(c) && !s.awaitsAny(c.Client, r.awaited) {
		if r.tally == nil {
			s.takeStock(r)
		}
		s.plan(r, c)
	}
	return asked.appetite == nil
}

func (s *Syncer) takeStock(r *round) {
	pages, loose := s.Accounts.Catalogue()
	r.site = s.Accounts.Site()
	r.standing = s.Host.Standing()
	r.tally = s.Accounts.Tally(pages)
	r.loose = loose
	r.unpaged = s.Large.Positions().Union(s.History.Bare(s.History.Extent)).Minus(pages.Spans()).Minus(loose)
	s.stockedAt = s.Clock.Now.Mono
}

// awaitsAny reports whether a sync would send any of some pages that are about to be made. With custody off a phone is
// not sent a page that it has had, and the backlog is safe only once three have synced.
func (s *Syncer) awaitsAny(h *clients.Client, pages []event.Span) bool {
	return slices.ContainsFunc(pages, func(page event.Span) bool {
		return h.Wired || page.Term == s.History.Term() || len(s.History.Extent.Within(page).Minus(h.Holdings.Paged)) > 0
	})
}
