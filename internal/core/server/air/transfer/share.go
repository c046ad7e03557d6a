package transfer

import (
	"slices"
	"time"
)

// A Kind is a class of traffic that has its own share of a full channel.
type Kind int

// The kinds. Those before LiveOutboxes are the lanes that go down, and Blobs goes both ways.
const (
	Prompt       Kind = iota // receipts, and the indexes that they wait for
	Express                  // the copies that make live writes safe
	Reading                  // the charts that staff have open
	Listing                  // the list of charts in use, and the news that keeps a ward up with it
	Gathering                // the charts whose doses are in doubt until they come
	Bulk                     // the backlog's copies, and those that replace lost ones
	Completing               // the rest of what apps lack of their charts
	Routine                  // periodic copies
	Blobs                    // pictures, and the copies of all large bodies
	LiveOutboxes             // the few writes of a phone that has just connected, or a long one
	Outboxes                 // backlogs
	Tail                     // the history that few phones hold, and that resent writes wait for
	History
	Lengthy // whatever would hold the channel for seconds on behalf of one phone
	Idle    // shares of large bodies, which give way to all that is new
	kindCount
)

// LengthyAfter is the airtime beyond which a transfer is lengthy.
const LengthyAfter = 2 * time.Second

// weights is how the kinds share a full channel. Exposed data goes first: the tail and the outboxes have one copy or
// few. The weights of History and Blobs are the host's to give.
var weights = [kindCount]float64{
	Listing: 512, Gathering: 64, Completing: 1.0 / 4,
	Prompt: 4096, LiveOutboxes: 1024, Express: 1024, Reading: 512, Tail: 512, Outboxes: 256, Bulk: 1, Lengthy: 1, Routine: 1.0 / 8,
	Idle: 1.0 / 32,
}

// passingWeights has only the kinds that a write or a screen is waiting for.
var passingWeights = func() (passing [kindCount]float64) {
	for kind, weight := range weights {
		if weight >= weights[Gathering] {
			passing[kind] = weight
		}
	}
	return passing
}()

// pressing reports whether staff are waiting on a kind, or all else is. It wakes phones however many are being woken.
func (k Kind) pressing() bool { return weights[k] > weights[Outboxes] }

// Priorities is the part of the sharing that changes as a rebuild goes on.
type Priorities struct {
	History, Blobs float64 // their weights
	HoldRoutine    bool    // periodic copies wait, unless they go by cable
}

// Fill makes requests until each medium is full, or there is nothing more to ask for.
func (s *Scheduler) Fill(now time.Duration, priorities Priorities) {
	s.fill(now, &s.near, priorities)
	if s.radio.AnyFar() {
		s.fill(now, &s.far, priorities)
	}
	if s.wiredPeers > 0 {
		s.fill(now, &s.cable, priorities)
	}
}

func (s *Scheduler) fill(now time.Duration, m *Medium, priorities Priorities) {
	shares := weights
	shares[History] = priorities.History
	shares[Blobs] = priorities.Blobs
	if priorities.HoldRoutine && !m.Wired {
		shares[Routine], shares[Idle] = 0, 0
	}
	offer := func(kind int) time.Duration { return s.request(now, m, Kind(kind)) }
	for m.CanAsk(now) && m.turns.Next(shares[:], offer) {
	}
	for m.CanPass(now) && m.turns.Next(passingWeights[:], offer) {
	}
	if m.DozesSoon() {
		s.keepAwake(now, m)
	}
}

// request makes one request of a kind, if it can, and returns its airtime. Slow phones' transfers wait until the fast
// ones have had their turn, unless somebody is waiting on them or no other phone could take over.
func (s *Scheduler) request(now time.Duration, m *Medium, kind Kind) time.Duration {
	if kind == History && m.Yields(now) {
		return 0
	}
	if airtime := s.search(now, m, kind); airtime > 0 {
		return airtime
	}
	if airtime := s.goOn(now, m, kind, func(p *Peer) bool { return !s.slow(p) }); airtime > 0 {
		return airtime
	}
	if airtime := s.goOn(now, m, kind, func(p *Peer) bool { return s.slow(p) && s.cannotWait(p, kind) }); airtime > 0 {
		return airtime
	}
	if airtime := s.start(m, kind); airtime > 0 {
		return airtime
	}
	return s.goOn(now, m, kind, s.slow)
}

