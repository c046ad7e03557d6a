package transfer

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/answer"
	"lifeboat/internal/core/server/air/flow"
	"lifeboat/internal/format/wire"
)

const (
	// A transfer that brings nothing for this long, beyond what the channel's latency explains, has stalled.
	stallAfter = 600 * time.Millisecond
	// A peer that leaves a request unanswered for this long is of no use on its present connection.
	deadAfter = 40 * time.Second
)

// A Peer is one connection to a phone or a mirror.
type Peer struct {
	Owner any // the host's own record of it
	// Stalled is set when it has gone quiet in mid-transfer, until it speaks again. It is asked for nothing meanwhile.
	Stalled bool

	link  *flow.Link
	wired bool

	requests []*request    // in flight, the oldest first
	heard    time.Duration // when it last sent anything
	answered time.Duration // when it last finished a request
	patience time.Duration // extra, earned by stalling

	starts []wire.Start  // what it has of downloads that were cut
	told   time.Duration // when it said so

	forgotten int        // answers in a row that it has dropped before they were read
	alone     bool       // an answer that it had a part in was spoiled, so it shares no more with others
	differs   answer.Key // it keeps what that answer has as other bytes, so it cannot help to send it
}

// Busy reports whether the peer has a request in flight.
func (p *Peer) Busy() bool { return len(p.requests) > 0 }

// Join makes the peer of a connection whose handshake has just ended, and took so long a round trip. The link is the
// host's to keep from one connection to the next. The host must call Leave when the connection ends.
func (s *Scheduler) Join(now time.Duration, owner any, link *flow.Link, wired bool, trip time.Duration) *Peer {
	p := &Peer{Owner: owner, link: link, wired: wired, heard: now}
	s.mediumOf(p).Greeted(now, link, trip)
	if wired {
		s.wiredPeers++
	} else {
		s.radioPeers++
		s.radio.InReach(s.radioPeers)
	}
	return p
}

// Leave gives up on all that a peer has under way.
func (s *Scheduler) Leave(now time.Duration, p *Peer) {
	s.Abandon(now, func(u *Upload) bool { return u.Peer == p })
	s.EndDownloads(p)
	if p.Busy() {
		p.requests[0].Cut()
	}
	for _, r := range p.requests {
		r.medium.Cancel(r.Request)
	}
	p.requests = nil
	if p.wired {
		s.wiredPeers--
	} else {
		s.radioPeers--
		s.radio.InReach(s.radioPeers)
	}
}

// Received notes any message from a peer. Those that are not paced take airtime too.
func (s *Scheduler) Received(now time.Duration, p *Peer, bytes int) {
	p.heard = max(p.heard, now)
	s.mediumOf(p).Received(now, p.link, bytes)
}

// Sent notes any message to a peer.
func (s *Scheduler) Sent(now time.Duration, p *Peer, bytes int) {
	s.mediumOf(p).Sent(now, p.link, bytes)
}

// Watch does what time alone makes due. It returns the peers that have just stalled, whose replaceable uploads it has
// abandoned, and those whose connections the host must end.
func (s *Scheduler) Watch(now time.Duration) (stalled, dead []*Peer) {
	s.Wake()
	s.answers.Tidy(now)
	s.asked = slices.DeleteFunc(s.asked, func(p *Peer) bool { return !p.Busy() })
	for _, p := range s.asked {
		oldest := p.requests[0]
		quiet := min(oldest.Quiet(now), now-p.answered)
		if !p.Stalled && min(quiet, now-p.heard) > p.patience+oldest.patience() {
			stalled = append(stalled, p)
		} else if quiet > deadAfter {
			dead = append(dead, p) // it answers pings and not this
		}
	}
	for _, p := range stalled {
		s.stall(now, p)
	}
	return stalled, dead
}

// patience is how long the request may bring nothing.
func (r *request) patience() time.Duration {
	limit := stallAfter + 8*r.medium.Latency() + 2*r.Airtime() + r.work
	if !r.medium.Overtaken(r.Request) {
		limit += 3 * stallAfter // it may be the channel that has stopped
	}
	return limit
}

func (s *Scheduler) stall(now time.Duration, p *Peer) {
	p.Stalled = true
	p.patience = min(2*p.patience+stallAfter, deadAfter)
	for _, r := range p.requests {
		r.Discount()
	}
	s.Abandon(now, func(u *Upload) bool { return u.Peer == p && u.Replaceable })
}
