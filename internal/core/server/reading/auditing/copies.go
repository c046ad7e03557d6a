package auditing

import (
	"errors"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Copies is how many phones are given each block.
	Copies = 6
	// New entries reach the disk within storeEvery, and set off for the phones within tendEvery.
	storeEvery = time.Second
	tendEvery  = 2 * time.Second
	// A pocketed phone connects only for a moment, so any news from a client starts a round at once. A round visits every
	// client, and is followed by a rest of this long for each. That keeps the log to about 1% of the server's thread.
	restPerClient = 250 * time.Microsecond
	// A client that leaves a request unanswered for this long is passed over.
	answerWithin = 10 * time.Second
	// mostSent is how many clients are sent segments, or asked for their entries, in one round.
	mostSent = 16
	// A phone may log one entry in this time on average, so that a faulty or stolen one cannot quickly fill the others.
	entryEvery = 250 * time.Millisecond
	// mostAtOnce is how many it may hand over with no rest, as it does after a long outage.
	mostAtOnce = 8192
)

var errUnasked = errors.New("entries of the access log that were not asked for")

// A peer is what is known of a client between its connections.
type peer struct {
	held    event.Spans   // as it last said
	useless event.Spans   // those that it has failed to give
	spent   time.Duration // when the entries that it has handed over would all have been made, at one in entryEvery
}

// A link is what is known of one connection.
type link struct {
	reported bool // it has said what it holds
	full     bool
	polled   bool        // it has not answered a Poll
	sending  bool        // it has not answered the last segments
	asked    event.Spans // what it has been asked for, and has not answered
	askedAt  time.Duration

	waiting  bool        // it has had entries of its own, and may not send more yet
	maySend  bool        // it has been asked for them
	owes     bool        // it has some that it has not sent
	numbered event.Spans // the numbers of its entries that it has not been told are safe
	through  uint64      // its own number for the last of those, or zero
}

// Receive takes one of the log's messages. The term is the open one, or zero.
func (l *Log) Receive(now time.Duration, term event.Term, c *clients.Session, message wire.Message) error {
	p, k := l.peers.Of(c.Client), l.links.Of(c)
	l.tendAt = l.restUntil
	switch m := message.(type) {
	case *wire.LogHeld:
		p.held, k.reported, k.polled = m.Held, true, false
		k.full, k.sending = k.full || m.Full, false
		k.waiting, k.owes = k.waiting || m.Waiting && !k.maySend, m.Waiting
	case *wire.LogSegments:
		l.takeSegments(p, k, m)
	case *wire.Accesses:
		if !k.maySend || len(m.Entries) > wire.MaxAccesses || len(m.Numbers) != len(m.Entries) || term == 0 {
			return errUnasked // the phone sends them again on its next connection
		}
		before := l.Store(term)
		for i, e := range m.Entries {
			e.Actor.Phone = c.Client.Member.Phone
			// A phone's routine entry needs no serial. A mirror's names no phone, and without one would pass for an entry of a
			// server of 0.7.0, which readers count each time that they meet it.
			if !e.Action.Routine() || c.Client.Mirror != nil {
				e.Serial = m.Numbers[i]
			}
			l.Add(e)
		}
		k.maySend, k.waiting, k.through = false, true, m.Through
		k.owes = len(m.Entries) == wire.MaxAccesses // until it says
		if after := l.Store(term); after.To > before.To {
			k.numbered = k.numbered.Extend(event.Span{Term: term, From: before.To + 1, To: after.To})
		}
		p.spent = max(p.spent, now) + time.Duration(max(1, len(m.Entries)))*entryEvery
	}
	return nil
}

// Poll has a client say whether it has entries to hand over, as it does after any segments.
func (l *Log) Poll(c *clients.Session, send Sender) {
	if k := l.links.Of(c); !k.polled {
		k.polled = true
		send(c, &wire.LogSegments{})
	}
}

// Polled reports whether a client has yet to answer a Poll.
func (l *Log) Polled(c *clients.Session) bool { return l.links.Of(c).polled }

// Owes reports whether a connected client has said that it has entries to hand over, or has been asked and has not said.
func (l *Log) Owes(c *clients.Session) bool { return l.links.Of(c).owes || l.Polled(c) }

// Fenced notes a client's first report in a term. Unless a LogHeld came first, it holds nothing.
func (l *Log) Fenced(c *clients.Session) {
	p := l.peers.Of(c.Client)
	p.useless = nil
	if !l.links.Of(c).reported {
		p.held = nil
	}
	l.tendAt = l.restUntil
}

func (l *Log) takeSegments(p *peer, k *link, m *wire.LogSegments) {
	if k.asked == nil {
		return
	}
	lacked := k.asked.Minus(l.shelf().Held())
	for _, segment := range m.Segments {
		if _, err := segment.Entries(l.keys); err == nil {
			l.shelf().Add(segment, math.MaxInt64)
		} else if segment.Label.Span.Valid() {
			p.useless = p.useless.Union(event.Spans{segment.Label.Span})
		}
	}
	if lacked.Minus(l.shelf().Held()).Minus(p.useless).Len() == lacked.Len() {
		p.useless = p.useless.Union(lacked)
	}
	k.asked = nil
}

