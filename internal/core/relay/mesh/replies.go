package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file is a hub's promise to its members: each holder that an offer names gets one reply, its own or else the hub's
// refusal in its place. So an author needs no timer to send anything again.

// maxAwaited is far more than an honest author has outstanding while one holder is late.
const maxAwaited = 16 * maxWaiting * crewSize

// An awaitedReply is one holder's, to one part.
type awaitedReply struct {
	phone    event.PhoneID
	holder   *link // nil if the part could not be passed on
	parcel   uint32
	since    time.Duration // by Mesh.running
	crossing *crossing     // nil unless the part is live, and has gone to another phone
}

func (s *seat) awaits(parcel uint32) bool {
	return slices.ContainsFunc(s.awaited, func(a awaitedReply) bool { return a.parcel == parcel })
}

// passReplies takes a holder's answer to a batch. An author is sent a part's replies together, as soon as they have all come.
// One holder that is slow delays the others' only a little.
func (m *Mesh) passReplies(holder *link, replies *wire.Replies) {
	m.timeBatch(holder)
	m.hub.noteAnswer(holder)
	m.hub.noteFull(holder, replies.TooLong)
	for _, reply := range replies.Replies {
		author := m.find(Link(reply.Member))
		if author == nil || author.seat == nil || reply.Holder != holder.peer || len(reply.Proof) > proofBytes || len(reply.Has) > maxRecalled {
			continue
		}
		s := author.seat
		if i := slices.IndexFunc(s.awaited, func(a awaitedReply) bool { return a.holder == holder && a.parcel == reply.Parcel }); i >= 0 {
			s.awaited[i].crossing.end()
			s.awaited = slices.Delete(s.awaited, i, i+1)
		}
		s.replies = append(s.replies, reply)
		if !s.awaits(reply.Parcel) || len(s.replies) >= maxWaiting*crewSize {
			m.sendReplies(author)
		} else if holder.twin == nil && s.replyAt == 0 {
			s.replyAt = m.running + flushEvery + m.hub.air.lag/2
		}
	}
}

// tendReplies refuses a member's parts for the holders that will not answer them, and sends it what has waited long enough.
func (m *Mesh) tendReplies(author *link) {
	s := author.seat
	var refused []uint32
	s.awaited = slices.DeleteFunc(s.awaited, func(a awaitedReply) bool {
		if a.holder != nil && !a.holder.seat.late && m.running-a.since <= longestLivePart/2 {
			return false
		}
		s.replies = append(s.replies, wire.Reply{Holder: a.phone, Parcel: a.parcel})
		a.crossing.end()
		refused = append(refused, a.parcel)
		return true
	})
	complete := slices.ContainsFunc(refused, func(parcel uint32) bool { return !s.awaits(parcel) })
	if complete || s.replyAt != 0 && m.running >= s.replyAt {
		m.sendReplies(author)
	}
}

func (m *Mesh) sendReplies(author *link) {
	s := author.seat
	if slices.ContainsFunc(s.replies, func(r wire.Reply) bool { return r.Got == 0 }) {
		s.refusedUntil = m.now + presentEvery
	}
	m.refreshCrew(author)
	m.send(author, &wire.Replies{Replies: s.replies})
	s.replies, s.replyAt = nil, 0
	m.view.ShareTurn(author.viewRoute().Link)
}

func (m *Mesh) answerProbe(member *link) {
	answer := &wire.Probed{}
	for _, o := range slices.Concat(m.hub.live, m.hub.bulk) {
		if o.from == member {
			answer.Pending = append(answer.Pending, o.Part.Parcel)
		}
	}
	for _, a := range member.seat.awaited {
		answer.Pending = append(answer.Pending, a.parcel)
	}
	answer.Pending = slices.Compact(answer.Pending)
	m.send(member, answer)
}
