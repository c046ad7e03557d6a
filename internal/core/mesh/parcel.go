package mesh

import (
	"crypto/hmac"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A live write that is not copied in this time goes again through another hub. The wait doubles with each failure, so
	// that a channel which is only full is not filled further.
	livePatience = 800 * time.Millisecond
	maxDoublings = 3
	// The wait is also at least so many times as long as answers have lately taken.
	lagFactor = 3
	// Once a live write is copied, its other holders get this long.
	holderPatience = 5 * time.Second
	// A part of a backlog or a photo may wait its turn at the hub behind every other phone's.
	bulkPatience = time.Minute
	// A slow holder's proof still counts for this long after it was given up on.
	keepParcelFor = time.Minute
)

// A parcel is one stretch on its way to some holders. It goes a part at a time, to all of them together.
type parcel struct {
	number    uint32
	via       *link
	lane      lane
	ids       stretch.Range
	head      event.Hash
	bodyBytes int
	hinted    bool // its holder has said that it has these writes, so a refusal says nothing of its room

	data    []byte          // nil once nothing more will be sent
	sent    int             // how much of it has been
	sentAt  time.Duration   // by Mesh.running
	lateAt  time.Duration   // the same, when it was found to be overdue; zero until then
	waiting []event.PhoneID // the holders that have not answered the last part
	ready   []event.PhoneID // those that want the next
	proofs  int             // how many have vouched for it
}

func (p *parcel) underWay() bool { return len(p.waiting) > 0 }

// sendPart sends the next part, once every holder has answered the last or been given up on.
func (m *Mesh) sendPart(p *parcel) {
	if p.underWay() {
		return
	}
	if len(p.ready) == 0 {
		p.data = nil
		return
	}
	end := min(p.sent+wire.MaxPart, len(p.data))
	part := wire.Part{Parcel: p.number, Offset: p.sent, Size: len(p.data), Data: p.data[p.sent:end]}
	p.waiting, p.ready = p.ready, nil
	p.sent, p.sentAt, p.lateAt = end, m.running, 0
	m.author.recall.noteOffered(p.waiting)
	m.send(p.via, &wire.Offer{To: slices.Clone(p.waiting), Bulk: p.lane != liveLane, Part: part})
}

func (m *Mesh) onReply(l *link, reply wire.Reply) {
	a := &m.author
	fromHolder := reply.Member != 0 // or else the hub has answered for one that is not there
	if reply.Parcel == wire.Question && fromHolder {
		m.onAnswer(reply)
	}
	i := slices.IndexFunc(a.parcels, func(p *parcel) bool { return p.number == reply.Parcel && p.via == l })
	if i < 0 {
		return
	}
	p := a.parcels[i]
	proved := m.takeProof(p, reply)
	if !slices.Contains(p.waiting, reply.Holder) {
		return
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(holder event.PhoneID) bool { return holder == reply.Holder })
	switch {
	case proved:
		l.route.refusalOf(reply.Holder, p.lane).noteTaken()
	case reply.Got == p.sent && p.sent < len(p.data):
		p.ready = append(p.ready, reply.Holder)
	case !p.hinted:
		l.route.refusalOf(reply.Holder, p.lane).noteDeclined(m.now, p, fromHolder && p.sent == len(p.data))
	}
	m.sendPart(p)
}

// takeProof counts a copy if the reply proves one.
func (m *Mesh) takeProof(p *parcel, reply wire.Reply) (proved bool) {
	if _, trusted := m.member(reply.Holder); !trusted || reply.Holder == m.self.Phone || len(reply.Proof) != proofBytes {
		return false
	}
	if !hmac.Equal(reply.Proof, m.holdingProof(reply.Holder, reply.Holder, p.ids, p.head)) {
		return false
	}
	a := &m.author
	a.tally.add(reply.Holder, p.ids)
	if p.proofs++; p.proofs == event.SafeCopies-1 { // the hub has done its part, even if another has been tried meanwhile
		p.via.route.strikes, p.via.route.struckAt = 0, 0
	}
	if a.copied.Covers(p.ids) {
		return true
	}
	a.copied = a.copied.Union(m.copiedAmong(m.vouched()))
	if a.copied.Covers(p.ids) {
		p.via.route.strikes = 0
		if p.lane == liveLane {
			m.noteLag(m.running - p.sentAt)
		}
		if m.running-p.sentAt <= livePatience {
			a.timeouts = 0
		}
	}
	return true
}

// patience is how long a live parcel may take to be copied before it goes through another hub.
func (a *author) patience() time.Duration {
	return max(livePatience<<min(a.timeouts, maxDoublings), lagFactor*a.lag)
}

// watchParcels gives up on the holders that have not answered in time. The next call of offer then looks for others.
func (m *Mesh) watchParcels() {
	a := &m.author
	for _, p := range a.parcels {
		if !p.underWay() {
			continue
		}
		waited := m.running - p.sentAt
		switch {
		case p.lane == liveLane && !a.copied.Covers(p.ids):
			if waited > a.patience() && p.lateAt == 0 {
				a.timeouts++
				m.strike(p.via)
				p.lateAt = m.running
			}
			// The same offer to the same holders would only wait behind this one.
			if p.lateAt != 0 && (m.hasOtherWay(p) || m.running-p.lateAt >= m.longestQueue()) {
				m.abandonLiveParcels(p.via)
			}
		case waited > bulkPatience, p.lane == liveLane && waited > holderPatience:
			for _, holder := range p.waiting {
				p.via.route.refusalOf(holder, p.lane).shun(m.now + shunFor + waited)
			}
			p.waiting = nil
			m.sendPart(p)
		}
	}
	a.parcels = slices.DeleteFunc(a.parcels, func(p *parcel) bool { return !p.underWay() && m.running-p.sentAt > keepParcelFor })
}

// hasOtherWay reports whether a parcel's writes would now go through another hub, or to other holders.
func (m *Mesh) hasOtherWay(p *parcel) bool {
	leftOut := func(holder event.PhoneID) bool { return !slices.Contains(p.via.route.crew, holder) }
	otherHub := func(l *link) bool { return l != p.via && len(m.usableCrew(l.route, liveLane)) > 0 }
	return slices.ContainsFunc(p.waiting, leftOut) || slices.ContainsFunc(m.routes(), otherHub)
}

// followCrew stops waiting for the holders that a hub has left out of its crew, so that they hold up no others.
func (m *Mesh) followCrew(l *link) {
	for _, p := range m.author.parcels {
		if p.via == l && p.lane != liveLane && p.underWay() {
			p.waiting = slices.DeleteFunc(p.waiting, func(holder event.PhoneID) bool { return !slices.Contains(l.route.crew, holder) })
			m.sendPart(p)
		}
	}
}

func (p *parcel) abandon() { p.data, p.waiting, p.ready = nil, nil, nil }

func (m *Mesh) abandonParcels(via *link) {
	for _, p := range m.author.parcels {
		if p.via == via {
			p.abandon()
		}
	}
}

func (m *Mesh) abandonLiveParcels(via *link) {
	for _, p := range m.author.parcels {
		if p.via == via && p.lane == liveLane {
			p.abandon()
		}
	}
}
