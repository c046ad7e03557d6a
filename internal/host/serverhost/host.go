package serverhost

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/diskstore"
)

// Why a host cannot answer.
var (
	ErrSpare       = errors.New("this server is a spare")
	ErrStandby     = errors.New("this machine is the standby")
	ErrDiskFull    = errors.New("the server cannot write to its disk")
	ErrUnavailable = errors.New("the server is starting or stopping; try again shortly")
)

// Config is what a host needs. Only Dir and Listen are required.
type Config struct {
	Dir    string
	Kit    *kit.Kit // makes a replacement of a blank folder
	Listen string
	URLs   []string // given to phones; by default, worked out from Listen
	Peers  []string // other servers, beyond those on the roster
	// Mirror makes a server that only copies the leader, and never takes over.
	Mirror bool
	// SiteLost has the server begin to take the place of a lost site, unless it is doing so already.
	SiteLost bool
	// Machine is what this one calls itself to the site's other servers.
	Machine string
	// Trial keeps a standby from taking over, while it is being prepared.
	Trial bool
	MDNS  bool
	// CallPhones has the server call each address of its subnet while phones may not know its own. It brings native phones
	// back where multicast is blocked. It is off by default, since on a borrowed network it looks like a scan, and should be
	// turned on when such phones do not find a server that has moved. See journal/a-new-router.md.
	CallPhones bool
	Copy       string // a folder, which may come and go, for a continuous encrypted copy
	Card       []byte // if set, it goes beside the copy, with this program
	Release    string // the program's version
	// Server has the deciding code's settings. The host fills in Identity, New, Addresses, Workers and Random.
	Server server.Config
	// Mount returns the handler for every path but those of links and peers.
	Mount   func(*Host) http.Handler
	Workers int // by default, one for each core
	Clock   clock.Source
	Dialer  link.Dialer // reaches other servers
	Disk    diskstore.Options
	// DiskSpace gives the bytes that are free in a folder, and in all. By default it asks the system.
	DiskSpace func(dir string) (free, total uint64)
	// TakePort opens the port at Listen. By default it asks the system.
	TakePort func(network, address string) (net.Listener, error)
	// Interfaces lists the machine's addresses. By default it asks the system.
	Interfaces func() ([]net.Addr, error)
	// FindServers searches once for the site's servers. By default it asks by multicast DNS, if MDNS is set.
	FindServers func(context.Context) []string
	// Listening, if set, is told the address once the port is taken.
	Listening func(address string)
	// Opened, if set, is given the deciding code each time that this server comes to lead, before any input.
	Opened func(*server.Server)
	// Turn, if set, is given each turn of the leader's loop to run, so that it can be timed.
	Turn func(work func())
	// WrapStore, if set, is put between the server and its store.
	WrapStore func(store.Store) store.Store
	// SampleRetry is how often it looks whether the daily sample of a rehearsal is due. The default is an hour.
	SampleRetry time.Duration
	Log         *slog.Logger
}

func (c Config) withDefaults() Config {
	if c.Clock == nil {
		c.Clock = clock.System()
	}
	if c.TakePort == nil {
		c.TakePort = net.Listen
	}
	if c.Interfaces == nil {
		c.Interfaces = net.InterfaceAddrs
	}
	c.Workers = cmp.Or(c.Workers, runtime.GOMAXPROCS(0))
	c.SampleRetry = cmp.Or(c.SampleRetry, defaultSampleRetry)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	c.Server.Random = rand.Reader
	c.Server.Workers = c.Workers
	c.Server.Release = c.Release
	return c
}

// A Host is one running server. Its methods are safe for concurrent use.
type Host struct {
	cfg        Config
	folder     *folder.Server
	lock       *lock
	dealer     *unlock.Dealer
	store      *watchedStore
	web        *web
	urls       atomic.Pointer[[]string] // given to phones
	network    network
	peers      *peer.Watcher
	usb        *usbcopy.Keeper // nil without Config.Copy
	root       trust.Secret    // the kit's, if it was given, until the copy has been read
	prepared   *folder.Standby // nil unless the folder was prepared as a standby
	waiting    atomic.Bool     // it is one still, and has not been called
	resting    atomic.Bool     // it is a mirror, and has no need to ask other servers anything
	relief     relief
	tookOver   time.Time // when it last did, as a spare or a standby
	protection atomic.Pointer[Protection]
	loss       atomic.Pointer[folder.SiteLoss]
	callsOut   mirrorCalls   // a leader's
	callsIn    incomingCalls // a mirror's
	contact    contactWatch  // a mirror's
	rehearsals rehearsals
	restarting context.Context // ended by restart, whose cause is a NewKit
	restart    context.CancelCauseFunc
	// serverRevoked is set before anything is sent that follows a server's revocation.
	serverRevoked atomic.Bool
	spareTurns    turnWatch           // a spare's reviews, which wait for its engine
	readingCopy   *semaphore.Weighted // see ReadCopy

	mu      sync.Mutex
	role    role
	changed chan struct{} // closed, and replaced, when the role changes
}

// A role has a core while the host leads, a mirror while it is a spare, a standby while it is that, and none in between.
type role struct {
	core      *core
	mirror    *phonehost.Host
	following string
	callers   *callers // the mirror's or the standby's
	standby   *standby
}

