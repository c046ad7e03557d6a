package phone

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// Defaults.
const (
	DefaultBudget     = 64_000_000 // see BudgetFor
	DefaultSyncPeriod = 5 * time.Minute
	mirrorSyncPeriod  = 3 * time.Second
	// idleSyncPeriod is that of a mirror which saves data, while nothing changes. Its server sends it what is new, or wire.SyncSoon.
	idleSyncPeriod = 2 * time.Minute
)

// Config is a phone's policy. The zero value is the default.
type Config struct {
	Budget int64 // all bytes on disk; writes that are not yet safe may pass it
	// LeastBudget is how far the budget may fall when the storage refuses a write. With none, it does not fall.
	LeastBudget int64
	SyncPeriod  time.Duration
	SyncJitter  time.Duration
	MaxAge      time.Duration // older bodies are dropped, unless they are the phone's duty
	Scope       Scope         // so are those of other charts; nil keeps the whole site
	// Strict has the phone apply those two at once to the newest records too. It then holds less, but a raid can take a day's
	// records. Tests set it to leave few copies. See journal/spreading.md.
	Strict bool
	// KeepAll has the phone keep every page readable, in place of shares. That is for one that is locked away. A phone
	// with no KeepAll, MaxAge or Scope keeps the last day readable, within a sixth of its budget.
	KeepAll bool
	// Recalls is groups of kinds, such as those that say where a patient is. A write of such a kind says that it has seen
	// the entity's old entries of the same group, so that it replaces them and raises no conflict.
	Recalls [][]string
	// Ties is the kinds that join or part charts, or undo that. A write of any kind says that it has seen its entity's old ones.
	Ties []string
	// LeaveUnreadableWrites has Open go on without those of the outbox that the disk cannot read, instead of failing.
	// They stay on the disk, and the next boot that can read them sends them.
	LeaveUnreadableWrites bool
	// FormsEndWithBoot says that the host never sends a form again after a restart, so that forms need not be stored.
	FormsEndWithBoot bool
	// CopiedWhileRunning says that the store is a copy, and that the boot which made it may be going on elsewhere.
	CopiedWhileRunning bool
	Zone               string // the phone's own time zone, which a site that has none takes
	Random             io.Reader
}

// Output is what the host must do, once the store has been synced.
type Output struct {
	Send    [][]byte
	Peers   mesh.Output
	Notices []Notice
	Charts  []Chart
	// Damaged names the writes that have left the outbox because the disk has damaged them.
	Damaged []event.ID
	// Warnings are for the log: what the phone could not read, and copies that it had to give up.
	Warnings []string
	// Hangup, if set, is why the host must close the link and call Disconnected.
	Hangup error
}

// A Notice says that a write has reached a state.
type Notice struct {
	ID       event.ID
	State    event.State
	Position event.Position
	Reason   string
}

// A Phone is one boot of the engine on one store.
type Phone struct {
	cfg         Config
	shortcuts   Shortcuts
	store       store.Store
	id          identity
	mirror      *trust.Cert
	savesData   bool // see SaveData
	batteryLow  bool
	kept        keptElsewhere
	state       state
	roster      *roster.Roster
	runStore    *runstore.Store
	shares      *share.Store
	directory   *directory.Store
	checkpoints *checkpoint.Store
	outbox      *outbox
	mesh        *mesh.Mesh
	newWrites   newWrites
	carried     *stretchstore.Store
	lockedAt    int64 // when the carried writes were last looked over for old ones, by the wall clock
	charts      *charts
	remnants    remnants
	settled     settled
	heard       *heard.Table
	lastNamed   lastNamed
	recall      recall
	accessLog   accessLog
	role        role
	user        User
	signedIn    roster.Carer // as the roster had the user when they gave their PIN
	link        *link        // nil while there is no connection
	rehearsal   *rehearsal   // nil unless one is under way on that connection
	begun       begun        // of earlier connections
	sentTo      string       // where a spare last said that the leader is

	siteStanding  *wire.SiteStanding // a mirror's
	onServersDisk bool               // see NoteServersDisk
	pile          []share.Parked     // likewise

	agreed         *trust.KitCode // see KitAgreed
	acquaintances  *acquaintances // nil until the first note is made
	firstDaysUntil int64          // see firstDaysKey; zero once they are over

	siteClock  siteClock
	clockWatch clockWatch
	fenceHeard time.Duration // when a server in the highest term last spoke; negative if none has
	keptAt     time.Duration // what fenceHeard was when the phone was last sent copies to keep, or zero
	schedule   schedule
	pruning    pruning
	ceiling    ceiling
	purging    purging
	faults     faults
	reads      readPace
	durability durability

	sweep       sweep
	foreign     foreign
	disproved   map[share.Block]bool // shares that have failed their proofs since this boot
	sharesMoved bool                 // this sync has changed the shares, so another may do more

	timer    *quiet.Timer // nil unless the phone sleeps by itself
	quiet    quiet.Decision
	presence presence

	out Output
}

