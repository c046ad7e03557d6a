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
	// A holder that has not answered a batch for this long, beside one that has, is left out until it does.
	lateAfter = 2 * time.Second
	// If it sends anything else this long after the batch, it is awake and that answer will never come. It is then tried again.
	retryLateAfter = 20 * time.Second
	// Once so many are left out, members that have not been heard since may have been lost with them.
	severalHolders = 2
	// Each change of crew is a message to every member. So changes are told no more often than this for each member.
	tellPerMember = 10 * time.Millisecond
)

// A crew is the holders that a hub advises.
type crew struct {
	holders []event.PhoneID
	stale   bool // the members have changed since they were chosen
	tellAt  time.Duration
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

// holderPatience is how long a holder may owe an answer. It is longer while the others are late too, since a change of crew
// is then no cure.
func (m *Mesh) holderPatience(since time.Duration) time.Duration {
	longest := m.perPhone(queuePerPhone) / 2
	if air := &m.hub.air; air.answeredTo >= since {
		return lateAfter + min(longest, 2*air.lag)
	}
	return lateAfter + longest
}

// reviewCrew leaves out the holders that are late, and tells of any change those members that may be waiting for one.
func (m *Mesh) reviewCrew() {
	h := &m.hub
	for _, l := range h.members {
		if s := l.seat; s.owes && !s.late && m.running-s.owesSince > m.holderPatience(s.owesSince) {
			s.late, h.crew.stale = true, true
		} else if s.late && s.heardAt-s.owesSince > retryLateAfter {
			s.batches = nil
			h.noteAnswer(l)
		}
	}
	if m.now < h.crew.tellAt {
		return
	}
	holders, short, told := m.crewHolders(), m.hubShortOfAir(), 0
	for _, l := range h.members {
		// In a crowd, the crew that a member knows is good enough until it is refused. It hears of the next with its replies.
		s := l.seat
		mayWait := m.now < s.refusedUntil && !short || m.now < s.activeUntil && (len(h.members) < crowdSize || len(s.told.holders) < crewSize)
		if mayWait && !slices.Equal(s.told.holders, holders) || s.told.slow != m.self.Slow || m.serverless() && s.told.shortOfAir != short {
			m.tellCrew(l, m.crewMessage())
			told++
		}
	}
	h.crew.tellAt = m.now + time.Duration(told)*tellPerMember
}

// advice is the part of a Crew that members act on.
type advice struct {
	holders                []event.PhoneID
	slow, busy, shortOfAir bool
}

func (m *Mesh) tellCrew(member *link, message *wire.Crew) {
	member.seat.told = advice{holders: message.Holders, slow: m.self.Slow, busy: message.Busy, shortOfAir: message.ShortOfAir}
	m.send(member, message)
}

// refreshCrew tells a member of any change. It is called when something else is going there, so it takes no turn on the air.
func (m *Mesh) refreshCrew(member *link) {
	if told := member.seat.told; !slices.Equal(told.holders, m.crewHolders()) || told.busy != m.hub.air.busy(m.running) {
		m.tellCrew(member, m.crewMessage())
	}
}

func (m *Mesh) crewMessage() *wire.Crew {
	message := &wire.Crew{Holders: m.crewHolders(), Hubs: []wire.Hub{m.self}, Busy: m.hub.air.busy(m.running), ShortOfAir: m.hubShortOfAir()}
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
	m.doubtUnheard()
	able := h.able()
	chosen := m.ofNeededWards(able)
	for len(able) > 0 && len(chosen) < crewSize {
		equals := 1
		for equals < len(able) && able[equals].compareAsHolder(able[0]) == 0 {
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

// able is the members that are answering, the likeliest to take a parcel first, and then by rank. Only an enrolment's newest link counts.
func (h *hub) able() (able []*seat) {
	met := map[event.PhoneID]bool{}
	for _, l := range slices.Backward(h.members) {
		if !met[l.peer] && !l.seat.late {
			able = append(able, l.seat)
		}
		met[l.peer] = true
	}
	slices.SortFunc(able, func(a, b *seat) int { return cmp.Or(a.compareAsHolder(b), a.self.Compare(b.self)) })
	return able
}

// doubtUnheard marks the members that have not been heard since the last loss. A destroyed phone closes no link, so after a raid
// most members may be gone, and to find that out a crew at a time would take minutes.
//
// It marks none if the rest are of too few wards for a copied write. The others must then be tried, and as many at a time as can be.
func (m *Mesh) doubtUnheard() {
	lossAt := m.hub.lastLoss()
	var heard []*seat
	for _, l := range m.hub.members {
		if l.seat.mayBeLost = l.twin == nil && l.spokeAt < lossAt; !l.seat.mayBeLost && !l.seat.late {
			heard = append(heard, l.seat)
		}
	}
	if len(m.ofNeededWards(heard)) < min(copiedWards, m.site.wards) {
		for _, l := range m.hub.members {
			l.seat.mayBeLost = false
		}
	}
}

// lastLoss is when the last holder to fall silent was sent its batch, if several are silent. It is otherwise zero.
func (h *hub) lastLoss() (at time.Duration) {
	silent := 0
	for _, l := range h.members {
		if l.seat.late {
			silent, at = silent+1, max(at, l.seat.owesSince)
		}
	}
	if silent < severalHolders {
		return 0
	}
	return at
}

// compareAsHolder puts the member with more room first, and among equals one that has been heard since the last loss.
func (s *seat) compareAsHolder(other *seat) int {
	if s.room() != other.room() || s.mayBeLost == other.mayBeLost {
		return cmp.Compare(other.room(), s.room())
	}
	if s.mayBeLost {
		return 1
	}
	return -1
}
