// Package server is the deciding code of a server: terms, stamping, the rebuild, and keeping copies thick.
// It has no socket, file, clock or goroutine: a host feeds it from one thread and acts on its Output.
package server

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/acts"
	"lifeboat/internal/core/admission"
	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/checkpoints"
	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/compaction"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/history"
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
	"lifeboat/internal/core/sitetime"
	"lifeboat/internal/core/syncs"
	"lifeboat/internal/core/terms"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// Defaults.
const (
	DefaultPageSize   = 16384
	defaultSyncPeriod = 5 * time.Minute
	defaultWorkers    = 2
)

// ErrNotStamping is returned while no term is open. The caller may try again shortly.
var ErrNotStamping = terms.ErrNotStamping

// Config is a server's identity and the site's settings.
type Config struct {
	Identity   trust.Server
	New        bool // the site has just been made, so the first term needs no roster
	Addresses  []string
	PageSize   int // rounded down to a power of two
	NoCustody  bool
	Essential  []string      // the kinds whose bodies a rebuild fetches first
	Care       census.Care   // which charts are in use; without it, phones get no list of them
	Recent     time.Duration // how far back from the last stamp a chart in use needs every record; by default four hours
	SyncPeriod time.Duration
	Workers    int // how many jobs the host runs at once
	Random     io.Reader
	// HandoverKey goes on a roster that has none, so that phones can save files for the site's servers.
	HandoverKey string
	Rehearsal   *Rehearsal // set only for the blank server of one
	// Disk names the store: it stays the same across restarts, and differs in a copy or a restored backup.
	Disk string
}

// A Conn names a connection. The host numbers them in order of arrival.
type Conn = clients.Conn

// A Send is a message for a connection, or the end of it, or both.
type Send struct {
	Conn  Conn
	Data  []byte
	Close bool
}

// A Job may run on any goroutine. What it returns must be called back on the server's thread.
type Job func() (finish func())

// Output is what the host must do.
type Output struct {
	Urgent  []Send // at once
	Durable []Send // in order, once a Sync begun after this Drain has succeeded
	Jobs    []Job
}

// A Server is one run of a server on one store.
type Server struct {
	cfg       Config
	store     store.Store
	fileCache store.FileCache
	clock     *sitetime.Clock
	now       *clock.Now // the clock's latest reading
	out       Output
	damage    repair.Log
	began     time.Duration // when the server was opened
	epoch     int           // counts reloads; a job from an earlier one is dropped
	// checkpoints outlives a reload, since it knows which were signed before the server started.
	checkpoints *checkpoints.Keeper
	memory
}

// memory is all that a reload starts afresh.
type memory struct {
	roster    *roster.Roster
	runStore  *runstore.Store
	ledger    *ledger.Ledger
	history   *history.History // those three, and which positions exist
	compactor *compaction.Compactor
	repairer  *repair.Repairer
	fetcher   *recovery.Fetcher
	filler    *recovery.Filler
	planner   *planner.Planner
	transfers *transfer.Scheduler
	lanes     *delivery.Lanes
	sealer    *delivery.Sealer

	outboxes   *outboxes.Outboxes
	intake     sequencer.Intake
	sequencer  *sequencer.Sequencer
	replicator *replication.Replicator
	receipts   *replication.Receipts
	recopier   *replication.Recopier

	sessions map[Conn]*session
	clients  *clients.Table

	terms      *terms.Terms
	roll       *rollcall.RollCall
	mustReload bool

	gate        *admission.Gate
	clones      *admission.Clones
	slips       *admission.Slips
	founding    *admission.Founding
	desk        *acts.Desk
	retirements acts.Retirements
	watched     time.Duration // when the sessions were last checked for silence

	hush          hush.Hush
	troubles      wire.Troubles // as the host last said
	wasWorking    bool          // at the last Drain; asking again for each ping would visit every waiting outbox
	accounts      *keeping.Accounts
	shares        *keeping.Shares
	large         *keeping.Large
	syncer        *syncs.Syncer
	review        *review.Queue
	salvager      *review.Salvager
	lister        *lists.Lister
	directory     directoryParts
	chartGates    charts.Gates
	chartRequests charts.Requests
}