// Open starts a new boot of an enrolled or enrolling phone.
// After store.ErrUnreadable nothing has been changed, and it may be called again.
func Open(st store.Store, cfg Config) (*Phone, error) {
	id, err := loadIdentity(st)
	if err != nil {
		return nil, err
	}
	return open(st, cfg, id)
}

// OpenMirror starts a holder that proves itself with a server's key, keeps everything, and writes nothing.
func OpenMirror(st store.Store, server trust.Server, random io.Reader) (*Phone, error) {
	cfg := Config{Budget: math.MaxInt64 / 1000, SyncPeriod: mirrorSyncPeriod, Random: random}
	p, err := open(st, cfg, identity{Site: server.Site, Secret: server.Secret})
	if err == nil {
		p.mirror = &server.Cert
		p.pile = share.ParkedIn(st)
		p.roster.TrustKit(server.Cert.Lineage)
		p.withholdExcluded()
	}
	return p, err
}

// NoteServersDisk says that a mirror's store is on its server's own disk, and would die with that.
func (p *Phone) NoteServersDisk() { p.onServersDisk = true }

func open(st store.Store, cfg Config, id identity) (*Phone, error) {
	purging := loadPurging(st)
	if id.retired && eraseAgain(st) {
		purging.purgedAt = 0
	}
	st, err := store.Preload(st, neededAtBoot)
	if err != nil {
		return nil, err
	}
	cfg.Budget = cmp.Or(cfg.Budget, DefaultBudget)
	cfg.SyncPeriod = cmp.Or(cfg.SyncPeriod, DefaultSyncPeriod)
	cfg.Random = cmp.Or(cfg.Random, rand.Reader)
	var boot [8]byte
	if _, err := io.ReadFull(cfg.Random, boot[8-event.BootBits/8:]); err != nil {
		return nil, err
	}
	p := &Phone{cfg: cfg, store: st, id: id, roster: roster.Load(st, id.Site), runStore: runstore.Open(st), shares: share.Open(st), fenceHeard: -1}
	next := event.ID{Phone: roster.IDOf(id.Secret.Key()), Boot: binary.BigEndian.Uint64(boot[:]), Counter: 1}
	p.outbox, err = openOutbox(st, next, cfg)
	if err != nil {
		return nil, err
	}
	p.loadAnchored()
	p.loadSettled()
	p.carried = stretchstore.Open(st)
	p.accessLog = openAccessLog(st)
	p.charts = openCharts(st)
	p.remnants = openRemnants(st)
	for _, err := range p.outbox.unread {
		p.noteDamage("a write of the outbox is kept for a later start: " + err.Error())
	}
	for _, line := range st.Damage() {
		p.out.Warnings = append(p.out.Warnings, "this phone's store is damaged, so writes that no server had may be lost: "+line)
	}
	p.purging = purging
	p.directory = directory.Open(st)
	p.checkpoints = checkpoint.Open(st)
	p.runStore.Salvage(p.roster)
	p.shares.Settle(p.isSound)
	p.sweep = newSweep(p.shares)
	p.recall = recall{searched: map[string]bool{}, found: map[subject]event.Spans{}}
	p.siteClock = loadSiteClock(st)
	_ = pack.Load(st, agreedKey, &p.agreed)               // most phones have none
	_ = pack.Load(st, acquaintancesKey, &p.acquaintances) // if they are lost, the phone starts afresh
	_ = pack.Load(st, firstDaysKey, &p.firstDaysUntil)    // few phones have one
	if cfg.LeastBudget > 0 {
		_ = pack.Load(st, ceilingKey, &p.ceiling) // few phones have one
	}
	p.startBoot(next.Boot)
	if cfg.CopiedWhileRunning {
		p.disownLastBoot()
	}
	p.withholdExcluded()
	p.openMesh()
	return p, nil
}

