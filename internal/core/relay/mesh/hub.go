package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Wi-Fi charges for each turn on the air, however little it carries. So offers go to each holder in batches. They come
	// often enough that a holder's radio does not doze between two.
	flushEvery = 150 * time.Millisecond
	// Each batch takes so many bytes of backlogs and photos, counting every copy. That is about a quarter of a 20 Mbit/s
	// channel. Their authors wait for each part's replies, so this paces them all. See bulkpace.go for a quicker channel.
	bulkPerFlush = 48 << 10
	// An honest author has fewer offers than this waiting at a hub.
	maxWaiting = 64
	// A member is dropped once its Present is this late.
	memberGrace = 75 * time.Second
)

// A hub is the phones that have dialled this one, and what is waiting to be passed between them.
type hub struct {
	members    []*link // in order of arrival
	live, bulk []waitingOffer
	flushAt    time.Duration
	pace       bulkPace
	crew       crew
	air        air
}

// A seat is what a hub knows of one member.
type seat struct {
	self    wire.Hub
	tooLong int           // as in wire.Present
	idle    bool          // likewise
	heardAt time.Duration // by Mesh.running

	told         advice
	activeUntil  time.Duration // it has had no server, or made an offer, shortly before this
	refusedUntil time.Duration // likewise, a holder has not taken one of its offers

	// As an author:
	waiting int            // how many of its offers are queued
	awaited []awaitedReply // from holders, to those that have been passed on
	replies []wire.Reply   // those that have come, which go to it together
	replyAt time.Duration  // by Mesh.running, when they go even if others are still awaited; zero for never

	// As a holder:
	forwards  []wire.Forward
	batches   []time.Duration // by Mesh.running, when each that it has yet to answer was sent
	owes      bool            // it has been sent a batch, and has not answered
	owesSince time.Duration   // by Mesh.running
	late      bool
	mayBeLost bool // when the crew was last chosen, it had not been heard since several holders fell silent
}

type waitingOffer struct {
	from *link
	*wire.Offer
}

func (m *Mesh) fromMember(l *link, message wire.Message) error {
	if present, ok := message.(*wire.Present); ok {
		return m.onPresent(l, present)
	}
	if l.seat == nil {
		return errOutOfTurn
	}
	l.seat.heardAt = m.running
	switch message := message.(type) {
	case *wire.Offer:
		return m.onOffer(l, message)
	case *wire.Replies:
		m.passReplies(l, message)
		return nil
	case *wire.Probe:
		m.answerProbe(l)
		return nil
	}
	return errOutOfTurn
}

func (m *Mesh) onPresent(l *link, present *wire.Present) error {
	if present.Self.Phone != l.peer || !present.Self.Valid() || len(present.Holders) > wire.MaxNamed {
		return errMalformed
	}
	h := &m.hub
	if l.seat == nil {
		l.seat = &seat{}
		h.members = append(h.members, l)
	}
	if !l.seat.self.Equal(present.Self) {
		l.seat.self = present.Self
		h.crew.stale = true
		m.Discovered([]wire.Hub{present.Self})
	}
	l.seat.heardAt = m.running
	h.noteFull(l, present.TooLong)
	if l.seat.idle = present.Idle; !present.Idle {
		l.seat.activeUntil = m.now + m.presentInterval(false)
	}
	answer := m.crewMessage()
	for _, holder := range present.Holders {
		if h.memberOf(holder) != nil {
			answer.Here = append(answer.Here, holder)
		} else {
			answer.Away = append(answer.Away, holder)
		}
	}
	m.tellCrew(l, answer)
	return nil
}

