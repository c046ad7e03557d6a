package mesh

import (
	"crypto/hmac"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A slow holder's proof still counts for this long after its hub has given up on it.
const keepParcelFor = time.Minute

// A parcel is one stretch on its way to some holders. It goes a part at a time, to all of them together.
// No part is sent twice on one link: the hub replies for each holder, even one that is silent.
type parcel struct {
	number    uint32
	via       *link
	lane      lane
	ids       stretch.Range
	head      event.Hash
	bodyBytes int
	hinted    bool // its holder has said that it has these writes, so a refusal says nothing of its room

	data    []byte               // nil once nothing more will be sent
	sent    int                  // how much of it has been
	sentAt  time.Duration        // by Mesh.running
	probed  bool                 // a probe has followed the last part
	waiting []event.PhoneID      // the holders that have not answered the last part
	ready   []event.PhoneID      // those that want the next
	posts   []wire.PostSignature // these go with its only part
}

func (p *parcel) underWay() bool { return len(p.waiting) > 0 }

// sendPart sends the next part, once every holder has answered the last or been given up on.
func (m *Mesh) sendPart(p *parcel) {
	if p.underWay() {
		return
	}
	if len(p.ready) == 0 {
		p.abandon()
		return
	}
	end := min(p.sent+wire.MaxPart, len(p.data))
	part := wire.Part{Parcel: p.number, Offset: p.sent, Size: len(p.data), Data: p.data[p.sent:end]}
	p.waiting, p.ready = p.ready, nil
	p.sent, p.sentAt, p.probed = end, m.running, false
	m.author.recall.noteOffered(p.waiting)
	m.send(p.via, &wire.Offer{To: slices.Clone(p.waiting), Bulk: p.lane != liveLane, Part: part, Posts: p.posts})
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
	if a.copied.Covers(p.ids) {
		return true
	}
	a.copied = a.copied.Union(m.copiedAmong(m.vouched()))
	if p.lane == liveLane && a.copied.Covers(p.ids) {
		m.channel.noteLag(p.sentAt, m.running)
	}
	return true
}

func (m *Mesh) forgetOldParcels() {
	m.author.parcels = slices.DeleteFunc(m.author.parcels, func(p *parcel) bool { return !p.underWay() && m.running-p.sentAt > keepParcelFor })
}

func (p *parcel) abandon() { p.data, p.posts, p.waiting, p.ready = nil, nil, nil, nil }

func (m *Mesh) abandonParcels(via *link) {
	for _, p := range m.author.parcels {
		if p.via == via {
			p.abandon()
		}
	}
}
