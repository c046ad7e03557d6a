package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

const (
	silenceLimit = 40 * time.Second
	watchEvery   = time.Second
	// An idle phone falls no further behind the roster than this many records. A new term sends every phone all that
	// it lacks at once, which after thousands of enrolments would be gigabytes.
	rosterLag = 256
)

// A session is one connection.
type session = clients.Session

// Accept notes a new connection. The binding is the TLS exporter.
func (s *Server) Accept(now clock.Now, conn Conn, binding []byte) {
	s.clock.Advance(now)
	c := &session{Conn: conn, LastHeard: s.now.Mono}
	s.sessions[conn] = c
	s.members.gate.Accept(c, binding)
	s.terms.NoteArrival()
}

// Closed notes that a connection has ended.
func (s *Server) Closed(now clock.Now, conn Conn) {
	s.clock.Advance(now)
	if c := s.sessions[conn]; c != nil {
		s.forget(c)
	}
}

// Receive takes one message, with the time that it came off the socket.
func (s *Server) Receive(now clock.Now, conn Conn, data []byte) {
	s.clock.Advance(now)
	c := s.sessions[conn]
	if c == nil {
		return
	}
	s.roll.NoteSilence(c, s.now.Mono-c.LastHeard)
	c.LastHeard = s.now.Mono
	if c.Client != nil {
		c.Client.NoteContact(s.clock.Present(), s.clock.Now)
		s.air.transfers.Received(now.Mono, c.Peer, len(data))
	}
	if c.Stalled {
		s.setStalled(c, false)
	}
	m, err := wire.Decode(data)
	if err == nil && c.Client == nil {
		err = s.handshake(c, m)
	} else if err == nil {
		err = s.dispatch(now, c, m)
	}
	if refusal, ok := errors.AsType[admission.Refusal](err); ok {
		s.refuse(c, string(refusal))
	} else if err != nil {
		s.drop(c)
	} else if c.Fenced {
		s.weighMessage(c, m)
	}
}

// weighMessage has the roll call decide whether a message shows that its phone has nothing left to hand over.
func (s *Server) weighMessage(c *session, m wire.Message) {
	_, unasked := m.(*wire.Submit)
	uploading := !s.writes.outboxes.HandedOver(c) || s.writes.intake.Holds(c)
	s.roll.Weigh(c, rollcall.Message{
		Uploading:       uploading,
		ReceiptsComing:  s.writes.receipts.Owes(c) || !s.air.lanes.Idle(c, delivery.Prompt),
		IsUnaskedWrites: unasked,
	})
	s.relay.Attend(c)
	s.relay.Vouched(c, s.roll.Vouched(c.Client), uploading)
}

func (s *Server) onEcho(c *session, m *wire.Echo) {
	if !c.Fenced { // it speaks of an earlier welcome
		return
	}
	if s.air.hush.Untold(c) {
		s.pong(c)
	}
	if fresh := s.roll.Echoed(c, m); fresh != nil {
		s.sendNow(c, fresh)
	}
}

