package live

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// Topics are cut down to their limits only this often. By then a post has been round every hub, so it does not come again
	// and pass for a new one.
	trimEvery = 10 * time.Second
	// The posts are forgotten this long after they were last needed. A server that comes and goes then costs no catching up.
	keepFor = 5 * time.Minute
)

var (
	errMalformed = errors.New("a message beyond the live view's limits")
	errOutOfTurn = errors.New("posts from a server that was sent no subscription")
)

// A Phone is the rest of the engine, as far as a View needs it.
type Phone interface {
	// Outbox names the phone's own writes that are not yet safe, and those of them that have large bodies.
	Outbox() (all, large stretch.Ranges)
	// OwnWrite reads one of those.
	OwnWrite(event.ID) (e event.Event, ok bool)
	// LastSaved gives the last few writes that became safe, and the highest position of those before them.
	LastSaved() (writes []event.Event, before event.Position)
	// Settled is a position that a server had long enough for every open app to reach.
	Settled() event.Position
	// Outside gives the newest records that the phone holds and that may have no author to post them, leaving out some
	// positions. It also says which positions it looked through.
	Outside(except event.Spans) (records []event.Entry, searched event.Spans)
}

// A Link numbers one connection to another phone.
type Link uint64

// Config is what a View is made from.
type Config struct {
	Site   trust.Key
	Secret trust.Secret
	Self   event.PhoneID
	Boot   uint64
	Phone  Phone
	Table  *heard.Table
	// KeyOf finds an author's key, and reports whether it is on the roster and not revoked.
	KeyOf func(event.PhoneID) (trust.Key, bool)
	Send  func(Link, wire.Message)
}

// Shortcuts spare work where one process runs many phones through days of an outage, as a drill does.
type Shortcuts struct {
	// Check is called in place of check, so that the phones can share the checking of a post, and its memory.
	Check func(hash uint64, check func() (*Item, error)) (*Item, error)
	// Skipping reports whether hours of writes are being played at once. A hub may then spend those hours' airtime at once.
	Skipping func() bool
}

// Time is a phone's clocks.
type Time struct {
	Wall    int64         // in Unix milliseconds
	Now     time.Duration // since the host's start; it paces all that is done now and then
	Running time.Duration // the part of that time in which the phone was not frozen; it drives every timeout
}

// A Route is a link to another phone.
type Route struct {
	Link    Link
	Phone   event.PhoneID
	Dialled bool // this phone dialled it, and so the other is its hub
}

// A Situation is how the phone stands with its server and with other phones.
type Situation struct {
	Serverless bool
	Powered    bool                        // it stays on, and where it is
	SiteTime   int64                       // in Unix milliseconds
	Rush       bool                        // the phones have just lost their server, and their handshakes and first copies need the air
	Congested  bool                        // the phone's copies, or its members', are being held up
	Busy       bool                        // as a hub, it passes on so many new writes that those alone can fill a channel
	ShortOfAir bool                        // copies have lately been held up, at this hub or the phone's own
	Standby    bool                        // so many phones have dialled this one that it should be ready to take over from their hub
	Members    int                         // how many have
	IsMember   func(event.PhoneID) bool    // whether a phone has dialled this one
	SameDevice func(hub, member Link) bool // whether two links with one phone do not lead to it and to its clone
	Routes     []Route                     // to hubs, the best first
	Stagger    time.Duration               // how long this phone waits to change hubs, since all lose theirs together
	Lag        time.Duration               // how long hubs' answers have lately taken
	Offering   Offering
}

