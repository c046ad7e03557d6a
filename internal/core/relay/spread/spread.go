package spread

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A member's turn comes this many times in a sync period. More turns would lose less in a raid, and cost a signature for each author.
const turnsInPeriod = 5

var errMalformed = errors.New("a list of carried writes beyond the protocol's limits")

// A Phone is the rest of the engine, as far as a Spreader needs it.
type Phone interface {
	// Own names the phone's own writes that may be on few others, and those of them that have large bodies.
	Own() (all, large stretch.Ranges)
	OwnWrite(event.ID) (event.Event, bool)
	// OwnSaved names those of them that are safe, and so are no longer in its outbox.
	OwnSaved() stretch.Ranges
	// CarryLimit is how many bytes of others' writes the phone may hold in all.
	CarryLimit() int64
	// BulkyRoom is how many more bytes of large bodies it has room for, beside all that records need.
	BulkyRoom() int64
	// Lock gives a new lock if the phone is not to read what it only carries, and otherwise nil.
	Lock() (*stretchstore.Lock, error)

	// SyncedAt is as in wire.Holding.
	SyncedAt() int64
	// SavedLately is the positions of the last day's records that the phone could give to another.
	SavedLately() event.Spans
	// Unsynced gives those of some positions that come after the phone's last sync.
	Unsynced(event.Spans) event.Spans
	// Lacks gives those whose entries it does not hold, and has room for.
	Lacks(event.Spans) event.Spans
}

// Config is what a Spreader is made from.
type Config struct {
	Site    trust.Key
	Secret  trust.Secret
	Roster  *roster.Roster
	Carried *stretchstore.Store
	Phone   Phone
	Period  time.Duration // between the phone's syncs
	Send    func(Link, wire.Message)
}

// A Link numbers one connection to another phone. None is zero.
type Link uint64

// A Peer is the phone at the other end of a link.
type Peer struct {
	Link  Link
	Phone event.PhoneID
}

// Time is when an input comes.
type Time struct {
	Now  time.Duration // since the host's start
	Wall int64         // the phone's clock, in Unix milliseconds
}

// A Situation is how the phone stands with the others.
type Situation struct {
	Serverless bool
	Hubs       []Peer // those that it is a member of, the best first
	Standby    bool   // it is always on and can listen, so it may become the hub
	Slow       bool   // its radio is much slower than the others'
	Rush       bool   // the server has only just gone, or come, and handshakes need the air
	Copying    bool   // first copies of its own writes are under way
	AirShort   bool
	Yield      bool  // the live view needs the air just now
	SiteTime   int64 // in Unix milliseconds
}

// A Spreader is one boot's part in spreading, as a member and as a hub.
type Spreader struct {
	cfg  Config
	self event.PhoneID

	time      Time
	situation Situation
	siteAhead int64 // how far the site's time is ahead of the phone's clock

	stock  stock
	member member
	hub    hub
	relays relays

	// These outlast a link, so that a cut transfer goes on.
	withHub  pieces
	fetching fetching
}

// New makes a Spreader that knows no peer.
func New(cfg Config) *Spreader {
	return &Spreader{cfg: cfg, self: roster.IDOf(cfg.Secret.Key())}
}

// Advance comes before each input.
func (s *Spreader) Advance(t Time) { s.time = t }

// Step ends a batch of inputs.
func (s *Spreader) Step(situation Situation) {
	s.situation, s.siteAhead = situation, situation.SiteTime-s.time.Wall
	s.noteRelays()
	if !situation.Serverless {
		s.member, s.hub.warmAt, s.stock = member{}, s.time.Now+s.turn(), stock{}
		s.withHub, s.hub.haul, s.hub.pieces = pieces{}, haul{}, pieces{}
		s.fetching = fetching{}
		return
	}
	if !situation.Copying {
		s.stockOwn()
	}
	s.stepFetching()
	s.stepMember()
	s.stepHub()
	s.stepHaul()
}

// Closed notes that a link has ended.
func (s *Spreader) Closed(link Link) {
	if s.member.hub.Link == link {
		s.member = member{}
	}
	if seat := s.hub.find(link); seat != nil {
		seat.leave(s.time.Now)
	}
}

// Helping reports whether a phone that has woken for a round should stay, since its hub may have more for it.
func (s *Spreader) Helping() bool { return s.time.Now < s.member.busyUntil }

// Backlogged reports whether some member is waiting for the air: its turn has come, or a bulky stretch has yet to cross.
func (s *Spreader) Backlogged() bool {
	waits := func(st *seat) bool {
		return st.due(s.time.Now) || st.awaitsHaul() || st.Link != 0 && st.Link == s.hub.haul.link
	}
	return s.situation.Serverless && slices.ContainsFunc(s.hub.seats, waits)
}

// turn is the time between one member's turns.
func (s *Spreader) turn() time.Duration { return s.cfg.Period / turnsInPeriod }

// enrolment finds a phone, and reports whether it is one that may be dealt with.
func (s *Spreader) enrolment(phone event.PhoneID) (_ roster.Member, trusted bool) {
	m, listed := s.cfg.Roster.Member(phone)
	return m, listed && m.Phone == phone && !m.Revoked
}

// valid reports whether some sets that came from a peer are sets, and not too long.
func valid(sets ...stretch.Ranges) bool {
	for _, set := range sets {
		if len(set) > maxListed || !set.Valid() {
			return false
		}
	}
	return true
}

// maxListed bounds the ranges in one list, so that a message with several fits.
const maxListed = wire.MaxCarriedRanges / 4

// listed is as much of a set as one list takes.
func listed(set stretch.Ranges) stretch.Ranges { return set[:min(len(set), maxListed)] }