func (s *Server) dispatch(now clock.Now, c *session, m wire.Message) error {
	if allowed, listed := maySend(c.Client.Member.Role, m); !listed {
		return fmt.Errorf("an unexpected %T", m)
	} else if !allowed {
		return nil // the phone may not have heard of its new role yet, so the connection stays
	}
	switch m := m.(type) {
	case *wire.Ping:
		s.pong(c)
		s.pollRevoked(c)
	case *wire.Watch, *wire.Posts, *wire.NextPosts, *wire.Table, *wire.Confirm, *wire.Called, *wire.Goodbye:
		return s.relay.Receive(c, m)
	case *wire.Report:
		return s.onReport(c, m)
	case *wire.HeldForReview:
		s.onHeldForReview(c, m)
	case *wire.PileHeld:
		s.onPileHeld(c, m)
	case *wire.Remnants:
		c.Remnants = m.Kept
	case *wire.LostWrite:
		s.onLostWrite(c, m)
	case *wire.Submit:
		if err := s.onSubmit(c, m, false); err != nil || c.Closed {
			return err
		}
		return s.relay.TakeSubmitted(c, m)
	case *wire.Carrying:
		return s.onCarrying(c, m)
	case *wire.Witness:
		return s.onWitness(c, m)
	case *wire.ProveCarried:
		return s.onProveCarried(c, m)
	case *wire.CopiedLocked:
		c.Client.CopiedLocked = c.Client.Contact
	case *wire.Found:
		s.onFound(c, m)
	case *wire.Timed:
		s.members.hubs.Timed(c, m)
	case *wire.Listening:
		return s.members.hubs.Heard(c, m)
	case *wire.Voids:
		s.takeVoids(c, m)
	case *wire.Waiting:
		s.onWaiting(c, m)
	case *wire.Ack:
		s.onAck(c, m)
	case *wire.Chunk:
		return s.onChunk(now, c, m)
	case *wire.Got:
		s.onGot(now, c, m)
	case *wire.Echo:
		s.onEcho(c, m)
	case *wire.Begun:
		c.Peer.Begun(s.now.Mono, m)
	case *wire.Sample:
		start(s, s.upkeep.shares.CheckSample(c, m))
	case *wire.KitWord:
		s.onKitWord(c, m)
	case *wire.RivalKeys:
		s.onRivalKeys(c, m)
	case *wire.NoRoom:
		s.onNoRoom(c)
	case *wire.Erased:
		s.onErased(c)
	case *wire.AskChart:
		s.onAskChart(c, m)
	case *wire.AskCharts:
		s.onAskCharts(c, m)
	case *wire.AskNews:
		return s.onAskNews(c, m)
	case *wire.AskStamped:
		return s.onAskStamped(c, m)
	case *wire.AskList:
		s.onAskList(c, m)
	case *wire.LogHeld, *wire.LogSegments, *wire.Accesses:
		return s.accessLog.Receive(s.now.Mono, s.terms.Open(), c, m)
	case *wire.Roster: // the phone has had these from its peers
		return s.mergeRoster(m.Pieces)
	default:
		return fmt.Errorf("an unexpected %T", m)
	}
	return nil
}

// send holds a message until everything that it may speak of is durable.
func (s *Server) send(c *session, m wire.Message) {
	s.out.Durable = append(s.out.Durable, Send{Conn: c.Conn, Data: wire.Encode(m)})
}

// sendNow is for messages that promise nothing.
func (s *Server) sendNow(c *session, m wire.Message) {
	s.out.Urgent = append(s.out.Urgent, Send{Conn: c.Conn, Data: wire.Encode(m)})
}

func (s *Server) refuse(c *session, reason string) {
	s.send(c, &wire.Refusal{Reason: reason})
	s.drop(c)
}

func (s *Server) drop(c *session) {
	if !c.Closed {
		s.out.Durable = append(s.out.Durable, Send{Conn: c.Conn, Close: true})
		s.forget(c)
	}
}

func (s *Server) forget(c *session) {
	delete(s.sessions, c.Conn)
	c.Closed = true
	if c.Peer != nil {
		s.air.transfers.Leave(s.now.Mono, c.Peer)
	}
	if h := c.Client; h != nil && h.Session == c {
		h.Session = nil
		s.setReady(h, false)
	}
	s.relay.Closed(c)
	s.resetSession(c)
}

// resetSession has every part forget what it knows of a session's part in a term.
func (s *Server) resetSession(c *session) {
	c.LeaveTerm()
	s.writes.outboxes.Reset(c)
	s.writes.holders.Reset(c)
	s.writes.intake.Reset(c)
	s.writes.blobs.Reset(c)
	s.air.lanes.Reset(c)
	s.reads.chartRequests.Reset(c)
	s.upkeep.shares.Reset(c)
	s.upkeep.syncer.Reset(c)
	s.upkeep.caveatsTold.Reset(c)
	s.upkeep.piles.Reset(c)
	s.rebuild.review.ResetMirror(c)
	s.roll.Reset(c)
	s.relay.Reset(c)
	s.writes.replicator.Reset(c)
	s.writes.receipts.Reset(c)
}

func (s *Server) watchSessions() {
	if s.now.Mono-s.watched < watchEvery {
		return
	}
	s.watched = s.now.Mono
	s.reinstatePhones()
	records := s.roster.Vector().Len()
	for _, conn := range slices.Sorted(maps.Keys(s.sessions)) {
		if c := s.sessions[conn]; s.now.Mono-c.LastHeard > silenceLimit && s.cfg.Rehearsal == nil {
			s.drop(c)
		} else if records-c.RosterSent.Len() > rosterLag {
			s.shareRoster(c)
		}
	}
}