// A View is one boot's part in the live view.
type View struct {
	// Topics gives a write's topics, each once. The host sets it before any input. A phone without it takes no part.
	Topics    func(*event.Event) []post.Topic
	Shortcuts Shortcuts

	cfg  Config
	time Time
	// clock dates what has been heard. Unlike Time.Now, it runs on while the device is suspended.
	clock time.Duration

	serverless bool // no server relays for the phone
	congested  bool
	busy       bool
	shortOfAir bool
	unservedAt time.Duration // by Time.Running, when the phone last had no server at all
	keepUntil  time.Duration
	trimAt     time.Duration
	hub        bool // the phone subscribes to everything, and answers for who has been heard
	onServer   bool // the View is a Server's

	peers          []*peer
	uplink         *peer         // the hub that it subscribes at and posts to; nil if it has none
	server         *serverLink   // nil while the phone is connected to none
	latest         []*Item       // a hub's newest posts
	hubServedUntil time.Duration // until when its hub's word that it has found a server holds
	watches        uint32        // the number of the last Watch

	moveAt     time.Duration // it subscribes at another hub no sooner than this
	hurryUntil time.Duration // unless staff are waiting for an answer, which they are until this

	pool     pool
	heard    map[event.PhoneID]hearing
	fetched  map[post.Topic]bool // the topics that a member has been asked for since the last trim
	unposted event.Position      // the last that any peer has named; see Unposted
	outside  outsideRecords
	tables   tables
	calls    calls
	author   author
	screens  screens
	shown    shownPosts
	window   window
	apart    apartness
	delay    time.Duration // the longest that the window has held back any member's batch
}

// A peer is the phone at the other end of a link.
type peer struct {
	Route
	in, out  streams
	offset   time.Duration // its clock is ahead of View.clock by at least this
	spokeAt  time.Duration // by View.clock; zero if it has said nothing
	failedAt time.Duration // by Time.Running, when it last left a Watch unanswered
	owesNext bool          // it waits for a NextPosts
	pull     flight        // the part of its own backlog that it has been asked for
	served   bool          // in the last round of batches
	apart    bool          // it has lost a group of phones, by its last batch
	bridges  bool          // it has a server, by its last batch
	// reliesUntil is how long its last word that no server relays for it holds.
	reliesUntil time.Duration

	table       heard.Exchange
	toldVersion int // the table's, when the peer was last offered its news
	saidGoodbye bool
	origin      int64 // the site's time when Time.Now read zero, as its last table had it; zero if none has come

	calls waitingCalls
	feed  feed   // what it subscribes to here
	watch *watch // what this phone subscribes to there; nil if nothing
}

// New makes a View with no posts.
func New(cfg Config) *View {
	v := &View{cfg: cfg, clock: time.Millisecond}
	v.Clear()
	return v
}

// TopicsOf is Topics, or gives none on a phone that takes no part.
func (v *View) TopicsOf(e *event.Event) []post.Topic {
	if v.Topics == nil {
		return nil
	}
	return v.Topics(e)
}

// Clear forgets every post and subscription.
func (v *View) Clear() {
	v.pool, v.heard, v.fetched = newPool(), map[event.PhoneID]hearing{}, map[post.Topic]bool{}
	v.unposted, v.outside, v.tables.relays = event.Position{}, newOutsideRecords(), false
	v.author, v.hub, v.uplink, v.keepUntil = author{}, false, nil, 0
	v.shown, v.latest = nil, nil
	for _, p := range v.peers {
		p.feed, p.watch = feed{}, nil
	}
}

// Advance gives the time. It comes before any other input.
func (v *View) Advance(t Time) {
	passed := max(t.Now-v.time.Now, 0)
	const longestSleep = 30 * 24 * 3600 * 1000 // a clock that was years out must not overflow this one
	if byWall := time.Duration(min(t.Wall-v.time.Wall, longestSleep)) * time.Millisecond; v.time.Wall != 0 && byWall > passed+time.Second {
		// The wall clock may only have been set forward, and the peers' clocks have then not moved.
		for _, p := range v.peers {
			p.offset -= byWall - passed
		}
		passed = byWall
	}
	v.clock += passed
	v.time = t
}

// Receive takes a Watch, a Posts, a NextPosts or one of a relay's messages from a peer that has proved itself. After an error the link must be closed.
func (v *View) Receive(from Route, message wire.Message) error {
	if v.Topics == nil {
		return nil
	}
	p := v.peer(from)
	p.spokeAt = v.clock
	v.keepWatchThrough(p)
	switch message := message.(type) {
	case *wire.Watch:
		return v.onWatch(p, message)
	case *wire.Posts:
		return v.onPosts(p, message)
	case *wire.Table:
		return v.onTable(p, message)
	case *wire.Confirm:
		v.onConfirm(p, message)
	case *wire.Confirmed:
		v.onConfirmed(p, message)
	case *wire.Calls:
		v.onCalls(p, message)
	case *wire.Called:
		v.onCalled(p, message)
	case *wire.Goodbye:
		v.onGoodbye(p)
	case *wire.NextPosts:
		v.onNextPosts(&p.feed)
	}
	return nil
}