// search asks for history from a phone that may be much faster than those that are sending it. What somebody is waiting for
// goes on first.
func (s *Scheduler) search(now time.Duration, m *Medium, kind Kind) time.Duration {
	if kind != Tail && kind != History {
		return 0
	}
	airtime := s.goOn(now, m, kind, func(p *Peer) bool { return m.Promising(p.link) || s.awaited(p, kind) })
	if airtime == 0 && m.Searching() && !m.stuck {
		m.OnlyPromising = true
		airtime = s.host.Start(m, kind)
		m.OnlyPromising = false
	}
	return airtime
}

func (s *Scheduler) awaited(p *Peer, kind Kind) bool {
	return slices.ContainsFunc(s.uploads, func(u *Upload) bool { return u.Awaited && u.Peer == p && u.Kind == kind })
}

func (s *Scheduler) cannotWait(p *Peer, kind Kind) bool {
	for _, u := range s.uploads {
		if u.Peer == p && u.Kind == kind && (u.Awaited || u.Replaceable) {
			return true
		}
	}
	return false
}

// goOn makes the next request of a transfer of a kind, among some peers. It takes the oldest that can have one, but a
// phone that is awake before any that would have to be woken.
func (s *Scheduler) goOn(now time.Duration, m *Medium, kind Kind, among func(*Peer) bool) time.Duration {
	for _, awake := range []bool{true, false} {
		able := func(p *Peer) bool {
			if p.link.Awake(now) != awake || p.Stalled || s.mediumOf(p) != m || !among(p) {
				return false
			}
			mayWake := awake || kind.pressing() || kind == History || !m.Dozing(now)
			return mayWake && m.Free(now, p.link, kind == History)
		}
		for _, u := range s.uploads {
			if u.Kind == kind && u.Unasked() > 0 && able(u.Peer) {
				return s.readMore(now, u, m.Size(u.Peer.link))
			}
		}
		for _, d := range s.downloads {
			if d.kind == kind && able(d.peer) {
				return s.sendMore(now, d)
			}
		}
	}
	return 0
}

// start has the host begin an upload.
func (s *Scheduler) start(m *Medium, kind Kind) time.Duration {
	if kind < Blobs || kind == Idle {
		return 0
	}
	// More uploads than there are requests in flight would only wait, until their phones dozed and dropped their answers.
	if (kind == Tail || kind == History) && (m.stuck || len(s.unfinished(m, kind)) > m.Depth()) {
		return 0
	}
	airtime := s.host.Start(m, kind)
	if kind == History {
		m.stuck = airtime == 0
	}
	return airtime
}

// unfinished is fast phones' uploads of a kind that still have bytes to ask for. It leaves out those whose phones are
// working on their answers, which need no air yet.
func (s *Scheduler) unfinished(m *Medium, kind Kind) (uploads []*Upload) {
	for _, u := range s.uploads {
		needsAir := u.Unasked() > 0 || u.answer == nil && u.Work == 0
		if u.Kind == kind && s.mediumOf(u.Peer) == m && !s.slow(u.Peer) && needsAir {
			uploads = append(uploads, u)
		}
	}
	return uploads
}

const (
	// sipBytes is what a phone is asked for, out of turn, to keep its radio awake. It fits one packet.
	sipBytes = 1000
	// So many senders of history are kept awake, to fill the air whenever the others are waiting for a beacon.
	standbySenders = 1
)

// keepAwake is for radios that doze after a brief silence. One that dozed while it waited for its turn would then keep
// the channel waiting for a beacon.
func (s *Scheduler) keepAwake(now time.Duration, m *Medium) {
	standbys := s.unfinished(m, History)
	if len(standbys) < standbySenders {
		s.start(m, History)
	}
	sip := func(u *Upload) {
		if u.Unasked() > 0 && !u.Peer.Stalled && u.Peer.link.Drowsy(now) {
			s.readMore(now, u, sipBytes)
		}
	}
	for _, u := range standbys[:min(len(standbys), standbySenders)] {
		sip(u)
	}
	for _, u := range s.uploads {
		if u.Kind != History && u.Peer.link.Awake(now) && s.mediumOf(u.Peer) == m && !s.slow(u.Peer) {
			sip(u)
		}
	}
}
