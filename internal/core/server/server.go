package server

import (
	"cmp"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/core/server/operator/move"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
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
	Copy       bool // the new site's folder is not the one that was made for it, so the original may have been served
	Addresses  []string
	PageSize   int // rounded down to a power of two
	PartBytes  int // of bodies, at which a page is sealed in parts; by default 8 MiB
	NoCustody  bool
	Essential  []string      // the kinds whose bodies a rebuild fetches first
	Care       census.Care   // which charts are in use; without it, phones get no list of them
	Recent     time.Duration // how far back from the last stamp a chart in use needs every record; by default four hours
	SyncPeriod time.Duration
	Workers    int // how many jobs the host runs at once
	Random     io.Reader
	// Topics gives a write's topics. Without it, hubs are not told which charts the API has just written on.
	Topics func(*event.Event) []post.Topic
	// ClosePageAfter is how long a page may stay open at a quiet site. The default is a day.
	ClosePageAfter time.Duration
	// HandoverKeys open what phones lock for the site's servers. The first is that of this server's kit, and the rest are
	// earlier kits'. The public half of the last goes on a roster that has none.
	HandoverKeys []*ecdh.PrivateKey
	// Dealer makes the keys with which phones unlock servers, and lock their rescue files.
	Dealer    *unlock.Dealer
	Rehearsal *Rehearsal // set only for the blank server of one
	// DirectoryKey locks the parts of the directory that name patients.
	DirectoryKey directory.Key
	// EarlierDirectoryKeys are those of the kits before this server's, the latest first.
	EarlierDirectoryKeys directory.Keys
	// DiskBehind, if set, reports whether too much has been put in the store that is not yet synced.
	DiskBehind func() bool
	// Release is the program's. Indexes that another release stored are made again.
	Release string
	// Stopped is set if the store is only being read. No more history can come, so none is held back to await it.
	Stopped bool
	// Mirrored goes with Stopped if the store is a running mirror's. LogElsewhere then takes what would go in the access log, and
	// is told whether it is a reading that may be made over and over.
	Mirrored     *report.Mirrored
	LogElsewhere func(e access.Entry, routine bool)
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
	// MayWait is how long a host may hold an urgent message back, to send it with the connection's next. One Drain's
	// urgent messages for a connection all have the same.
	MayWait time.Duration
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
	cfg         Config
	store       store.Store
	fileCache   store.FileCache
	clock       *sitetime.Clock
	now         *clock.Now // the clock's latest reading
	out         Output
	damage      repair.Log
	began       time.Duration // when the server was opened
	jobsOut     int           // how many jobs the host has not finished
	epoch       int           // counts reloads; a job from an earlier one is dropped
	openPage    openPage
	leaving     leaving
	rivalKeys   rivalKeys
	moves       *move.Watch
	groupsDealt bool   // a phone of 0.7.0 has been given its groups' secrets, and the roster is yet to say so
	lateDeal    int64  // as stored under lateDealKey, in Unix milliseconds
	caller      string // whose request is being run; see OnBehalfOf
	door        admission.Door
	// checkpoints outlives a reload, since it knows which were signed before the server started.
	checkpoints *checkpoints.Keeper
	contacts    *clients.Contacts
	watcher     func(Standing, func() int) // see WatchStanding
	memory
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
	if cfg.Care != nil {
		cfg.Care = census.Contained{Care: cfg.Care}
	}
	st, err := store.Preload(st, roster.IsKey)
	if err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg, store: st, fileCache: fileCache, began: now.Mono, moves: move.Open(st)}
	s.clock = sitetime.NewClock(now, cfg.Identity.Founded)
	s.now = &s.clock.Now
	members := roster.Load(st, cfg.Identity.Site)
	members.TrustKit(cfg.Identity.Cert.Lineage)
	runs := runstore.Open(st)
	s.checkpoints = checkpoints.Open(st, cfg.Identity, s.directoryKey, cfg.SyncPeriod)
	s.contacts = clients.OpenContacts(st)
	s.load(members, runs)
	s.considerTerm()
	return s, nil
}

// Tick does what time alone makes due. Call Drain after it.
func (s *Server) Tick(now clock.Now) {
	s.clock.Advance(now)
	s.ledger.Tick(s.now.Mono)
	s.watchTransfers()
	s.watchSessions()
	s.watchDisk()
	s.reads.news.Tidy(s.now.Mono)
}

// Drain ends a batch of inputs. Everything stamped in the batch is committed as one run.
func (s *Server) Drain(now clock.Now) Output {
	s.clock.Advance(now)
	s.repair()
	s.admit()
	s.survey()
	s.reviewHush()
	s.considerTerm()
	s.survey() // again, in case opening a term has made one due
	s.stampDeliveries()
	s.Commit()
	if s.terms.Open() != 0 {
		s.reviewKeepers()
		s.tendRoster()
		s.tendKeys()
		s.tendHolders()
		s.fill()
		s.salvage()
		s.consult()
		start(s, s.roll.ReadLastShift())
		s.countCopies()
		s.writes.replicator.SpreadOutlines(s.pressure)
		s.writes.replicator.SpreadIndexes()
		s.spreadCopies()
		s.recopy()
		s.spreadLarge()
		s.resumePiles()
		s.writes.replicator.CallMirrors()
		s.sendReceipts()
		s.writes.receipts.TellSafe()
		s.compactPages()
		s.relay.Tend()
		s.sendLists()
		s.upkeep.syncer.Serve(s.syncsMustWait)
		s.publish()
		s.tendAccessLog()
	}
	s.tendCheckpoints()
	s.decodeSymbols()
	s.pump()
	s.unpackBatches()
	s.absorb()
	s.unwrap()
	s.watchPictures()
	s.fillTurns()
	s.noteSent(s.out.Urgent)
	s.noteSent(s.out.Durable)
	out := s.out
	s.out = Output{}
	return out
}

// Term is the term that the server is stamping in, or zero.
func (s *Server) Term() event.Term { return s.terms.Open() }

// BeforeFirstTerm reports whether the server has opened no term since it started.
func (s *Server) BeforeFirstTerm() bool { return s.terms.Last() == 0 }

// Roster is the server's copy of the roster.
func (s *Server) Roster() *roster.Roster { return s.roster }
