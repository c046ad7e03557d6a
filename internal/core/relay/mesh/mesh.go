package mesh

import (
	"io"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/relay/missed"
	"lifeboat/internal/core/relay/spread"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const (
	// A phone that wakes or roams usually has its server again within this time, and then troubles no hub.
	aloneAfter = 500 * time.Millisecond
	// A phone that has a server still looks for hubs for this long after it has helped a phone that has none.
	helpsFor = 5 * time.Second
	// Links to all but one hub are closed this long after they were needed. Closing them at once would take airtime from a rebuild.
	linger = time.Minute
	// longestStep is the most that one gap between inputs counts towards a timeout. A phone that was itself frozen has not
	// yet read what its peers sent meanwhile.
	longestStep = 500 * time.Millisecond
)

// A Phone is the rest of the engine, as far as a Mesh needs it.
type Phone interface {
	live.Phone
	// CarryLimit is how many bytes of others' writes the phone may hold in all.
	CarryLimit() int64
	MergeRoster([]roster.Piece) error
}

// Config is what a Mesh is made from. Every field is required.
type Config struct {
	Site    trust.Key
	Secret  trust.Secret
	Boot    uint64
	Roster  *roster.Roster
	Store   store.Store
	Carried *stretchstore.Store
	Phone   Phone
	History missed.Phone
	Table   *heard.Table
	Random  io.Reader

	// These are for package spread. Without them, the phone spreads its outbox, locks nothing, and syncs every five minutes.
	SyncPeriod time.Duration
	Spreading  spread.Phone
}

// A Link numbers one connection to another phone.
type Link uint64

// A Dial asks the host to connect to whichever of some addresses answers, and then to call Opened or Closed.
type Dial struct {
	Link      Link
	Addresses []string
}

// A Send is one message for a peer.
type Send struct {
	Link Link
	Data []byte
}

// Output is what the host must do, in this order, once the store has been synced.
type Output struct {
	Dial   []Dial
	Proved []Link // the peers on these have shown that they belong to the site
	Send   []Send
	Close  []Link // this also ends a Dial
	// Discover asks the host to look once for hubs on the local network, and to give them to Discovered.
	Discover bool
	// SeekServer says that the phone's hub has found a server, so the host should search for one now.
	SeekServer bool
	// Posts says that colleagues' writes are waiting to be taken from the View.
	Posts bool
}

// A Situation is how the phone stands with its server and its disk.
type Situation struct {
	Served  bool // a server is taking its writes
	Joining bool // it is linked to a server that is new to it or is rebuilding, and so may be slow to answer
	Routine bool // it has a server that is in a term, and is not rebuilding
	InRound bool // it has woken for a few seconds, and will then sleep again
	Halted  bool // it can promise nothing: it is not enrolled, or is revoked, or its disk is full
	Stalled Stalled
	// SiteTime is the site's time as the phone has it, in Unix milliseconds.
	SiteTime int64
}

// A Mesh is one boot's dealings with other phones.
type Mesh struct {
	cfg     Config
	self    wire.Hub
	enabled bool
	halted  bool
	inRound bool
	routine bool
	// addresses is where the host listens. Others are told of those only if the phone may be a hub.
	addresses []string
	mayRead   bool

	wall    int64
	now     time.Duration // since the host's start; it paces all that is done now and then
	running time.Duration // the part of that time in which the phone was not frozen; it drives every timeout
	started bool

	servedAt      time.Duration // when the phone last had a server, or started
	answeredAt    time.Duration // when a server's address last answered
	joinedAt      time.Duration // when it was last joining one
	serverFoundTo time.Duration // until when its hub's word that it has found one is fresh
	helpUntil     time.Duration
	lingerTo      time.Duration
	reachedTo     time.Duration // until when it is known that other phones can dial this one

	links    []*link // in order of number
	lastLink Link
	looped   []loopedMessage
	site     siteFacts

	addressNews addressNews

	known     knownHubs
	ready     readiness
	discovery discovery
	hub       hub
	holder    holder
	author    author
	channel   channelTimes
	view      *live.View
	missed    *missed.Exchange
	spreader  *spread.Spreader
	proofKeys map[event.PhoneID][]byte

	out Output
}

// New makes a Mesh that does nothing until it is enabled.
func New(cfg Config) *Mesh {
	m := &Mesh{cfg: cfg, self: wire.Hub{Phone: roster.IDOf(cfg.Secret.Key())}, proofKeys: map[event.PhoneID][]byte{}}
	m.mayRead = m.reads(m.self.Phone)
	m.openView()
	m.openMissed()
	m.openSpreader()
	m.loadHubs()
	m.readRoster()
	m.addressNews.known = cfg.Roster.Addresses()
	m.author.tally.load(cfg.Store)
	m.author.copied = m.copiedAmong(m.vouched())
	m.author.announced = m.author.copied
	return m
}

// SetEnabled says whether the host can reach other phones now. Disabling closes every link.
func (m *Mesh) SetEnabled(now clock.Now, enabled bool) {
	m.advance(now)
	if enabled && !m.enabled {
		m.servedAt = m.now
	}
	m.enabled = enabled
	if !enabled {
		m.closeAll()
	}
}

// Listening says where other phones can dial this one, and whether it is always on.
func (m *Mesh) Listening(addresses []string, powered bool) {
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return len(a) > wire.MaxAddressBytes })
	addresses = addresses[:min(len(addresses), wire.MaxAddresses)]
	if !slices.Equal(addresses, m.addresses) {
		m.reachedTo = 0
		m.discovery.searching = false // on a new network, the search begins again at its quickest
	}
	m.addresses, m.self.Powered = addresses, powered
	m.followOwnRole()
}

