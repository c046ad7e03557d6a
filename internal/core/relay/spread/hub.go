package spread

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// So many members may owe an answer at once. One that has owed it for answerWithin no longer holds up the others.
	window       = 4
	answerWithin = 5 * time.Second
	// However quickly they answer, batches take no more than this many bytes a second: a twentieth of a 20 Mbit/s channel.
	// That is half as much again as 60 writes a second need.
	byteRate = 128 << 10
	burstFor = 8 * time.Second
	// While the air is short, one member is served at a time, and this many times more slowly.
	shortAirFactor = 16
	// A hub that is another's member has so many turns to each of a plain member's, since its own members wait behind it.
	relayTurns = 4
	// The most ranges that a hub remembers of one member. An honest one lists fewer.
	maxRemembered = 2 * wire.MaxCarriedRanges
)

// hub is the members that reconcile with this phone.
type hub struct {
	seats     []*seat       // those that have lately been in reach, in order of arrival
	warmAt    time.Duration // until then too few have come for any to be given its part
	paidUntil time.Duration // when all that has crossed would have done so at byteRate
	haul      haul
	pieces    pieces
}

// A seat is what a hub knows of one member.
type seat struct {
	Peer                    // its link is zero once it has gone
	leftAt    time.Duration // when that was
	room      wire.Room
	reads     bool
	relays    bool
	slow      bool
	walker    bool
	syncedAt  int64
	fetches   bool           // it has been told to fetch what its ward has missed
	has       stretch.Ranges // or has been sent
	passable  stretch.Ranges // those that it could hand over, and has not been asked for
	dueAt     time.Duration
	owes      bool // it has yet to answer a Spread
	owesSince time.Duration
	wanted    stretch.Ranges // by that

	bulky     stretch.Ranges // those that it could hand over in pieces, and has not been asked for
	bulkyRoom int64
	toFetch   stretch.Ranges // as of its last turn
	toGive    []load         // the same; the shortest first
	hauledAt  time.Duration
}

func (h *hub) find(link Link) *seat {
	if i := slices.IndexFunc(h.seats, func(seat *seat) bool { return seat.Link == link }); i >= 0 {
		return h.seats[i]
	}
	return nil
}

func (st *seat) due(now time.Duration) bool { return st.Link != 0 && !st.owes && now >= st.dueAt }

// leave keeps only what placement needs. A phone in a pocket will be back within a sync period.
func (st *seat) leave(now time.Duration) {
	*st = seat{Peer: Peer{Phone: st.Phone}, leftAt: now, room: st.room, relays: st.relays, slow: st.slow, syncedAt: st.syncedAt, fetches: st.fetches}
}

// FromMember takes a member's message.
func (s *Spreader) FromMember(from Peer, message *wire.Holding) error {
	if !valid(message.Passable, message.Bulky, message.Others, message.Again, message.Rest) || !validPiece(message.Piece) {
		return errMalformed
	}
	st := s.hub.find(from.Link)
	if message.Fresh || st == nil {
		st = s.seatFor(from)
	}
	st.has = st.has.Union(message.Passable).Union(message.Bulky).Union(message.Others).Minus(message.Again)
	st.passable = st.passable.Union(message.Passable)
	st.bulky, st.bulkyRoom = st.bulky.Union(message.Bulky), message.BulkyRoom
	member, _ := s.enrolment(from.Phone)
	reads := member.Role.Reads() // any other is given no more than its part
	st.reads, st.slow, st.syncedAt = reads, message.Slow, message.SyncedAt
	st.room, st.relays, st.walker = message.Room, reads && message.Relays, reads && s.fromElsewhere(message.Left)
	if message.Answers {
		s.charge(message.Bundle)
		s.keep(message.Bundle, true)
		st.passable = st.passable.Union(message.Rest.Intersect(st.wanted))
		st.owes, st.wanted = false, nil
		s.haulAnswered(st, message)
	}
	if !message.Answers || len(message.Rest) > 0 {
		s.hurry(st)
	}
	if max(len(st.has), len(st.passable), len(st.bulky)) > maxRemembered {
		return errMalformed
	}
	return nil
}

// seatFor gives a member a blank seat, in place of any that it had. It is served ahead of the others, since it may not stay.
func (s *Spreader) seatFor(p Peer) *seat {
	h := &s.hub
	if len(h.seats) == 0 {
		h.warmAt = max(h.warmAt, s.time.Now+s.turn())
	}
	h.seats = slices.DeleteFunc(h.seats, func(old *seat) bool { return old.Link == p.Link || old.Link == 0 && old.Phone == p.Phone })
	h.seats = append(h.seats, &seat{Peer: p})
	return h.seats[len(h.seats)-1]
}

// hurry gives a member another turn at once: ahead of the others if it is a walker, and otherwise after those that are due.
func (s *Spreader) hurry(st *seat) {
	st.dueAt = min(st.dueAt, s.time.Now)
	if st.walker {
		st.dueAt = 0
	}
}

