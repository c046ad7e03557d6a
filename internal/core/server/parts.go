package server

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/acts"
	"lifeboat/internal/core/admission"
	"lifeboat/internal/core/auditing"
	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/compaction"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/history"
	"lifeboat/internal/core/holders"
	"lifeboat/internal/core/hubs"
	"lifeboat/internal/core/hush"
	"lifeboat/internal/core/keeping"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/lists"
	"lifeboat/internal/core/outboxes"
	"lifeboat/internal/core/planner"
	"lifeboat/internal/core/recovery"
	"lifeboat/internal/core/repair"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/core/review"
	"lifeboat/internal/core/rollcall"
	"lifeboat/internal/core/sequencer"
	"lifeboat/internal/core/syncs"
	"lifeboat/internal/core/terms"
	"lifeboat/internal/core/transfer"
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
	endsDue     time.Duration // when lost ends are next looked for
	unlockedDue time.Duration // and the writes that a rescue could not unlock
}

// airParts get messages to and from clients.
type airParts struct {
	transfers *transfer.Scheduler
	lanes     *delivery.Lanes
	sealer    *delivery.Sealer
	hush      hush.Hush
	troubles  wire.Troubles  // what pings warn of, as the host last said
	fruitless []outboxSearch // those that have found nothing since the media were last filled
}

// writeParts take a write from its phone's outbox until it is safe, in this order.
type writeParts struct {
	outboxes   *outboxes.Outboxes
	holders    *holders.Books
	intake     sequencer.Intake
	sequencer  *sequencer.Sequencer
	receipts   *replication.Receipts
	replicator *replication.Replicator
	recopier   *replication.Recopier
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
}

// upkeepParts keep old history sound, on the server's disk and on the phones.
type upkeepParts struct {
	compactor *compaction.Compactor
	repairer  *repair.Repairer
	signers   *repair.LostSigners
	accounts  *keeping.Accounts
	shares    *keeping.Shares
	large     *keeping.Large
	syncer    *syncs.Syncer

	caveatsTold clients.Notes[*session, *wire.Caveats] // to each mirror
}

// readParts answer those who read charts.
type readParts struct {
	lister        *lists.Lister
	chartGates    charts.Gates
	chartRequests charts.Requests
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
	s.reads.lister = lists.New(s.history, s.cfg.Care, s.cfg.Identity.Secret, s.fileCache, s.cfg.Release)
}

func (s *Server) loadReview() {
	r := &s.rebuild
	r.review = review.OpenQueue(s.history, s.store)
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
	w.holders = holders.New(s.clock, s.history)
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
	u.accounts = keeping.NewAccounts(s.clock, s.history, s.clients, u.compactor, s.terms)
	u.accounts.LastContact = func(line event.PhoneID) (time.Time, event.Spans) { return s.checkpoints.LastContact(line) }
	u.large = keeping.NewLarge(u.accounts, s.writes.replicator, s.air.lanes, s.air.sealer)
	u.shares = keeping.NewShares(u.large, s.cfg.Random)
	u.syncer = syncs.New(syncs.Config{
		Host: syncHost{s}, Clock: s.clock, History: s.history, Compactor: u.compactor, Accounts: u.accounts, Large: u.large, Shares: u.shares,
		Replicator: s.writes.replicator, Lanes: s.air.lanes, Sealer: s.air.sealer, Period: s.cfg.SyncPeriod, NoCustody: s.cfg.NoCustody,
	})
}

func (s *Server) loadRebuild() {
	r := &s.rebuild
	r.fetcher = recovery.NewFetcher(recovery.Config{
		History: s.history, Clients: s.clients, Pile: share.OpenPile(s.store), Hints: s.directory.opened, PageSize: s.cfg.PageSize, Workers: s.cfg.Workers,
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