func (m *Mesh) onOffer(l *link, offer *wire.Offer) error {
	if len(offer.To) > crewSize || !validPart(offer.Part) {
		return errMalformed
	}
	if l.seat.waiting >= maxWaiting || len(l.seat.awaited) >= maxAwaited {
		return errFlood
	}
	l.seat.waiting++
	l.seat.activeUntil = m.now + presentEvery
	m.helpUntil = m.now + helpsFor
	if offer.Bulk {
		m.hub.bulk = append(m.hub.bulk, waitingOffer{l, offer})
	} else {
		m.hub.live = append(m.hub.live, waitingOffer{l, offer})
	}
	return m.showOffered(l, offer)
}

func validPart(p wire.Part) bool {
	return len(p.Data) > 0 && len(p.Data) <= wire.MaxPart && p.Size > 0 && p.Size <= stretch.MaxPacked && p.Offset >= 0 && p.Offset <= p.Size-len(p.Data)
}

// memberOf is the newest link from an enrolment, or nil.
func (h *hub) memberOf(phone event.PhoneID) *link {
	for _, l := range slices.Backward(h.members) {
		if l.peer == phone {
			return l
		}
	}
	return nil
}

func (h *hub) leave(l *link) {
	h.members = slices.DeleteFunc(h.members, func(other *link) bool { return other == l })
	// Its live offers are still passed on: they may be the last that a destroyed phone wrote.
	h.bulk = slices.DeleteFunc(h.bulk, func(o waitingOffer) bool { return o.from == l })
	for _, a := range l.seat.awaited {
		a.crossing.end()
	}
	l.seat.late, h.crew.stale = true, true
}

// flushHub sends the next batch, if it is time. A hub that has been idle sends at once.
func (m *Mesh) flushHub() {
	h := &m.hub
	if !m.bulkMayGoEarly() && m.now < h.flushAt {
		return
	}
	m.reviewCrew()
	offers := h.live
	if !m.congested() || !h.pace.awaited { // on a full channel, one batch of bulk is on the air at a time
		h.pace.awaited = h.pace.awaited || len(h.bulk) > 0
		offers = slices.Concat(offers, h.takeBulk())
	}
	h.live = nil
	for _, o := range offers {
		m.address(o)
	}
	for _, l := range h.members {
		if len(l.seat.forwards) > 0 {
			h.flushAt = m.now + flushEvery
			m.sendForwards(l)
		}
		m.tendReplies(l)
	}
}

func (h *hub) takeBulk() []waitingOffer {
	n := 0
	for bytes := 0; n < len(h.bulk) && bytes < bulkPerFlush; n++ {
		bytes += len(h.bulk[n].Part.Data) * len(h.bulk[n].To)
	}
	taken := slices.Clone(h.bulk[:n])
	h.bulk = slices.Delete(h.bulk, 0, n)
	return taken
}

// address puts an offer in the batch of each of its holders that is there to answer.
func (m *Mesh) address(o waitingOffer) {
	author := o.from.seat
	author.waiting--
	var onAir *crossing
	for _, phone := range o.To {
		awaited := awaitedReply{phone: phone, parcel: o.Part.Parcel, since: m.running}
		if holder := m.hub.memberOf(phone); holder != nil && !holder.seat.late {
			holder.seat.forwards = append(holder.seat.forwards, wire.Forward{Member: uint64(o.from.number), Part: o.Part})
			awaited.holder = holder
			if holder.twin == nil && !o.Bulk && slices.Contains(m.hub.members, o.from) {
				if onAir == nil {
					onAir = m.hub.air.beginCrossing(m.running)
				}
				awaited.crossing = onAir
			}
		}
		author.awaited = append(author.awaited, awaited)
	}
}

func (m *Mesh) sendForwards(holder *link) {
	const partsInMessage = wire.MaxMessage / (wire.MaxPart + 1024)
	s := holder.seat
	m.shareRoster(holder)
	for parts := range slices.Chunk(s.forwards, partsInMessage) {
		m.send(holder, &wire.Forwards{Parts: parts})
		s.batches = append(s.batches[max(0, len(s.batches)-maxWaiting):], m.running)
	}
	s.forwards = nil
	if !s.owes {
		s.owes, s.owesSince = true, m.running
	}
}