// neededAtBoot picks the records without which a phone must not start. Runs, shares, carried writes and the directory
// are read when they are wanted, and a server sends a checkpoint again. For the outbox, see Config.LeaveUnreadableWrites.
func neededAtBoot(key string) bool {
	return !runstore.IsKey(key) && !directory.IsKey(key) && !checkpoint.IsKey(key) && !share.IsKey(key) && !stretchstore.IsKey(key) && !access.IsKey(key) &&
		!strings.HasPrefix(key, outboxPrefix) && !strings.HasPrefix(key, receiptPrefix)
}

// Write records an event. It is local once the store has been synced. An error means that it was refused.
func (p *Phone) Write(now clock.Now, w event.Write) (event.ID, error) {
	if p.mirror != nil {
		return event.ID{}, errMirror
	}
	if p.id.retired {
		return event.ID{}, ErrRetired
	}
	if err := w.Check(); err != nil {
		return event.ID{}, err
	}
	notice, repeated, err := p.recorded(w)
	if err != nil {
		return event.ID{}, err
	}
	if !repeated {
		if w, err = p.asAuthored(w, p.outbox.next); err != nil {
			return event.ID{}, err
		}
		notice = p.outbox.add(event.Event{Time: p.SiteTime(now), Kind: w.Kind, Entities: w.Entities, Seen: p.seenOf(w), Fields: p.fieldsOf(w, now), Body: w.Body}, w.Form)
	}
	p.out.Notices = append(p.out.Notices, notice)
	return notice.ID, nil
}

// Drain ends a batch of inputs.
func (p *Phone) Drain(now clock.Now) Output {
	p.reads.judge(now)
	p.noteDrain()
	p.decideOnSleep(now)
	p.reread(now)
	p.sweepShares(now)
	p.followRole()
	p.outbox.offerAgain(p.roster.Accepted) // only a write that is sent gets a receipt
	p.drainMesh(now)
	p.tendCarried(now)
	p.keepToBudget(now)
	p.purge(now)
	p.watchClock(now)
	p.tendAcquaintances(now)
	if l := p.link; l != nil && l.welcomed {
		if l.ackDue {
			p.acknowledge()
		}
		p.exchangeTables(now)
		p.passOnRoster()
		p.reportCarried(now)
		p.report(now)
		p.reportListening()
		p.askForNews(now)
		p.reportKit()
		p.submit(now)
		p.sendAccesses()
		if l.echo.asked {
			p.returnEcho(now)
		}
		if len(p.out.Send) > 0 {
			p.acknowledge()
			p.returnEcho(now)
			l.spoke = now.Mono
		}
		p.exchangePosts(now)
	}
	p.drainRehearsal()
	out := p.out
	p.out = Output{}
	return out
}

func (p *Phone) send(m wire.Message) { p.out.Send = append(p.out.Send, wire.Encode(m)) }

// SetBudget changes how much the phone may keep.
func (p *Phone) SetBudget(bytes int64) {
	p.cfg.Budget = cmp.Or(bytes, DefaultBudget)
	p.pruning.overfull = false
}

// Roster is the phone's copy of the roster.
func (p *Phone) Roster() *roster.Roster { return p.roster }

// RunStore is the history that the phone holds.
func (p *Phone) RunStore() *runstore.Store { return p.runStore }

// Addresses is where to look for a server.
func (p *Phone) Addresses() []string {
	addresses := p.roster.Addresses()
	for _, url := range []string{p.sentTo, p.id.URL} {
		if url != "" && !slices.Contains(addresses, url) {
			addresses = append(addresses, url)
		}
	}
	return addresses
}
