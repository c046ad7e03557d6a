package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/clock"
	"lifeboat/internal/flow"
	"lifeboat/internal/planner"
	"lifeboat/internal/wire"
)

// A transfer that brings nothing for this long, beyond what the channel's latency explains, has stalled.
const stallAfter = 600 * time.Millisecond

// No access point serves more phones than this, so a larger site has several channels.
const phonesOnChannel = 250

// A slow phone may be the only holder, so a request is taken back from it only early, and only a few times.
const (
	takeBackBefore = 48 << 10
	maxTakenBack   = 2
)

// A transfer is history or an outbox coming up, or a parcel going down.
type transfer struct {
	id      uint32
	session *session
	window  *flow.Window
	flow    *flow.Transfer

	piece    planner.Piece // with a holder, if it is history
	excluded *excludedAsk  // if it is runs that a revocation excludes
	assembly wire.Assembly
	offered  []*remnant // until its first chunk

	lane *lane // if it is going down
	data []byte
}

func (t *transfer) in(lane int) bool { return t.lane == &t.session.lanes[lane] }

func (s *Server) startTransfer(c *session, size int) *transfer {
	s.lastTransfer++
	t := &transfer{id: s.lastTransfer, session: c, window: s.windowOf(c.holder)}
	t.flow = t.window.Start(s.now.Mono, &c.holder.speed, size)
	s.transfers = append(s.transfers, t)
	return t
}

func (s *Server) windowOf(h *holder) *flow.Window {
	if h.Wired {
		return &s.wired
	}
	return &s.air
}

func (s *Server) findTransfer(c *session, id uint32) *transfer {
	if i := slices.IndexFunc(s.transfers, func(t *transfer) bool { return t.id == id && t.session == c }); i >= 0 {
		return s.transfers[i]
	}
	return nil
}

func (s *Server) removeTransfer(t *transfer) {
	t.window.End(t.flow)
	s.transfers = slices.DeleteFunc(s.transfers, func(u *transfer) bool { return u == t })
}

// endTransfers gives up on some transfers. History is asked for again, from whoever is then best.
func (s *Server) endTransfers(test func(*transfer) bool) {
	for _, t := range slices.Clone(s.transfers) {
		if !test(t) {
			continue
		}
		s.keepRemnant(t)
		if s.removeTransfer(t); t.piece.Holder == nil {
			continue
		}
		if s.planner.Done(t.piece, planner.Abandoned); !t.session.closed {
			s.sendNow(t.session, &wire.Grant{Transfer: t.id})
		}
	}
}

// pump fills the channel: first what staff are waiting for, then the rebuild, and routine copies when that is over.
func (s *Server) pump() {
	s.air.Channels = 1 + len(s.holders)/phonesOnChannel
	s.air.Gentle = s.unnamed.Len() > manyUnnamed // a live write is waiting for keepers as well, and their index is not paced
	s.serveLane(prompt)
	s.serveLiveOutboxes()
	s.keepOneUploadGoing()
	s.serveLane(express)
	s.serveLane(reading)
	s.grant(false, func(t *transfer) bool { return t.lane == nil })
	for s.startUpload() {
	}
	if s.wasWorking = s.working(); !s.wasWorking || s.hasMirror() {
		for _, which := range []int{bulk, routine} {
			s.grant(false, func(t *transfer) bool { return t.in(which) && (!s.wasWorking || t.session.holder.Wired) })
			s.startParcels(which)
		}
	}
	s.grant(true, func(t *transfer) bool { return !t.in(bulk) && !t.in(routine) || !s.wasWorking })
}

func (s *Server) serveLane(which int) {
	s.startParcels(which)
	s.grant(false, func(t *transfer) bool { return t.in(which) })
}

// serveLiveOutboxes takes the few writes of a phone that has just connected, or a large one. Uploads that are under
// way would otherwise keep all the room until one of them ended.
func (s *Server) serveLiveOutboxes() {
	s.grant(false, func(t *transfer) bool {
		return t.lane == nil && t.piece.Holder == nil && t.session.backlog <= liveWrites
	})
	for len(s.outboxes) > 0 && s.air.HasRoom(s.now.Mono) && s.askOutbox(true) {
	}
}

// keepOneUploadGoing gives one upload its turn before copies, or large ones on a slow channel would starve every outbox.
func (s *Server) keepOneUploadGoing() {
	if i := slices.IndexFunc(s.transfers, func(t *transfer) bool { return t.lane == nil }); i >= 0 {
		s.grant(false, func(t *transfer) bool { return t == s.transfers[i] })
	} else {
		s.startUpload()
	}
}