// Open starts a server on whatever its store holds. A restart, an old backup and a blank disk are all the same to it.
func Open(st store.Store, fileCache store.FileCache, cfg Config, now clock.Now) (*Server, error) {
	if !cfg.Identity.Cert.From(cfg.Identity.Site) {
		return nil, errors.New("the server's key was not made with its site's kit")
	}
	cfg.PageSize = cmp.Or(cfg.PageSize, DefaultPageSize)
	cfg.Workers = cmp.Or(cfg.Workers, defaultWorkers)
	cfg.SyncPeriod = cmp.Or(cfg.SyncPeriod, defaultSyncPeriod)
	cfg.Random = cmp.Or(cfg.Random, rand.Reader)
	st, err := store.Preload(st, roster.IsKey)
	if err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg, store: st, fileCache: fileCache, began: now.Mono}
	s.clock = sitetime.NewClock(now, cfg.Identity.Founded)
	s.now = &s.clock.Now
	s.roster = roster.Load(st, cfg.Identity.Site)
	s.runStore = runstore.Open(st)
	s.checkpoints = checkpoints.Open(st, cfg.Identity, cfg.SyncPeriod)
	s.load()
	s.considerTerm()
	return s, nil
}

// load starts the memory afresh. The roster and the run store stay: they mirror the store, and a disk that is failing
// might not give them back.
func (s *Server) load() {
	s.memory = memory{
		roster: s.roster, runStore: s.runStore,
		sessions: map[Conn]*session{}, clients: clients.NewTable(s.roster, s.cfg.NoCustody),
	}
	s.runStore.Salvage(s.roster)
	s.history = history.Open(s.roster, s.runStore, s.fileCache)
	s.review = review.OpenQueue(s.history, s.store)
	s.salvager = review.NewSalvager(s.history, s.clients, s.review)
	s.salvager.Quarantine(&s.damage)
	s.gate = admission.NewGate(s.cfg.Identity, s.cfg.Random, s.clock, s.roster)
	s.clones = admission.NewClones(s.store)
	s.slips = admission.NewSlips(s.store, s.roster, s.cfg.Random)
	s.founding = admission.LoadFounding(s.store, s.roster, s.clients, s.slips, s.cfg.New, s.cfg.Disk)
	s.clock.Reached(max(s.cfg.Identity.Founded, s.roster.Opened()))
	for _, it := range slices.Clone(s.runStore.Items()) {
		s.clock.Reached(it.Time)
	}
	s.checkpoints.Attach(s.history)
	if s.cfg.Rehearsal != nil {
		s.history.Only = s.cfg.Rehearsal.Of
	}
	s.directory = s.newDirectoryParts()
	s.ledger = s.history.Ledger
	s.terms = terms.New(terms.Config{Identity: s.cfg.Identity, PageSize: s.cfg.PageSize, Random: s.cfg.Random}, s.clock, s.roster, s.clients)
	s.roll = rollcall.New(s.clock, s.history, s.clients, s.terms, s.cfg.SyncPeriod)
	s.desk = acts.NewDesk(s.clock, s.history, s.clients, s.terms)
	s.outboxes = outboxes.New(s.clock, s.history, s.began)
	s.sequencer = sequencer.New(s.clock, s.history, s.cfg.Essential)
	s.compactor = compaction.New(s.history, s.cfg.Workers)
	s.repairer = repair.New(s.now.Mono, s.history, s.compactor, &s.damage)
	s.fetcher = recovery.NewFetcher(recovery.Config{
		History: s.history, Clients: s.clients, Pile: share.OpenPile(s.store), Hints: s.directory.opened, PageSize: s.cfg.PageSize, Workers: s.cfg.Workers,
	})
	s.planner = s.fetcher.Planner
	s.lister = lists.New(s.history, s.cfg.Care, s.cfg.Identity.Secret)
	s.filler = recovery.NewFiller(s.history)
	s.transfers = transfer.New(carrier{s})
	s.lanes = delivery.NewLanes(courier{s}, s.clock, s.transfers, s.history, s.cfg.Workers)
	s.sealer = delivery.NewSealer(s.history, s.clients, s.cfg.Identity.Secret)
	s.replicator = replication.New(s.clock, s.history, s.clients, s.lanes, s.sealer, s.transfers)
	s.receipts = replication.NewReceipts(s.replicator)
	s.recopier = replication.NewRecopier(s.replicator)
	s.accounts = keeping.NewAccounts(s.clock, s.history, s.clients, s.compactor, s.terms)
	s.large = keeping.NewLarge(s.accounts, s.replicator, s.lanes, s.sealer)
	s.shares = keeping.NewShares(s.large, s.cfg.Random)
	s.syncer = syncs.New(syncs.Config{
		Host: syncHost{s}, Clock: s.clock, History: s.history, Compactor: s.compactor, Accounts: s.accounts, Large: s.large, Shares: s.shares,
		Replicator: s.replicator, Lanes: s.lanes, Sealer: s.sealer, Period: s.cfg.SyncPeriod, NoCustody: s.cfg.NoCustody,
	})
}

