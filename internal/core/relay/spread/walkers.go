package spread

import (
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A phone that has come from another network may go back there, so it is given every write and not only its part. A hub knows
// such a phone by the relay that it last used: the hub has not been in touch with that one since well before.
//
// Nothing shows who will be the first to leave. So a hub that reaches only a small part of its site gives every record to all
// its members. They write only that part of the site's records, so this takes about as much air as the whole site's spreading.

const (
	// A phone is taken to be a walker for this long after it has left a relay.
	walksFor = 2 * time.Hour
	// Phones that lose a relay together may differ by this much in when they notice.
	noticedWithin = 45 * time.Second
	// Only the newest few walkers are given everything, so that a crowd of them costs little.
	maxWalkers = 4
	// A hotspot has at most so many phones, and at most half of the site's.
	mostAtHotspot = 64
	// server stands for any server, where a hub's number would be.
	server event.PhoneID = 0
)

// relays is when this phone was last in touch with each relay. For any other, that is when it started.
type relays struct {
	inTouchAt  map[event.PhoneID]time.Duration
	startedAt  time.Duration
	used, left event.PhoneID // the one that it uses or last used, and the one before
	usedAt     time.Duration // zero if there is none
	leftAt     time.Duration // the same
}

func (s *Spreader) noteRelays() {
	r, now, hubs := &s.relays, s.time.Now, s.situation.Hubs
	if r.inTouchAt == nil {
		r.inTouchAt, r.startedAt = map[event.PhoneID]time.Duration{}, now
	}
	for _, hub := range hubs {
		r.inTouchAt[hub.Phone] = now
	}
	switch {
	case !s.situation.Serverless:
		r.inTouchAt[server] = now
		r.use(server, now)
	case len(hubs) > 0:
		r.use(hubs[0].Phone, now)
	}
}

func (r *relays) use(relay event.PhoneID, now time.Duration) {
	if relay != r.used {
		r.left, r.leftAt = r.used, r.usedAt
	}
	r.used, r.usedAt = relay, now
}

// lastLeft is what the phone tells its hub of the relay before.
func (s *Spreader) lastLeft() *wire.Left {
	r := &s.relays
	if r.leftAt == 0 || s.time.Now-r.leftAt > walksFor {
		return nil
	}
	return &wire.Left{Relay: r.left, Seconds: uint32((s.time.Now - r.leftAt) / time.Second)}
}

// fromElsewhere reports whether a member was using a relay while this hub could not reach that one.
func (s *Spreader) fromElsewhere(left *wire.Left) bool {
	if left == nil || slices.ContainsFunc(s.hub.seats, func(st *seat) bool { return st.Phone == left.Relay && st.Link != 0 }) {
		return false
	}
	leftAt := s.time.Now - time.Duration(left.Seconds)*time.Second
	return leftAt > max(s.relays.inTouchAt[left.Relay], s.relays.startedAt)+noticedWithin
}

// carriesAll reports whether a member is one of the walkers that are given everything. Those leave half their room for their own part.
func (s *Spreader) carriesAll(st *seat) bool {
	newer := 0
	for _, other := range s.hub.seats[slices.Index(s.hub.seats, st)+1:] {
		if other.walker {
			newer++
		}
	}
	return st.walker && st.room == wire.RoomPlenty && newer < maxWalkers
}

func (s *Spreader) atHotspot() bool {
	seats := len(s.hub.seats)
	return seats <= mostAtHotspot && !s.situation.AirShort && 2*seats <= s.cfg.Roster.Phones()
}

// mayWalk reports whether a member is given every record because its hub is at a hotspot. The hub first waits a little, since
// even a whole site's phones do not all come at once.
func (s *Spreader) mayWalk(st *seat) bool {
	settledAt := s.hub.warmAt - s.turn() + s.turn()/relayTurns
	return st.reads && st.room == wire.RoomPlenty && s.time.Now >= settledAt && s.atHotspot()
}