func (s *Server) hasMirror() bool {
	return slices.ContainsFunc(s.queued[routine], func(c *session) bool { return c.holder.Wired })
}

// grant gives room to the transfers that pass a test. Finding a window's room takes a pass over all its transfers,
// so that is done again only after a grant.
func (s *Server) grant(greedy bool, test func(*transfer) bool) {
	room := map[*flow.Window]bool{&s.air: s.air.HasRoom(s.now.Mono), &s.wired: s.wired.HasRoom(s.now.Mono)}
	for _, t := range s.transfers {
		if !room[t.window] || !test(t) {
			continue
		}
		for n := t.window.Grant(s.now.Mono, t.flow, greedy); n > 0; n = t.window.Grant(s.now.Mono, t.flow, greedy) {
			room[t.window] = t.window.HasRoom(s.now.Mono)
			if t.lane == nil {
				s.sendNow(t.session, &wire.Grant{Transfer: t.id, Bytes: n})
				continue
			}
			s.send(t.session, &wire.Chunk{Transfer: t.id, Left: len(t.data) - n, Data: t.data[:n]})
			t.data = t.data[n:]
		}
	}
}

func (s *Server) onChunk(now clock.Now, c *session, m *wire.Chunk) error {
	t := s.findTransfer(c, m.Transfer)
	if t == nil || t.lane != nil {
		return nil // it was cancelled
	}
	if !t.window.Arrived(now.Mono, t.flow, len(m.Data), m.Left) {
		return errors.New("a chunk that was not granted")
	}
	t.offered = nil
	whole, err := t.assembly.Add(m)
	if whole == nil {
		s.noteSpeed(c)
		return err
	}
	s.removeTransfer(t)
	s.forgetRemnants(t)
	s.noteSpeed(c)
	if t.excluded != nil {
		s.takeExcluded(t, whole)
		return nil
	}
	if t.piece.Holder != nil {
		runs, _ := whole.(*wire.Runs)
		s.planner.Done(t.piece, s.takeRuns(t.piece, runs))
		return nil
	}
	if batch, ok := whole.(*wire.Submit); ok {
		return s.onSubmit(c, batch, true)
	}
	return errors.New("an outbox that is not a batch of writes")
}

// rate compares a holder's speed with the typical one, which moves.
func (s *Server) rate(h *holder) {
	w := s.windowOf(h)
	h.Measured, h.Slowness, h.Rank = h.speed.Measured(), w.Slowness(&h.speed), w.Rank(&h.speed)
}

// noteSpeed takes back what a phone was asked for when it proves slow, unless much of it has come.
func (s *Server) noteSpeed(c *session) {
	h := c.holder
	if s.rate(h); h.Slow() && h.takenBack < maxTakenBack {
		s.endTransfers(func(t *transfer) bool {
			back := t.session == c && t.piece.Holder != nil && len(t.assembly.Bytes()) < takeBackBefore
			if back {
				h.takenBack++
			}
			return back
		})
	}
}

func (s *Server) onGot(now clock.Now, c *session, m *wire.Got) {
	if m.Transfer == 0 {
		c.revision = m.Bytes
	}
	t := s.findTransfer(c, m.Transfer)
	if t == nil || t.lane == nil || !t.window.Arrived(now.Mono, t.flow, m.Bytes, flow.Unknown) {
		return
	}
	c.awaited = s.now.Mono
	if s.noteSpeed(c); t.flow.Done() {
		s.removeTransfer(t)
		t.lane.busy = false
	}
}

// watchTransfers stops relying on a phone that has gone quiet in mid-transfer, until it speaks again.
func (s *Server) watchTransfers() {
	for _, t := range slices.Clone(s.transfers) {
		c := t.session
		limit := stallAfter + 8*t.window.Latency() + c.patience
		if !t.window.Overtaken(t.flow) {
			limit += 3 * stallAfter // it may be the channel that has stopped
		}
		if !c.stalled && min(t.flow.Quiet(s.now.Mono), s.now.Mono-c.heard) > limit {
			c.patience = min(2*c.patience+stallAfter, silenceLimit)
			s.setStalled(c, true)
			s.endTransfers(func(t *transfer) bool { return t.session == c && t.piece.Holder != nil })
		} else if t.flow.Quiet(s.now.Mono) > silenceLimit {
			s.drop(c) // it answers pings and not this
		}
	}
}