// Open takes the folder and the port. Phones that come before Run has read the store are kept waiting.
func Open(cfg Config) (*Host, error) {
	h := &Host{cfg: cfg.withDefaults(), changed: make(chan struct{}), readingCopy: semaphore.NewWeighted(1)}
	h.restarting, h.restart = context.WithCancelCause(context.Background())
	var err error
	cfg.Disk.Remember = usbcopy.Remember
	h.folder, err = folder.OpenServer(cfg.Dir, cfg.Kit, cfg.Disk, checkKitByRoster)
	if err != nil {
		return nil, err
	}
	if cfg.Kit != nil {
		h.root, h.network.byKit = cfg.Kit.Root(), cfg.Kit.Network
	}
	h.network.calling.Store(cfg.CallPhones)
	h.cfg.Kit = nil
	h.openRehearsals()
	h.callsIn.waiting = make(chan transport.Link, 1)
	h.contact.began, h.contact.last = h.wall(), folder.LastContact(cfg.Dir)
	if err := h.loadSiteLoss(); err != nil {
		return nil, errors.Join(err, h.folder.Close())
	}
	if h.SiteLoss().Stage == folder.NotLost {
		h.prepared = folder.LoadStandby(cfg.Dir)
	}
	if h.lock, err = newLock(h.folder, h.prepared != nil && !h.cfg.Mirror); err != nil {
		return nil, errors.Join(err, h.folder.Close())
	}
	if err := h.listen(); err != nil {
		return nil, errors.Join(err, h.folder.Close())
	}
	if cfg.Listening != nil {
		cfg.Listening(h.Address())
	}
	return h, nil
}

// useDisk makes the parts of the host that need the folder's key, and then lets in everything that waits for them.
func (h *Host) useDisk() {
	h.store = &watchedStore{Store: h.folder.Store, reserve: h.openReserve()}
	if h.cfg.WrapStore != nil {
		h.store.Store = h.cfg.WrapStore(h.folder.Store)
	}
	h.dealer = h.folder.Identity.Dealer()
	h.rehearsals.update(func(state *Rehearsals) { h.folder.LoadRehearsals(state) })
	h.usb = h.newKeeper()
	h.waiting.Store(h.standsBy())
	h.peers = peer.NewWatcher(peer.Config{
		Identity: h.folder.Identity.Server, URL: h.URL, Standing: h.standing, Standby: h.waiting.Load, Dialer: h.cfg.Dialer, Log: h.cfg.Log,
		Machine: h.cfg.Machine, Mirror: h.cfg.Mirror, AtRest: h.resting.Load,
	})
	close(h.lock.opened)
}

// Run serves until ctx ends or the server cannot go on. Then it syncs, and lets go of the folder and the port.
func (h *Host) Run(ctx context.Context) error {
	ctx, cancel := h.untilNewKit(ctx)
	defer cancel()
	following, stopFollowing := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() { h.followAddress(following) })
	follower.Go(func() { h.callPhones(following) })
	if h.cfg.Mirror {
		follower.Go(func() { h.watchContact(following) })
	}
	err := h.fetchKey(ctx)
	if !h.Locked() {
		err = h.runUnlocked(ctx)
	}
	stopFollowing()
	follower.Wait()
	h.web.close()
	h.lock.turning.Lock()
	defer h.lock.turning.Unlock()
	h.lock.stopped = true
	return cmp.Or(errors.Join(err, h.folder.Close()), context.Cause(h.restarting))
}

// runUnlocked plays the server's roles until ctx ends or it cannot go on.
func (h *Host) runUnlocked(ctx context.Context) error {
	stopCopy := func() {}
	startCopy := sync.OnceFunc(func() { stopCopy = h.startCopy(ctx) })
	if !h.waiting.Load() { // a standby reads no stick until it is called
		startCopy()
	}
	watching, stopWatching := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { h.mindKey(watching) })
	watcher.Go(func() { h.sampleDaily(watching) })
	watcher.Go(func() { h.keepReserve(watching) })
	err := h.takeRoles(ctx, startCopy)
	stopWatching()
	watcher.Wait()
	h.rehearsals.close()
	stopCopy()
	h.peers.Close()
	return err
}

// Do calls f with the server to itself, and returns once all that f saw or did is durable.
// While f runs nothing is stamped, so it must be quick.
func (h *Host) Do(ctx context.Context, f func(*server.Server)) error {
	return h.onceResumed(ctx, f, (*core).do)
}

// Peek is Do without the wait for the disk. What f sees may be lost in a power cut, so it is only for gauges.
func (h *Host) Peek(ctx context.Context, f func(*server.Server)) error {
	return h.onceResumed(ctx, f, (*core).peek)
}

// Attach serves a link that did not come through the host's port, as those of a drill's fast-forwarded history do.
func (h *Host) Attach(ctx context.Context, conn transport.Link) error {
	if h.Locked() {
		go h.askPhone(conn)
		return nil
	}
	c, err := h.awaitCore(ctx)
	if err == nil {
		go c.serve(conn)
	}
	return err
}

// Identity is the server's key, and what it knows of its site. It has no secret while the server is locked.
func (h *Host) Identity() trust.Server {
	if h.Locked() {
		return h.folder.Public.Server
	}
	return h.folder.Identity.Server
}

// Folder is the server's data folder.
func (h *Host) Folder() *folder.Server { return h.folder }

// Release is the program's version.
func (h *Host) Release() string { return h.cfg.Release }

// Dir is the path of the server's data folder.
func (h *Host) Dir() string { return h.folder.Dir }

// Now reads the server's clocks.
func (h *Host) Now() clock.Now { return h.cfg.Clock() }

// URL is the address that phones are given.
func (h *Host) URL() string { return (*h.urls.Load())[0] }

// Address is where the server is listening.
func (h *Host) Address() string { return h.web.port.Addr().String() }

// NamedURLs is Config.URLs, as they stand after any change of the machine's address.
func (h *Host) NamedURLs() []string { return (*h.urls.Load())[:len(h.cfg.URLs)] }
