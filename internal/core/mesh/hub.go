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
	// channel. Their authors wait for each part's replies, so this paces them all.
	bulkPerFlush = 48 << 10
	// An honest author has fewer offers than this waiting at a hub.
	maxWaiting    = 64
	memberTimeout = presentEvery + linger + 15*time.Second
)

// A hub is the phones that have dialled this one, and what is waiting to be passed between them.
type hub struct {
	members        []*link // in order of arrival
	live, bulk     []waitingOffer
	flushAt        time.Duration
	crew           crew
	answeredTo     time.Duration // by Mesh.running, when the newest batch that any holder has answered was sent
	lag            time.Duration // how long holders have lately taken to answer
	congestedUntil time.Duration // the live view gives way to copies until then
	slowSince      time.Duration // by Mesh.running, when the present run of slow answers began; zero if the last was prompt
}

// A seat is what a hub knows of one member.
type seat struct {
	self    wire.Hub
	tooLong int           // as in wire.Present
	heardAt time.Duration // by Mesh.running

	// As an author:
	waiting int          // how many of its offers are queued
	awaited int          // how many replies to the last batch have yet to come
	replies []wire.Reply // those that have, which go to it together

	// As a holder:
	forwards  []wire.Forward
	batches   []time.Duration // by Mesh.running, when each that it has yet to answer was sent
	owes      bool            // it has been sent a batch, and has not answered
	owesSince time.Duration   // by Mesh.running
	late      bool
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
	h.crew.wantedUntil = m.now + presentEvery
	answer := m.crewMessage()
	for _, holder := range present.Holders {
		if h.memberOf(holder) != nil {
			answer.Here = append(answer.Here, holder)
		} else {
			answer.Away = append(answer.Away, holder)
		}
	}
	m.send(l, answer)
	return nil
}

func (m *Mesh) onOffer(l *link, offer *wire.Offer) error {
	if len(offer.To) > crewSize || !validPart(offer.Part) {
		return errMalformed
	}
	if l.seat.waiting >= maxWaiting {
		return errFlood
	}
	l.seat.waiting++
	m.helpUntil = m.now + helpsFor
	if offer.Bulk {
		m.hub.bulk = append(m.hub.bulk, waitingOffer{l, offer})
	} else {
		m.hub.live = append(m.hub.live, waitingOffer{l, offer})
	}
	return nil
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
	h.crew.stale = true
}

// passReplies takes a holder's answer to a batch. An author is sent its replies as soon as they have all come.
func (m *Mesh) passReplies(holder *link, replies *wire.Replies) {
	m.timeBatch(holder)
	m.hub.noteAnswer(holder)
	m.hub.noteFull(holder, replies.TooLong)
	for _, reply := range replies.Replies {
		author := m.find(Link(reply.Member))
		if author == nil || author.seat == nil || reply.Holder != holder.peer || len(reply.Proof) > proofBytes || len(reply.Has) > maxRecalled {
			continue
		}
		if s := author.seat; len(s.replies) < maxWaiting*crewSize {
			s.replies = append(s.replies, reply)
			if s.awaited--; s.awaited == 0 {
				m.sendReplies(author)
			}
		}
	}
}

func (m *Mesh) sendReplies(author *link) {
	m.send(author, &wire.Replies{Replies: author.seat.replies})
	author.seat.replies = nil
	m.view.ShareTurn(author.viewRoute().Link)
}

// flushHub sends the next batch, if it is time. A hub that has been idle sends at once.
func (m *Mesh) flushHub() {
	h := &m.hub
	if m.now < h.flushAt {
		return
	}
	m.reviewCrew()
	offers := slices.Concat(h.live, h.takeBulk())
	h.live = nil
	for _, o := range offers {
		o.from.seat.awaited = 0 // a reply to an earlier batch may never come
	}
	for _, o := range offers {
		h.address(o)
	}
	for _, l := range h.members {
		s := l.seat
		if len(s.replies)+len(s.forwards) > 0 {
			h.flushAt = m.now + flushEvery
		}
		if len(s.replies) > 0 {
			m.sendReplies(l)
		}
		if len(s.forwards) > 0 {
			m.sendForwards(l)
		}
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

// address puts an offer in the batch of each of its holders, and declines it for those that are not there to answer.
func (h *hub) address(o waitingOffer) {
	author := o.from.seat
	author.waiting--
	for _, phone := range o.To {
		if holder := h.memberOf(phone); holder != nil && !holder.seat.late {
			holder.seat.forwards = append(holder.seat.forwards, wire.Forward{Member: uint64(o.from.number), Part: o.Part})
			author.awaited++
		} else {
			author.replies = append(author.replies, wire.Reply{Holder: phone, Parcel: o.Part.Parcel})
		}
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
