package server

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A retirement has three steps. The phone's copies stop counting, so that the usual repair makes them again elsewhere.
// When all that it holds is safe without it, it is released, and erases itself unless it has a write that is not safe.
// When it says that it has, its key is revoked. Any server can take up a retirement at any step.

const leaversEvery = time.Second

// Retire begins the retirement of a phone whose user is leaving.
func (s *Server) Retire(name string) error {
	m, err := s.named(name)
	switch {
	case err != nil || m.Retired:
		return err
	case m.Revoked:
		return fmt.Errorf("%s is revoked already, and erases what is safe without it when it next connects", name)
	case m.Line != m.Phone:
		return fmt.Errorf("%s is a copy of another phone, and keeps nothing for the site; write it off", name)
	case m.Retiring:
		return nil
	}
	staying := 0
	for _, other := range s.roster.Members() {
		if clients.Expected(other) && other.Line == other.Phone && !other.Retiring && other.Line != m.Line {
			staying++
		}
	}
	if staying < event.SafeCopies {
		return fmt.Errorf("records are safe only on %d phones, and %d would be left; enrol another first", event.SafeCopies, staying)
	}
	return s.announce(roster.Change{Retire: m.Line})
}

// releaseLeavers tells each retiring phone that is connected when it may erase itself.
func (s *Server) releaseLeavers() {
	if s.now.Mono-s.leaversSeen < leaversEvery {
		return
	}
	s.leaversSeen = s.now.Mono
	for c := range s.clients.Online {
		h := c.Client
		if !h.Retiring || !h.Heard || len(s.receipts.Pending(c)) > 0 || s.working() {
			continue
		}
		// The phone holds the roster too.
		if pending, _ := s.Unsettled(); len(pending) > 0 {
			return
		}
		bodies := h.Holdings.Whole.Union(h.Holdings.Sliced).Union(h.Shares.Spans())
		held := h.Holdings.Index.Union(bodies)
		// The index of an entry that has been given up for lost can never be safe, and must not keep the phone for ever.
		hopeless := s.roster.WrittenOff().Minus(bodies)
		if len(s.Unsafe(held.Minus(hopeless).Minus(s.onlyNames(h)))) == 0 {
			s.send(c, &wire.Erase{Release: held, Last: true})
		}
	}
}

// noteRevenant notes the boot of a device that has come with a retired phone's key. The erased phone says what it is on
// every connection. A copy or a backup of it does not, may have writes, and is a revoked phone like any other.
func (s *Server) noteRevenant(c *session) {
	h, boot := c.Client, state(c).proof.Boots[len(state(c).proof.Boots)-1]
	if !h.Retired || slices.Contains(s.revenants[h], boot) {
		return
	}
	if s.revenants == nil {
		s.revenants = map[*holder][]uint64{}
	}
	s.revenants[h] = append(s.revenants[h], boot)
}

// onErased ends a retirement.
func (s *Server) onErased(c *session) {
	if boots := s.revenants[c.Client]; len(boots) > 0 {
		s.revenants[c.Client] = slices.DeleteFunc(boots, func(boot uint64) bool { return slices.Contains(state(c).proof.Boots, boot) })
	}
	if h := c.Client; c.Fenced && h.Retiring && !h.Revoked {
		change := s.revocationOf(h.Phone)
		change.Erased = true
		_ = s.announce(change) // the session is fenced, so the term is open
	}
}
