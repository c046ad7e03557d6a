package mesh

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const (
	// Something must answer a dial within dialTimeout. On a full channel the handshake may then take a good deal longer.
	dialTimeout      = 10 * time.Second
	handshakeTimeout = 30 * time.Second
	maxMembers       = 512
	maxUnproved      = 256
	// reachedFor is how long one incoming link is taken to show that the phone can be dialled.
	reachedFor = time.Hour

	// A member may send so many bytes a second. Its hub's pace keeps an honest author within that. A hub sends for many authors.
	memberRate = 1 << 20
	hubRate    = 16 << 20
	// A peer may run this far ahead of its rate.
	burstFor = 8 * time.Second
	// However short a message is, it counts as this long. Each may cost the check of a signature.
	leastMessage = 1 << 10
)

var (
	errOutOfTurn = errors.New("a message out of turn")
	errMalformed = errors.New("a message beyond the protocol's limits")
	errStranger  = errors.New("the peer is not one of the site's phones")
	errFlood     = errors.New("the peer is sending too fast")
	errLostOffer = errors.New("the hub has neither passed on an offer nor refused it")
)

// A link is one connection to another phone.
type link struct {
	number    Link
	dialled   bool          // this phone is the member, and the peer is the hub
	connected bool          // something has answered the dial
	dialTook  time.Duration // until it did
	began     time.Duration // by Mesh.running
	spokeAt   time.Duration // by Mesh.running, when the peer last sent anything
	twin      *link         // the other end, if the link is from this phone to its own hub

	in, out      wire.Packer
	binding      []byte
	mine, theirs *wire.PeerHello
	proof        *wire.PeerProof
	peer         event.PhoneID // zero until it has proved itself
	rosterSent   roster.Vector // the records that the peer has, or has been sent
	paidUntil    time.Duration // when all that it has sent would have come, at the rate that it is allowed

	target *candidate // whom this phone dialled; nil if it only wanted to see that it can
	route  *route     // set on a dialled link once the hub has proved itself
	seat   *seat      // set on an accepted link once its member has said that it is present
}

// A loopedMessage is on its way between a phone and its own hub.
type loopedMessage struct {
	to      *link
	message wire.Message
}

func (m *Mesh) newLink(dialled bool) *link {
	m.lastLink++
	l := &link{number: m.lastLink, dialled: dialled, began: m.running}
	m.links = append(m.links, l)
	return l
}

func (m *Mesh) find(number Link) *link {
	i, found := slices.BinarySearchFunc(m.links, number, func(l *link, number Link) int { return cmp.Compare(l.number, number) })
	if !found {
		return nil
	}
	return m.links[i]
}

// Accepted starts the handshake on a link that another phone has dialled. The binding is the TLS exporter.
func (m *Mesh) Accepted(now clock.Now, binding []byte) Link {
	m.advance(now)
	// The oldest gives way, so that strangers who open links and say nothing cannot keep the site's phones out.
	unproved := slices.DeleteFunc(slices.Clone(m.links), func(l *link) bool { return l.dialled || l.peer != 0 })
	if len(unproved) >= maxUnproved {
		m.close(unproved[0])
	}
	l := m.newLink(false)
	if !m.working() || len(m.links)-len(unproved) > maxMembers {
		m.close(l)
	} else {
		m.greet(l, binding)
	}
	return l.number
}

// Opened starts the handshake on a link that a Dial asked for.
func (m *Mesh) Opened(now clock.Now, number Link, binding []byte) {
	m.advance(now)
	if l := m.find(number); l != nil {
		m.greet(l, binding)
	} else {
		m.out.Close = append(m.out.Close, number)
	}
}

// Closed notes that a link has ended, or that a Dial has failed.
func (m *Mesh) Closed(now clock.Now, number Link) {
	m.advance(now)
	if l := m.find(number); l != nil {
		m.forget(l)
	}
}

// Receive takes one message from a peer. Any fault in it ends the link.
func (m *Mesh) Receive(now clock.Now, number Link, data []byte) {
	m.advance(now)
	if l := m.find(number); l != nil && m.receive(l, data) != nil {
		m.close(l)
	}
}

func (m *Mesh) receive(l *link, data []byte) error {
	if !l.allow(m.now, len(data)) {
		return errFlood
	}
	if l.peer == 0 && wire.IsPacked(data) { // a stranger is given no memory
		return errOutOfTurn
	}
	message, err := l.in.Decode(data)
	if err != nil {
		return err
	}
	l.spokeAt = m.running
	if l.route != nil {
		l.route.awaited = false
	}
	if l.peer == 0 {
		return m.handshake(l, message)
	}
	return m.dispatch(l, message)
}

// allow charges a message to its sender, and reports whether that is still within its rate.
func (l *link) allow(now time.Duration, bytes int) bool {
	rate := time.Duration(memberRate)
	if l.route != nil {
		rate = hubRate
	}
	l.paidUntil = max(l.paidUntil, now) + time.Duration(max(bytes, leastMessage))*time.Second/rate
	return bytes <= wire.MaxMessage && l.paidUntil-now <= burstFor
}

func (m *Mesh) greet(l *link, binding []byte) {
	l.binding, l.connected = binding, true
	l.mine = &wire.PeerHello{Version: wire.Version}
	if _, err := io.ReadFull(m.cfg.Random, l.mine.Nonce[:]); err != nil {
		m.close(l)
		return
	}
	m.send(l, l.mine)
}

