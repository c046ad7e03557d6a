package mesh

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A proof can be lost on its way, or in its author's power cut. Offering the write again mends that only while holders have
// room: a full one is offered little, and is in no crew. So an author that gets no further asks every phone in turn which
// of its local writes that one has, and offers it just those. An answer is only a hint, and counts as no copy.

const (
	recallEvery = 10 * time.Second
	// A question or an answer names no more ranges than this.
	maxRecalled = 64
)

// recall is an author's search for copies that it does not know of.
type recall struct {
	at        time.Duration // when it may next ask
	idleSince time.Duration // like the author's progressAt, but it runs on a phone that is its own only hub too
	lookedAt  time.Duration // when that was last brought up to date
	offering  bool          // a live parcel was then in flight
	next      int           // among the roster's members
	answered  map[event.PhoneID]bool
	hints     map[event.PhoneID][]stretch.Range
}

// noteOffered has some holders asked again, since they may now take something unheard.
func (r *recall) noteOffered(holders []event.PhoneID) {
	for _, holder := range holders {
		delete(r.answered, holder)
	}
}

func (m *Mesh) recallCopies(l *link, local stretch.Ranges) {
	a := &m.author
	if len(local) > 0 && m.now >= a.recall.at && m.running-a.recall.idleSince > stuckAfter {
		a.recall.at = m.now + recallEvery
		if asked := m.nextToAsk(); len(asked) > 0 {
			question := pack.Encode(local[:min(len(local), maxRecalled)])
			m.send(l, &wire.Offer{To: asked, Bulk: true, Part: wire.Part{Parcel: wire.Question, Size: len(question), Data: question}})
		}
	}
	if len(a.recall.hints) > 0 {
		m.followHints(l, local)
	}
}

func (m *Mesh) nextToAsk() (phones []event.PhoneID) {
	r, members := &m.author.recall, m.cfg.Roster.Members()
	for n := 0; n < len(members) && len(phones) < crewSize; n++ {
		r.next = (r.next + 1) % len(members)
		phone := members[r.next].Phone
		if _, trusted := m.member(phone); trusted && phone != m.self.Phone && !r.answered[phone] && !slices.Contains(phones, phone) {
			phones = append(phones, phone)
		}
	}
	return phones
}

// answerQuestion gives the parcels that this phone would vouch for, however full it is.
func (m *Mesh) answerQuestion(question []byte) []stretch.Range {
	var ids stretch.Ranges
	if pack.Decode(question, &ids) != nil || len(ids) > maxRecalled || !ids.Valid() || m.cfg.Phone.CarryLimit() <= 0 {
		return nil
	}
	has := m.cfg.Carried.Recognises(ids)
	return has[:min(len(has), maxRecalled)]
}

func (m *Mesh) onAnswer(reply wire.Reply) {
	r := &m.author.recall
	malformed := slices.ContainsFunc(reply.Has, func(ids stretch.Range) bool { return !ids.Valid() })
	if _, trusted := m.member(reply.Holder); !trusted || malformed || len(reply.Has) > maxRecalled {
		return
	}
	if r.answered == nil {
		r.answered, r.hints = map[event.PhoneID]bool{}, map[event.PhoneID][]stretch.Range{}
	}
	r.answered[reply.Holder], r.hints[reply.Holder] = true, reply.Has
}

// followHints offers each holder what it says that it has.
func (m *Mesh) followHints(l *link, local stretch.Ranges) {
	hints, vouched := m.author.recall.hints, m.vouched()
	for _, holder := range slices.Sorted(maps.Keys(hints)) {
		unproved := local.Minus(vouched[holder])
		for len(hints[holder]) > 0 {
			if !m.hasRoom(recallLane) {
				return
			}
			ids := hints[holder][0]
			if hints[holder] = hints[holder][1:]; !unproved.Overlaps(ids) {
				continue
			}
			if events := m.read(ids, stretch.MaxBytes); len(events) > 0 {
				p := m.newParcel(l, recallLane, events)
				p.ready, p.hinted = []event.PhoneID{holder}, true
				m.sendPart(p)
			}
		}
		delete(hints, holder)
	}
}
