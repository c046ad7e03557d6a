package server

import (
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A batch with more packed bytes than this is unpacked off the server's thread.
const quickBatchBytes = 2 << 10

type intake struct {
	packed    []*batch // waiting to be unpacked
	unpacking int
}

// A batch is one Submit on its way to being stamped. A session's batches are stamped in the order that they came.
type batch struct {
	*wire.Submit
	from     *session
	asked    bool
	unpacked bool
	events   []event.Event
	faults   []error // for each event, why it cannot be stamped
	err      error
}

func (b *batch) unpack() {
	b.events, b.err = b.Events()
	b.faults = make([]error, len(b.events))
	for i := range b.events {
		b.faults[i] = b.events[i].Check()
	}
}

func (s *Server) onSubmit(c *session, m *wire.Submit, asked bool) error {
	if h := c.Client; !c.Fenced && !h.Revoked || h.Mirror != nil {
		return nil // it was sent in an earlier term, and will come again
	}
	if len(state(c).batches) > wire.MaxUnanswered {
		return refusal("too many writes were sent without waiting for receipts")
	}
	b := &batch{Submit: m, from: c, asked: asked}
	state(c).batches = append(state(c).batches, b)
	if len(m.Index)+len(m.Bodies) <= quickBatchBytes {
		b.unpack()
		s.takeUnpacked(b)
	} else {
		s.packed = append(s.packed, b)
	}
	return nil
}

// unpackBatches has only a few under way. A storm's would otherwise queue for the host's workers, ahead of the
// indexes that live writes are waiting for.
func (s *Server) unpackBatches() {
	for ; len(s.packed) > 0 && s.unpacking < s.cfg.Workers; s.unpacking++ {
		b := s.packed[0]
		s.packed = slices.Delete(s.packed, 0, 1)
		s.later(func() func() {
			b.unpack()
			return func() {
				s.unpacking--
				s.takeUnpacked(b)
			}
		})
	}
}

func (s *Server) takeUnpacked(b *batch) {
	b.unpacked = true
	s.takeBatches(b.from)
}

// takeBatches stamps what is ready. A change of term, or the end of the session, empties the list.
func (s *Server) takeBatches(c *session) {
	for len(state(c).batches) > 0 && state(c).batches[0].unpacked {
		b, h := state(c).batches[0], c.Client
		state(c).batches = slices.Delete(state(c).batches, 0, 1) // which clears its place, so that its events can be freed
		switch {
		case b.err != nil:
			s.drop(c)
			return
		case h.Revoked:
			s.review.HoldWrites(h.Phone, b.events)
		case !s.stampBatch(c, b.events, b.faults):
			return
		}
		if !b.asked {
			continue
		}
		if state(c).outbox.took(len(b.events), b.More) {
			h.Heard = h.Counted
			s.roll.NoteCurrent(h, s.now.Mono-state(c).outbox.declared)
		}
	}
}
