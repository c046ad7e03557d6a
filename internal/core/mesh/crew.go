package mesh

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Every author uses the same few holders, so that one turn on the air carries many authors' writes. There are enough for
	// an author who is one of them.
	crewSize = wantedCopies
	// A holder that has not answered a batch for this long is left out until it does.
	lateAfter = 2 * time.Second
	// If it sends anything else this long after the batch, it is awake and that answer will never come. It is then tried again.
	retryLateAfter = 20 * time.Second
	// Each change of crew is a message to every member. So changes are told no more often than this for each member.
	tellPerMember = 10 * time.Millisecond
)

// A crew is the holders that a hub advises.
type crew struct {
	holders     []event.PhoneID
	stale       bool            // the members have changed since they were chosen
	told        []event.PhoneID // what all members were last told
	tellAt      time.Duration
	wantedUntil time.Duration // after this, the members all have a server again, and need not be told
}

func (h *hub) noteFull(l *link, tooLong int) {
	h.crew.stale = h.crew.stale || l.seat.tooLong != tooLong
	l.seat.tooLong = tooLong
}

// room is the length below which a member may still take a parcel.
func (s *seat) room() int { return cmp.Or(s.tooLong, math.MaxInt) }

func (h *hub) noteAnswer(l *link) {
	h.crew.stale = h.crew.stale || l.seat.late
	l.seat.owes, l.seat.late = false, false
}

// patience is how long a holder may owe an answer. It gets longer while the others are late too, since a change of crew
// is then no cure, and costs a message to every member.
func (h *hub) patience(s *seat) time.Duration {
	jam := time.Duration(len(h.members)) * jamPerPhone / 2
	if h.answeredTo < s.owesSince {
		return lateAfter + jam
	}
	return lateAfter + min(jam, 2*h.lag)
}

// reviewCrew leaves out the holders that are late, and tells the members of any change.
func (m *Mesh) reviewCrew() {
	c := &m.hub.crew
	for _, l := range m.hub.members {
		if s := l.seat; s.owes && !s.late && m.running-s.owesSince > m.hub.patience(s) {
			s.late, c.stale = true, true
		} else if s.late && s.heardAt-s.owesSince > retryLateAfter {
			m.hub.noteAnswer(l)
		}
	}
	if m.givingWay() || m.now < c.tellAt || m.now > c.wantedUntil || slices.Equal(c.told, m.crewHolders()) {
		return
	}
	c.told = c.holders
	c.tellAt = m.now + time.Duration(len(m.hub.members))*tellPerMember
	message := m.crewMessage()
	for _, l := range m.hub.members {
		m.send(l, message)
	}
}

func (m *Mesh) crewMessage() *wire.Crew {
	message := &wire.Crew{Holders: m.crewHolders(), Hubs: []wire.Hub{m.self}}
	for _, c := range m.known.candidates {
		if c.answered() && len(message.Hubs) <= usualHubs {
			message.Hubs = append(message.Hubs, c.Hub)
		}
	}
	return message
}

// crewHolders is the members with most room. Among equals, it is the best of each ward, then the second best of each, and
// so on. Two hubs with the same members choose alike, so an author that changes hubs keeps its holders.
//
// A holder that declines a parcel falls behind all that might take it, so in the end the parcel is offered to each of those.
func (m *Mesh) crewHolders() []event.PhoneID {
	h := &m.hub
	if !h.crew.stale {
		return h.crew.holders
	}
	able := h.able()
	chosen := m.ofNeededWards(able)
	for len(able) > 0 && len(chosen) < crewSize {
		equals := 1
		for equals < len(able) && able[equals].room() == able[0].room() {
			equals++
		}
		chosen, able = m.addByWard(chosen, able[:equals]), able[equals:]
	}
	h.crew.holders, h.crew.stale = chosen, false
	return chosen
}

// ofNeededWards is the first member of each of as many wards as a copied write needs. They are in the crew however full
// they are, since no number of copies in one ward would do instead.
func (m *Mesh) ofNeededWards(members []*seat) (chosen []event.PhoneID) {
	var wards []string
	for i := 0; i < len(members) && len(wards) < copiedWards; i++ {
		phone := members[i].self.Phone
		if ward := m.wardOf(phone); ward != "" && !slices.Contains(wards, ward) {
			chosen, wards = append(chosen, phone), append(wards, ward)
		}
	}
	return chosen
}

// addByWard fills up a crew from some members, who are in order of rank.
func (m *Mesh) addByWard(chosen []event.PhoneID, members []*seat) []event.PhoneID {
	ofWard := map[string]int{}
	for _, phone := range chosen {
		ofWard[m.wardOf(phone)]++
	}
	for round := 1; round <= crewSize; round++ {
		for i := 0; i < len(members) && len(chosen) < crewSize; i++ {
			phone := members[i].self.Phone
			if ward := m.wardOf(phone); ofWard[ward] < round && !slices.Contains(chosen, phone) {
				chosen = append(chosen, phone)
				ofWard[ward]++
			}
		}
	}
	return chosen
}

// able is the members that are answering, by room and then by rank. Only an enrolment's newest link counts.
func (h *hub) able() (able []*seat) {
	met := map[event.PhoneID]bool{}
	for _, l := range slices.Backward(h.members) {
		if !met[l.peer] && !l.seat.late {
			able = append(able, l.seat)
		}
		met[l.peer] = true
	}
	slices.SortFunc(able, func(a, b *seat) int { return cmp.Or(cmp.Compare(b.room(), a.room()), a.self.Compare(b.self)) })
	return able
}