// stepHub serves the members whose turn has come, as far as the air allows.
func (s *Spreader) stepHub() {
	h, now := &s.hub, s.time.Now
	h.seats = slices.DeleteFunc(h.seats, func(st *seat) bool { return st.Link == 0 && now-st.leftAt > s.longestSleep() })
	free := window
	if s.situation.AirShort {
		free = 1
	}
	var due []*seat
	for _, st := range h.seats {
		switch {
		case s.awaits(st):
			free--
		case st.due(now):
			due = append(due, st)
		}
	}
	if free <= 0 || s.situation.Rush || s.situation.Yield {
		return
	}
	slices.SortStableFunc(due, func(a, b *seat) int { return cmp.Compare(a.dueAt, b.dueAt) })
	for _, st := range due {
		if free == 0 || h.paidUntil > now {
			return
		}
		if s.serve(st); st.owes {
			free--
		}
	}
}

// awaits reports whether a member owes an answer that may yet come soon.
func (s *Spreader) awaits(st *seat) bool {
	return st.owes && s.time.Now-st.owesSince < min(answerWithin, s.turn())
}

// serve gives a member its turn. It sends nothing if neither lacks anything.
func (s *Spreader) serve(st *seat) {
	now := s.time.Now
	st.dueAt = now + s.turn()
	switch {
	case st.relays, st.walker, s.atHotspot():
		st.dueAt = now + s.turn()/relayTurns
	case now < s.hub.warmAt:
		st.dueAt = s.hub.warmAt
	}
	lacked := s.lackedBy(st)
	bundle, rest := s.batchOf(lacked)
	st.has = st.has.Union(lacked.Minus(rest))
	st.wanted = s.wantedOf(st)
	st.passable = st.passable.Minus(st.wanted)
	s.planHauls(st)
	saved := s.savedFor(st)
	if len(bundle.Stretches)+len(st.wanted)+len(saved) == 0 {
		return
	}
	if len(rest) > 0 {
		s.hurry(st)
	}
	s.charge(bundle)
	s.ask(st, &wire.Spread{Bundle: bundle, Wanted: st.wanted, Saved: saved, More: len(rest) > 0 || st.awaitsHaul()})
}

// ask sends a member a message that it must answer.
func (s *Spreader) ask(st *seat, message *wire.Spread) {
	st.owes, st.owesSince = true, s.time.Now
	s.cfg.Send(st.Link, message)
}

// lackedBy is the writes that a member should be sent in bundles.
func (s *Spreader) lackedBy(st *seat) stretch.Ranges {
	lacked := s.passable().Minus(st.has)
	if len(lacked) == 0 {
		return nil
	}
	takes := s.takenBy(st, s.mayWalk(st))
	return slices.DeleteFunc(lacked, func(r stretch.Range) bool { return !takes(r.Phone, 0) })
}

// takenBy returns a function that reports whether a member should carry a lot of an author's writes. With all set, it should
// whether or not that is placed on it.
func (s *Spreader) takenBy(st *seat, all bool) takes {
	placed := func(event.PhoneID, uint32) bool { return true }
	switch {
	case all, st.relays, s.carriesAll(st):
	case st.room == wire.RoomNone, s.time.Now < s.hub.warmAt:
		placed = func(event.PhoneID, uint32) bool { return false }
	default:
		placed = s.placement().takes(st.Phone)
	}
	return func(author event.PhoneID, lot uint32) bool {
		_, trusted := s.enrolment(author)
		return trusted && author != st.Phone && placed(author, lot)
	}
}

// placement is over the members that have room and are answering, and are not hubs.
func (s *Spreader) placement() placement {
	wards, slow := map[event.PhoneID]string{}, map[event.PhoneID]bool{}
	for _, st := range s.hub.seats {
		member, trusted := s.enrolment(st.Phone)
		if trusted && st.room != wire.RoomNone && !st.relays && !s.silent(st) {
			wards[st.Phone], slow[st.Phone] = words.WardKey(member.Ward), st.slow
		}
	}
	return placeOn(wards).sparing(slow)
}

func (s *Spreader) silent(st *seat) bool { return st.owes && s.time.Now-st.owesSince > 2*s.turn() }

// wantedOf is the writes that a member should be asked for. None is asked of two at once.
func (s *Spreader) wantedOf(st *seat) stretch.Ranges {
	st.passable = st.passable.Minus(s.unwanted())
	wanted := s.ofOthers(st.passable)
	for _, other := range s.hub.seats {
		if len(other.wanted) > 0 && !s.silent(other) {
			wanted = wanted.Minus(other.wanted)
		}
	}
	return listed(wanted)
}

// ofOthers is those of some writes that the phone may carry.
func (s *Spreader) ofOthers(ids stretch.Ranges) stretch.Ranges {
	return slices.DeleteFunc(slices.Clone(ids), func(r stretch.Range) bool {
		_, trusted := s.enrolment(r.Phone)
		return !trusted || r.Phone == s.self
	})
}

// charge counts a batch against the hub's rate.
func (s *Spreader) charge(b stretch.Bundle) {
	const signedBytes = 128 // a stretch's ids, head and signature
	s.chargeBytes(len(b.Index) + len(b.Bodies) + signedBytes*len(b.Stretches))
}

func (s *Spreader) chargeBytes(bytes int) {
	took := time.Duration(bytes) * time.Second / byteRate
	if s.situation.AirShort {
		took *= shortAirFactor
	}
	s.hub.paidUntil = max(s.hub.paidUntil, s.time.Now-burstFor) + took
}
