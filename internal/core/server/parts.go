package server

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/pingrate"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/incare"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/operator/acts"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/core/server/outage/hubs"
	"lifeboat/internal/core/server/outage/reclaim"
	"lifeboat/internal/core/server/outage/relaying"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/reading/lists"
	"lifeboat/internal/core/server/reading/news"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/rebuild/recovery"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/core/server/safety/syncs"
	"lifeboat/internal/core/server/stamping/blobs"
	"lifeboat/internal/core/server/stamping/outboxes"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// memory is all that a reload starts afresh. Each part is described in its own package.
type memory struct {
	history *history.History
	roster  *roster.Roster // the history's
	ledger  *ledger.Ledger // the history's

	clients  *clients.Table
	sessions map[Conn]*session
	watched  time.Duration // when the sessions were last checked for silence

	terms *terms.Terms
	roll  *rollcall.RollCall
	relay *relaying.Relay
	// inherited is the highest term that was on the disk or that a client has brought.
	inherited event.Term

	members       memberParts
	air           airParts
	writes        writeParts
	rebuild       rebuildParts
	directory     directoryParts
	upkeep        upkeepParts
	reads         readParts
	accessLog     *auditing.Log
	heldChartKeys review.KeyRing

	wasWorking bool          // what working said at the last Drain; to ask again for each ping would visit every waiting outbox
	workedAt   time.Duration // when that was last so
	mustReload bool

	boardFolds atomic.Int32 // how many of BeginBoardFold's are not done
}

// memberParts decide who belongs to the site.
type memberParts struct {
	gate        *admission.Gate
	clones      *admission.Clones
	slips       *admission.Slips
	founding    *admission.Founding
	desk        *acts.Desk
	hubs        *hubs.List
	retirements acts.Retirements
	found       acts.Found
	holes       history.HoleKeeper
	savedScraps map[share.Name]bool
	rumours     []string      // see Search
	endsDue     time.Duration // when lost ends are next looked for
	blindDue    time.Duration // and phones that have reported on a blind spell
	unlockedDue time.Duration // and the writes that a rescue could not unlock
}

// airParts get messages to and from clients.
type airParts struct {
	transfers *transfer.Scheduler
	lanes     *delivery.Lanes
	sealer    *delivery.Sealer
	hush      pingrate.Hush
	troubles  wire.Troubles  // what pings warn of, as the host last said
	fruitless []outboxSearch // those that have found nothing since the media were last filled
}

// writeParts take a write from its phone's outbox until it is safe, in this order.
type writeParts struct {
	outboxes   *outboxes.Outboxes
	holders    *reclaim.Books
	blobs      blobs.Wants
	intake     sequencer.Intake
	sequencer  *sequencer.Sequencer
	receipts   *replication.Receipts
	replicator *replication.Replicator
	recopier   *replication.Recopier

	rebuildsPictures bool // see watchPictures
}

// rebuildParts get back the history that the server lacks.
type rebuildParts struct {
	fetcher  *recovery.Fetcher
	planner  *planner.Planner // the fetcher's
	filler   *recovery.Filler
	review   *review.Queue
	salvager *review.Salvager
	voucher  *review.Voucher
	writers  *review.Writers

	reviewDue    time.Duration // when the queue is next gone through
	findingTwins bool          // a job is under way
	unwrapDue    time.Duration // when wrappers that could not be read are tried again
}

// upkeepParts keep old history sound, on the server's disk and on the phones.
type upkeepParts struct {
	compactor *compaction.Compactor
	repairer  *repair.Repairer
	signers   *repair.LostSigners
	accounts  *sharebook.Accounts
	shares    *sharebook.Shares
	large     *sharebook.Large
	syncer    *syncs.Syncer
	inCare    *incare.Finder
	roomTight bool // pictures have lacked room since those of patients in care were last sought

	caveatsTold clients.Notes[*session, *wire.Caveats] // to each mirror
	piles       clients.Notes[*session, mirroredPile]
}

// readParts answer those who read charts.
type readParts struct {
	lister        *lists.Lister
	chartGates    charts.Gates
	chartRequests charts.Requests
	choices       *charts.Choices
	news          news.Desk
}

// load starts the memory afresh. A reload gives it the same roster and run store again: they mirror the store, and a
// disk that is failing might not give them back.
func (s *Server) load(members *roster.Roster, runs *runstore.Store) {
	runs.Salvage(members)
	options := ledger.Options{Release: s.cfg.Release}
	if s.cfg.Care != nil {
		options.Kinship, options.Refers = s.cfg.Care.Kinship, s.cfg.Care.Refers
	}
	s.memory = memory{
		history:  history.Open(members, runs, s.fileCache, options),
		roster:   members,
		clients:  clients.NewTable(members, s.cfg.NoCustody),
		sessions: map[Conn]*session{},
	}
	s.ledger, s.history.IsConnected = s.history.Ledger, s.clients.IsConnected
	s.terms = terms.New(terms.Config{Identity: s.cfg.Identity, PageSize: s.cfg.PageSize, Random: s.cfg.Random}, s.clock, s.roster, s.clients)
	s.roll = rollcall.New(s.clock, s.history, s.clients, s.terms, s.cfg.SyncPeriod)
	s.loadReview() // before any part reads the runs, since it sets aside those that a revocation excludes
	s.loadMembers()
	s.loadTime()
	s.loadRelay()
	s.checkpoints.Attach(s.history)
	if s.cfg.Rehearsal != nil {
		s.history.Only = s.cfg.Rehearsal.Of
	}
	s.loadAir()
	s.loadWrites()
	s.loadUpkeep()
	s.directory = s.newDirectoryParts()
	s.loadRebuild()
	s.loadAccessLog()
	s.loadKeys()
	s.reads.choices = charts.NewChoices()
	s.reads.lister = lists.New(s.history, s.cfg.Care, s.cfg.Identity.Secret, s.fileCache, s.cfg.Release)
}