// reload drops every connection and starts again from the store, for the rare news that undoes what was believed.
func (s *Server) reload() {
	s.Commit()
	for _, conn := range slices.Sorted(maps.Keys(s.sessions)) {
		s.out.Durable = append(s.out.Durable, Send{Conn: conn, Close: true})
	}
	s.epoch++
	s.load()
}

// later runs work off the server's thread.
func (s *Server) later(work Job) {
	epoch := s.epoch
	s.out.Jobs = append(s.out.Jobs, func() func() {
		finish := work()
		return func() {
			if s.epoch == epoch {
				finish()
			}
		}
	})
}

// Tick does what time alone makes due. Call Drain after it.
func (s *Server) Tick(now clock.Now) {
	s.clock.Advance(now)
	s.ledger.Tick(s.now.Mono)
	s.watchTransfers()
	s.watchSessions()
	s.watchDisk()
}

// Drain ends a batch of inputs. Everything stamped in the batch is committed as one run.
func (s *Server) Drain(now clock.Now) Output {
	s.clock.Advance(now)
	s.repair()
	s.admit()
	s.survey()
	s.reviewHush()
	s.considerTerm()
	s.survey()
	s.Commit()
	if s.terms.Open() != 0 {
		s.tendRoster()
		s.fill()
		s.salvage()
		s.consult()
		start(s, s.roll.ReadLastShift())
		s.countCopies()
		s.replicator.SpreadIndexes()
		s.spreadCopies()
		s.recopy()
		s.spreadLarge()
		s.sendReceipts()
		s.receipts.TellSafe(s.hush.On())
		s.compactPages()
		s.sendLists()
		s.syncer.Serve(s.working)
		s.publish()
	}
	s.tendCheckpoints()
	s.decodeSymbols()
	s.pump()
	s.unpackBatches()
	for _, job := range s.ledger.Jobs(s.cfg.Workers) {
		s.later(func() func() {
			finish := job()
			return func() { finish(); s.absorbed() }
		})
	}
	s.noteSent(s.out.Urgent)
	s.noteSent(s.out.Durable)
	out := s.out
	s.out = Output{}
	return out
}

// Term is the term that the server is stamping in, or zero.
func (s *Server) Term() event.Term { return s.terms.Open() }

// Roster is the server's copy of the roster.
func (s *Server) Roster() *roster.Roster { return s.roster }