func (v *View) peer(r Route) *peer {
	i := slices.IndexFunc(v.peers, func(p *peer) bool { return p.Link == r.Link })
	if i < 0 {
		i, v.peers = len(v.peers), append(v.peers, &peer{Route: r})
	}
	return v.peers[i]
}

// Closed notes that a link has ended.
func (v *View) Closed(l Link) {
	v.peers = slices.DeleteFunc(v.peers, func(p *peer) bool { return p.Link == l })
	if v.uplink != nil && v.uplink.Link == l {
		v.uplink = nil
	}
}

// Helping reports whether a phone with no server relies on this one.
func (v *View) Helping() bool {
	return slices.ContainsFunc(v.peers, func(p *peer) bool { return v.time.Now < p.reliesUntil })
}

func (v *View) active() bool { return v.serverless || v.Helping() }

// Step ends a batch of inputs, and sends whatever is due.
func (v *View) Step(s Situation) {
	if v.Topics == nil {
		return
	}
	if s.Serverless {
		v.unservedAt = v.time.Running
	}
	crowded := s.Serverless && s.Members > cellPhones/2
	if crowded && !v.window.crowded {
		v.startSlowly()
	}
	v.window.crowded = crowded
	v.serverless, v.congested = s.Serverless || v.staysWithHub(), s.Congested
	v.shortOfAir, v.busy = s.ShortOfAir, s.Busy
	v.outside.due = v.outside.due || !v.serverless
	v.keepWatch(s)
	v.measureApartness(s)
	if !v.active() {
		v.rest()
		return
	}
	v.keepUntil = v.time.Now + keepFor
	v.chooseRole(s)
	v.chooseUplink(s)
	v.findOutside()
	v.postOwnWrites(s.Offering)
	for _, p := range v.peers {
		v.renewWatch(p, s.Stagger)
	}
	replies := v.repliesDue()
	v.sendTables()
	v.sendBatches()
	v.sendReplies(replies)
	v.sayGoodbye()
	v.trim()
}

// rest ends the phone's subscriptions at its peers, since a server relays for it.
func (v *View) rest() {
	v.uplink = nil
	for _, p := range v.peers {
		if p.watch != nil {
			v.endWatch(p)
		} else if p.Dialled {
			p.feed = feed{}
		}
	}
	v.sendBatches()
	if v.keepUntil != 0 && v.time.Now >= v.keepUntil {
		v.Clear()
	}
}

// chooseRole makes the phone a hub while others subscribe here or may, and until it has passed on all that they posted.
func (v *View) chooseRole(s Situation) {
	if s.Standby || slices.ContainsFunc(v.peers, func(p *peer) bool { return !p.Dialled && p.feed.started }) {
		v.setHub(true)
	} else if up := v.uplink; up != nil && up.feed.all && !up.feed.waiting() && !s.IsMember(up.Phone) { // see joinedTo
		v.setHub(false)
	}
}

func (v *View) setHub(hub bool) {
	if hub != v.hub {
		v.hub, v.author = hub, author{ready: hub}
		clear(v.heard)
		if v.outside.due = true; hub {
			v.Relay()
		}
		if v.uplink != nil {
			v.startWatch(v.uplink)
		}
	}
}

func (v *View) room() int {
	if v.hub {
		return hubBytes
	}
	return memberBytes
}

func (v *View) trim() {
	if v.time.Now < v.trimAt && !v.pool.overfull(v.room()) {
		return
	}
	v.trimAt = v.time.Now + trimEvery
	before := v.pool.bytes
	v.pool.trim(v.room())
	clear(v.fetched)
	if v.pool.bytes < before {
		for _, p := range v.peers {
			p.feed.dropLost(&v.pool)
		}
	}
}