// heldBy is the entries that a client can be expected to give.
func (l *Log) heldBy(h *clients.Client) event.Spans {
	if p := l.peers.Of(h); len(p.useless) > 0 {
		return p.held.Minus(p.useless)
	}
	return l.peers.Of(h).held
}

// A Sender sends a message once all that has been stored is on the disk.
type Sender func(*clients.Session, wire.Message)

// Tend does what is due in an open term. While busy reports true, it only copies the open block. The jobs' results go to Finish.
func (l *Log) Tend(now time.Duration, term event.Term, busy func() bool, send Sender) (jobs []func() Gathered) {
	if len(l.own) > 0 && now >= l.storeAt {
		l.storeAt = now + storeEvery
		l.Store(term)
	}
	if now < l.tendAt {
		return nil
	}
	l.tendAt, l.restUntil = now+tendEvery, now+tendEvery
	sessions := slices.DeleteFunc(l.clients.Seated(), func(c *clients.Session) bool {
		return c.Stalled || !c.Fenced && !c.Client.Member.Revoked
	})
	if busy() {
		return l.spread(sessions, l.block.numbers())
	}
	l.restUntil = now + min(tendEvery, time.Duration(len(l.clients.All))*restPerClient)
	l.fetch(now, sessions, send)
	l.recount(now)
	jobs = l.spread(sessions, l.shelf().Held())
	l.tellSafe(sessions, send)
	l.askForEntries(now, sessions, send)
	return jobs
}

// fetch asks one client at a time for what the server lacks.
func (l *Log) fetch(now time.Duration, sessions []*clients.Session, send Sender) {
	var best *clients.Session
	var wanted event.Spans
	for _, c := range sessions {
		if k := l.links.Of(c); k.asked != nil && now-k.askedAt < answerWithin {
			return
		} else if k.asked != nil || best != nil && !best.Client.Slow() {
			continue
		}
		if held := l.heldBy(c.Client); !covers(l.shelf().Held(), held) {
			best, wanted = c, held.Minus(l.shelf().Held())
		}
	}
	if best != nil {
		k := l.links.Of(best)
		k.asked, k.askedAt = wanted, now
		send(best, &wire.AskLog{Wanted: wanted})
	}
}

// spread sends mirrors all that they lack of some blocks, and phones what they lack of those that are theirs.
func (l *Log) spread(sessions []*clients.Session, blocks event.Spans) (jobs []func() Gathered) {
	if len(blocks) == 0 {
		return nil
	}
	owed := l.owedToPhones(blocks)
	for _, c := range sessions {
		if c.Client.Mirror != nil && c.Fenced {
			owed[c.Client] = blocks.Minus(l.peers.Of(c.Client).held)
		}
		if k := l.links.Of(c); len(owed[c.Client]) > 0 && !k.sending && !k.full && len(jobs) < mostSent {
			k.sending = true
			jobs = append(jobs, l.gather(c, owed[c.Client], wire.LogBatchBytes))
		}
	}
	return jobs
}

// askForEntries lets waiting phones send more.
func (l *Log) askForEntries(now time.Duration, sessions []*clients.Session, send Sender) {
	sent := 0
	for _, c := range sessions {
		if k := l.links.Of(c); k.waiting && sent < mostSent && l.peers.Of(c.Client).spent-now < mostAtOnce*entryEvery {
			k.waiting, k.maySend = false, true
			sent++
			send(c, &wire.AskAccesses{})
		}
	}
}

// tellSafe lets phones drop their own entries. If the phones are too full to make those safe, the server's copy must do.
func (l *Log) tellSafe(sessions []*clients.Session, send Sender) {
	var safe event.Spans
	for _, c := range sessions {
		safe = safe.Union(l.links.Of(c).numbered)
	}
	if len(safe) > 0 && !l.phonesFull() {
		safe = l.onPhones(max(1, min(event.SafeCopies, l.clients.ExpectedLines())), safe)
	}
	for _, c := range sessions {
		if k := l.links.Of(c); k.through != 0 && len(k.numbered.Minus(safe)) == 0 {
			send(c, &wire.AccessesSafe{Through: k.through})
			k.through, k.numbered = 0, nil
		}
	}
}

// phonesFull reports whether it is for want of room that too few connected phones can take a new entry.
func (l *Log) phonesFull() bool {
	full, withRoom := 0, 0
	for c := range l.clients.Online {
		if l.links.Of(c).full {
			full++
		} else if c.Client.Keeps() {
			withRoom++
		}
	}
	return full > 0 && withRoom < event.SafeCopies
}