func (s *Server) loadReview() {
	r := &s.rebuild
	r.review = review.OpenQueue(s.history, s.store)
	r.review.Gathering = func() bool { return s.cfg.Mirrored == nil && s.takingIn() || s.LastCheckDue() }
	r.voucher = review.NewVoucher(s.history)
	r.writers = review.NewWriters(s.history)
	r.salvager = review.NewSalvager(s.history, s.clients, r.review)
	r.salvager.Quarantine(&s.damage)
}

func (s *Server) loadMembers() {
	m := &s.members
	m.gate = admission.NewGate(s.cfg.Identity, s.cfg.Random, s.clock, s.roster)
	m.clones = admission.NewClones(s.store)
	m.slips = admission.NewSlips(s.store, s.roster, s.cfg.Random)
	m.founding = admission.LoadFounding(s.store, s.roster, s.clients, m.slips, s.cfg.New, s.cfg.Disk)
	m.hubs = hubs.New(s.clients)
	m.desk = acts.NewDesk(s.clock, s.history, s.clients, s.terms)
}

// loadTime keeps new stamps from being earlier than anything that is stored.
func (s *Server) loadTime() {
	s.clock.Reached(s.cfg.Identity.Founded)
	s.inherited = s.roster.Highest()
	s.noteOpened()
	for _, it := range s.history.Runs.Items() {
		s.noteStamped(it.Span.Last(), it.Time)
	}
	s.clock.NoteLoaded()
}

func (s *Server) loadAir() {
	a := &s.air
	a.transfers = transfer.New(carrier{s})
	a.lanes = delivery.NewLanes(courier{s}, s.clock, a.transfers, s.history, s.cfg.Workers)
	a.lanes.HolderKey = s.holderKey
	a.sealer = delivery.NewSealer(s.history, s.clients, s.cfg.Identity.Secret)
	a.sealer.PartBytes = s.cfg.PartBytes
}

func (s *Server) loadWrites() {
	w := &s.writes
	w.outboxes = outboxes.New(s.clock, s.history, s.began)
	w.holders = reclaim.New(s.clock, s.history)
	w.sequencer = sequencer.New(s.clock, s.history, s.cfg.Essential)
	w.replicator = replication.New(s.clock, s.history, s.clients, s.air.lanes, s.air.sealer, s.air.transfers)
	w.receipts = replication.NewReceipts(w.replicator)
	w.recopier = replication.NewRecopier(w.replicator)
}

func (s *Server) loadUpkeep() {
	u := &s.upkeep
	u.compactor = compaction.New(s.history, s.cfg.Workers)
	u.repairer = repair.New(s.now.Mono, s.history, u.compactor, &s.damage)
	u.signers = repair.FindLostSigners(s.history)
	u.accounts = sharebook.NewAccounts(s.clock, s.history, s.clients, u.compactor, s.terms)
	u.accounts.SilentBetween, u.accounts.AwaitingReports = s.silentBetween, s.awaitingReports
	u.large = sharebook.NewLarge(u.accounts, s.writes.replicator, s.air.lanes, s.air.sealer)
	u.shares = sharebook.NewShares(u.large, s.cfg.Random)
	u.shares.AirWanted, u.shares.Airtime = s.fetchingPictures, s.airtimeTo
	u.inCare = incare.New(s.ledger)
	u.shares.InCare = u.inCare.InCare
	u.syncer = syncs.New(syncs.Config{
		Host: syncHost{s}, Clock: s.clock, History: s.history, Compactor: u.compactor, Accounts: u.accounts, Large: u.large, Shares: u.shares,
		Replicator: s.writes.replicator, Lanes: s.air.lanes, Sealer: s.air.sealer, Period: s.cfg.SyncPeriod, NoCustody: s.cfg.NoCustody,
	})
}

func (s *Server) loadRebuild() {
	r := &s.rebuild
	r.fetcher = recovery.NewFetcher(recovery.Config{
		History: s.history, Clients: s.clients, Pile: share.OpenPile(s.store), Hints: s.directory.opened, PageSize: s.cfg.PageSize, Workers: s.cfg.Workers,
		Pictures: s.upkeep.inCare,
	})
	r.planner = r.fetcher.Planner
	r.filler = recovery.NewFiller(s.history)
}

// reload drops every connection and starts again from the store, for the rare news that undoes what was believed.
func (s *Server) reload() {
	s.Commit()
	for _, conn := range slices.Sorted(maps.Keys(s.sessions)) {
		s.out.Durable = append(s.out.Durable, Send{Conn: conn, Close: true})
	}
	s.epoch++
	s.load(s.roster, s.history.Runs)
}