// handshake takes the messages of a peer that has yet to prove itself. A peer that was enrolled after this phone last saw a
// server is not on its roster. That peer knows this phone, and so follows its proof with the records that admit it.
func (m *Mesh) handshake(l *link, message wire.Message) error {
	switch message := message.(type) {
	case *wire.PeerHello:
		if l.mine == nil || l.theirs != nil || message.Version != wire.Version {
			return errOutOfTurn
		}
		l.theirs = message
		signature := m.cfg.Secret.Sign(trust.ForPeerProof, m.transcript(l, l.dialled, l.mine, l.theirs))
		m.send(l, &wire.PeerProof{Phone: m.self.Phone, Roster: m.cfg.Roster.Vector(), Signature: signature})
		return nil
	case *wire.PeerProof:
		if l.theirs == nil || l.proof != nil {
			return errOutOfTurn
		}
		l.proof = message
	case *wire.Roster:
		if l.proof == nil {
			return errOutOfTurn
		}
		if err := m.cfg.Phone.MergeRoster(message.Pieces); err != nil {
			return err
		}
	default:
		return errOutOfTurn
	}
	if _, listed := m.cfg.Roster.Member(l.proof.Phone); !listed {
		return nil
	}
	return m.admit(l)
}

// transcript is what one end signs. It says which end that is, so that a proof cannot be sent back to its maker.
func (m *Mesh) transcript(l *link, signerDialled bool, signers, others *wire.PeerHello) []byte {
	return pack.Encode([]any{m.cfg.Site, signerDialled, signers, others, l.binding})
}

func (m *Mesh) admit(l *link) error {
	peer, trusted := m.member(l.proof.Phone)
	if !trusted || l.dialled && !peer.Role.Reads() || !peer.Key.Signed(trust.ForPeerProof, m.transcript(l, !l.dialled, l.theirs, l.mine), l.proof.Signature) {
		return errStranger
	}
	l.peer = peer.Phone
	l.rosterSent = l.proof.Roster
	m.out.Proved = append(m.out.Proved, l.number)
	m.shareRoster(l)
	if l.dialled {
		m.reachedHub(l)
	} else {
		m.reachedTo = m.now + reachedFor + m.spread(reachedFor/2)
	}
	return nil
}

// shareRoster sends a peer the records that it may lack. It goes ahead of any stretch, whose author the holder must know.
func (m *Mesh) shareRoster(l *link) {
	vector := m.cfg.Roster.Vector()
	if l.twin != nil || len(vector.Minus(l.rosterSent)) == 0 {
		return
	}
	for _, message := range wire.Rosters(m.cfg.Roster.Beyond(l.rosterSent)) {
		m.send(l, message)
	}
	l.rosterSent = l.rosterSent.Union(vector)
}

func (m *Mesh) dispatch(l *link, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Roster:
		return m.cfg.Phone.MergeRoster(message.Pieces)
	case *wire.Holding, *wire.Spread:
		return m.passToSpreader(l, message)
	case *wire.Watch, *wire.Posts, *wire.NextPosts, *wire.Table, *wire.Confirm, *wire.Confirmed, *wire.Calls, *wire.Called, *wire.Goodbye:
		if !m.reads(l.peer) || !m.reads(m.self.Phone) {
			return nil
		}
		return m.view.Receive(l.viewRoute(), message)
	case *wire.AskMissed, *wire.Missed:
		m.onMissed(l, message)
		return nil
	}
	if l.dialled {
		return m.fromHub(l, message)
	}
	return m.fromMember(l, message)
}

func (m *Mesh) send(l *link, message wire.Message) {
	if l.twin != nil {
		m.looped = append(m.looped, loopedMessage{l.twin, message})
	} else {
		m.out.Send = append(m.out.Send, Send{Link: l.number, Data: m.encode(l, message)})
	}
}

// encode packs a message only in a crowd. Elsewhere the air is not worth the processor's time.
func (m *Mesh) encode(l *link, message wire.Message) []byte {
	if m.inCrowd() {
		return l.out.Encode(message)
	}
	return wire.Encode(message)
}

// deliverLooped reports whether there were any messages between the phone and its own hub.
func (m *Mesh) deliverLooped() bool {
	messages := m.looped
	m.looped = nil
	for _, looped := range messages {
		_ = m.dispatch(looped.to, looped.message) // the phone sends itself nothing malformed
	}
	return len(messages) > 0
}

func (m *Mesh) close(l *link) {
	if l.twin == nil {
		m.out.Close = append(m.out.Close, l.number)
	}
	m.forget(l)
}

func (m *Mesh) closeAll() {
	for len(m.links) > 0 {
		m.close(m.links[0])
	}
	m.looped = nil
}

func (m *Mesh) forget(l *link) {
	m.links = slices.DeleteFunc(m.links, func(other *link) bool { return other == l })
	m.view.Closed(l.viewRoute().Link)
	m.spreader.Closed(l.spreadPeer().Link)
	if l.seat != nil {
		m.hub.leave(l)
	}
	if l.route != nil {
		m.abandonParcels(l)
	}
	if l.target != nil {
		m.lostHub(l.target)
	}
}

// watchLinks closes those whose peers have gone silent.
func (m *Mesh) watchLinks() {
	for i := len(m.links) - 1; i >= 0; i-- {
		if l := m.links[i]; l.twin == nil && m.silent(l) {
			m.close(l)
		}
	}
}

func (m *Mesh) silent(l *link) bool {
	switch {
	case l.route != nil && m.inCrowd() && !m.outrun(l): // the channel may be full, and a new link would fare no better
		return m.unansweredFor(l) > longestJam
	case l.route != nil:
		return m.unansweredFor(l) > answerTimeout+m.channel.lag
	case l.seat != nil:
		return m.running-l.seat.heardAt > m.presentInterval(l.seat.idle)+memberGrace
	case l.connected && m.inCrowd():
		return m.running-l.began > handshakeTimeout
	}
	return m.running-l.began > dialTimeout
}