// SetWired says whether the phone listens on a cable.
func (m *Mesh) SetWired(wired bool) { m.self.Wired = wired }

// Self is this phone as others should know it.
func (m *Mesh) Self() wire.Hub { return m.self }

// Reached reports whether another phone has lately dialled this one.
func (m *Mesh) Reached() bool { return m.now < m.reachedTo }

// Drain ends a batch of inputs. It also returns the phone's own writes that have become copied.
func (m *Mesh) Drain(now clock.Now, s Situation) (out Output, copied stretch.Ranges) {
	m.advance(now)
	m.followOwnRole()
	if s.Halted && !m.halted {
		m.view.Clear()
	}
	m.halted, m.inRound, m.routine = s.Halted, s.InRound, s.Routine
	if s.Joining {
		m.joinedAt = m.now
	}
	if s.Served {
		m.announceServer()
		m.servedAt = m.now
	}
	if m.working() {
		m.followRoster()
		m.passOnAddress()
		m.watchLinks()
		m.watchHubs()
		m.noteStalled(s.Stalled)
		m.chooseHubs()
		m.considerDiscovery()
		for again := true; again; again = m.deliverLooped() {
			m.reportPresence()
			m.offer()
			m.flushHub()
		}
		if m.mayRead {
			m.stepView(s.SiteTime)
		}
		m.stepSpreader(s.SiteTime)
		copied = m.newlyCopied()
	} else {
		m.closeAll()
	}
	m.out.Posts = m.view.HasArrivals()
	out, m.out = m.out, Output{}
	return out, copied
}

func (m *Mesh) advance(now clock.Now) {
	since := now.Mono + now.Skipped
	if m.started {
		m.running += min(max(since-m.now, 0), longestStep)
	}
	m.wall, m.now, m.started = now.Wall, since, true
	m.cfg.Table.Advance(now)
	m.spreader.Advance(spread.Time{Now: m.now, Wall: m.wall})
	m.view.Advance(live.Time{Wall: m.wall, Now: m.now, Running: m.running})
}

func (m *Mesh) working() bool { return m.enabled && !m.halted }

// serverless reports whether the phone's writes depend on other phones.
func (m *Mesh) serverless() bool { return m.now-m.servedAt >= aloneAfter }

// needsHubs reports whether the phone's links to hubs are in use, for its own sake or another's.
func (m *Mesh) needsHubs() bool {
	return m.standsIn() || len(m.author.stalled) > 0 || m.hasNewsForHub()
}

// standsIn reports whether the phone, or one that it helps, has no server.
func (m *Mesh) standsIn() bool { return m.serverless() || m.now < m.helpUntil || m.view.Helping() }

// Busy reports whether the phone is waiting for a peer's answer, or has something of a peer's to pass on.
func (m *Mesh) Busy() bool {
	return len(m.hub.live)+len(m.hub.bulk) > 0 ||
		slices.ContainsFunc(m.author.parcels, (*parcel).underWay) ||
		slices.ContainsFunc(m.links, func(l *link) bool { return l.dialled && (l.route == nil || l.route.asking) })
}

// siteFacts is what has been worked out from the roster.
type siteFacts struct {
	vector roster.Vector
	wards  int
	phones int             // those that are still in use
	group  map[string]bool // the wards whose hubs this phone prefers; nil if it has no preference
}

// followRoster shuts out peers that have been revoked, stops showing records to those that may no longer read, and counts the
// wards and the copies again.
func (m *Mesh) followRoster() {
	if len(m.links) == 0 || m.site.vector.Len() == m.cfg.Roster.Length() {
		return
	}
	m.readRoster()
	m.author.copied = m.author.copied.Union(m.copiedAmong(m.vouched())) // a phone that lost its roster kept its proofs
	for _, l := range slices.Clone(m.links) {
		switch peer, trusted := m.member(l.peer); {
		case l.peer == 0:
		case !trusted, l.dialled && !peer.Role.Reads():
			m.close(l)
		case !peer.Role.Reads():
			m.view.Closed(live.Link(l.number))
		}
	}
}

func (m *Mesh) readRoster() {
	wards := map[string]bool{}
	phones := 0
	for _, member := range m.cfg.Roster.Members() {
		if !member.Revoked && !member.WrittenOff && !member.Retiring {
			wards[words.WardKey(member.Ward)] = true
			phones++
		}
	}
	delete(wards, "")
	m.site = siteFacts{vector: m.cfg.Roster.Vector(), wards: len(wards), phones: phones, group: groupOf(m.wardOf(m.self.Phone), wards, phones)}
}

// member finds an enrolment, and reports whether it is one that may be dealt with.
func (m *Mesh) member(phone event.PhoneID) (_ roster.Member, trusted bool) {
	member, listed := m.cfg.Roster.Member(phone)
	return member, listed && member.Phone == phone && !member.Revoked
}

// wardOf is a phone's ward, in the form in which names are compared.
func (m *Mesh) wardOf(phone event.PhoneID) string {
	member, _ := m.member(phone)
	return words.WardKey(member.Ward)
}

// spread is a time below limit that differs from boot to boot, so that phones do not all act at once.
func (m *Mesh) spread(limit time.Duration) time.Duration {
	return limit / 1024 * time.Duration(m.cfg.Boot%1024)
}
