// Package transfer carries a server's long messages, and decides whose bytes cross the air next.
//
// It knows nothing of what the messages mean. Its host starts an Upload or a Download of some Kind. The Scheduler cuts
// it into requests, gives each kind its share of a full channel, and notices peers that stop answering. How large a
// request is, and how many may be in flight, is for package flow to say.
//
// Its invariants:
//  1. Bytes of a transfer cross only on a request, so the server decides who is on the air. A chunk that was not asked
//     for is an error, so no peer can fill the server's memory.
//  2. A request stays with its peer until it is answered, even if its transfer has ended. It takes the airtime all the
//     same, and peers answer in order.
//  3. Every upload ends once: either Chunk returns it complete, or the host is told that it was abandoned.
//  4. Only a download's last bytes wait for the server's disk, since a peer acts on a message only when it has all of it.
//  5. A transfer that is under way goes on before another of its kind starts, unless its peer is slow. Each other sender
//     on a channel costs collisions, and a phone that is left waiting dozes.
package transfer

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/answer"
	"lifeboat/internal/core/server/air/flow"
	"lifeboat/internal/format/wire"
)

// A Host is what a Scheduler needs of its server.
type Host interface {
	// Send sends a message. A durable one waits until all that the server has stored so far is on its disk.
	Send(p *Peer, m wire.Message, durable bool)
	// Start may begin one upload of a kind on a medium that has room. It returns the airtime of its first request, or zero.
	Start(m *Medium, kind Kind) time.Duration
	// Abandoned is told of an upload that has ended without its answer. It was cut if some of that had come.
	Abandoned(u *Upload, cut bool)
	// Downloading is told of each request of a download, and whether it was the last.
	Downloading(p *Peer, lane Kind, last bool)
}

// A Scheduler is every transfer that is under way.
type Scheduler struct {
	host  Host
	radio *flow.Network
	wired *flow.Network // the mirrors' cable

	near, far, cable Medium
	wiredPeers       int
	radioPeers       int

	uploads   []*Upload // the oldest first, but for those that were awaited from their start
	downloads []*download
	asked     []*Peer // those that may have requests in flight
	lastID    uint32

	answers answer.Set
	begun   map[any]bool // the subjects of uploads that were left unfinished
}

// New makes a scheduler with nothing to do.
func New(host Host) *Scheduler {
	s := &Scheduler{host: host, radio: flow.NewNetwork(), wired: flow.NewNetwork(), begun: map[any]bool{}}
	s.near.Pacer = s.radio.Near
	s.far.Pacer = s.radio.Far
	s.cable.Pacer = s.wired.Near
	s.cable.Wired = true
	return s
}

// SetUntimed sets flow.Network.Untimed for the radio.
func (s *Scheduler) SetUntimed(untimed func() bool) { s.radio.Untimed = untimed }

// A Medium is paced by itself: the radio, the phones that are far off behind a link of their own, or the mirrors' cable.
type Medium struct {
	*flow.Pacer
	Wired bool
	// OnlyPromising is set while the host is to start an upload only from a phone that is.
	OnlyPromising bool
	turns         flow.Turns
	// stuck is set when the host has had no history to ask for on this medium, until something changes.
	stuck bool
}

// Air is the medium of most phones.
func (s *Scheduler) Air() *Medium {
	if s.radio.AllFar() {
		return &s.far
	}
	return &s.near
}

// MediumOf is the medium of a link's next request.
func (s *Scheduler) MediumOf(l *flow.Link, wired bool) *Medium {
	switch {
	case wired:
		return &s.cable
	case s.radio.IsFar(l):
		return &s.far
	}
	return &s.near
}

func (s *Scheduler) mediumOf(p *Peer) *Medium { return s.MediumOf(p.link, p.wired) }

func (s *Scheduler) slow(p *Peer) bool { return s.mediumOf(p).Slow(p.link) }

// OnAir reports whether any upload, or any download of records, is between the server and a phone. A mirror's take no airtime.
func (s *Scheduler) OnAir() bool {
	return slices.ContainsFunc(s.uploads, func(u *Upload) bool { return !u.Peer.wired }) ||
		slices.ContainsFunc(s.downloads, func(d *download) bool { return d.lane <= Routine && !d.peer.wired && !d.peer.Stalled })
}

// Wake has the host asked for history again.
func (s *Scheduler) Wake() {
	s.near.stuck = false
	s.far.stuck = false
	s.cable.stuck = false
}

func (s *Scheduler) nextID() uint32 {
	s.lastID++
	return s.lastID
}

// A request is some bytes of a transfer that are on their way.
type request struct {
	*flow.Request
	medium   *Medium
	transfer uint32
	read     *read         // if the bytes are coming up
	work     time.Duration // how long its peer may take before it sends anything
}

func (s *Scheduler) track(now time.Duration, p *Peer, transfer uint32, order flow.Order) *request {
	m := s.mediumOf(p)
	r := &request{Request: m.Ask(now, p.link, order), medium: m, transfer: transfer}
	p.requests = append(p.requests, r)
	if !slices.Contains(s.asked, p) {
		s.asked = append(s.asked, p)
	}
	return r
}

// finish ends a request that has been answered.
func (s *Scheduler) finish(now time.Duration, p *Peer, r *request, spread time.Duration) {
	p.requests = slices.DeleteFunc(p.requests, func(other *request) bool { return other == r })
	p.answered = now
	r.medium.Done(now, r.Request, spread)
	s.Wake()
}
