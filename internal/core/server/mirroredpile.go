package server

import (
	"slices"
	"sync"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// The shares that wait for more phones may be the only ones left, as when they came in the file of a phone that has since gone.
// So each mirror is sent them, and a server takes from a mirror those that it lacks.

// A mirroredPile is what is known of the shares on one mirror.
type mirroredPile struct {
	listed    map[share.Parked]bool // true once it has said that it has one, and false while that is on its way
	toFetch   []share.Parked
	postponed bool // its last sync left some out
}

func (m *mirroredPile) note(name share.Parked, held bool) {
	if m.listed == nil {
		m.listed = map[share.Parked]bool{}
	}
	m.listed[name] = held
}

// unmirroredShares is those that could still be of use, and that a mirror has not said that it has.
func (s *Server) unmirroredShares(c *session) []share.Parked {
	mirrored := s.upkeep.piles.Of(c)
	return slices.DeleteFunc(s.rebuild.fetcher.Pile.Parked(), func(name share.Parked) bool {
		return mirrored.listed[name] || len(s.lacked(name.Block.Span)) == 0
	})
}

// unmirroredInShares counts the entries that those shares are for.
func (s *Server) unmirroredInShares(c *session) int {
	var spans []event.Span
	for _, name := range s.unmirroredShares(c) {
		spans = append(spans, name.Block.Span)
	}
	wanted := event.SpansOf(spans...)
	return wanted.Len() - s.ledger.CountHeld(wanted)
}

// CopyLacksShares reports whether this server's own copy has yet to store some of the shares that wait here.
func (s *Server) CopyLacksShares() bool {
	return slices.ContainsFunc(s.clients.Mirrors, func(h *client) bool {
		return *h.Mirror == s.cfg.Identity.Cert.Key && h.Session != nil && len(s.unmirroredShares(h.Session)) > 0
	})
}

// sendPile adds to a mirror's sync the shares that it lacks. While more are being fetched, most are about to be decoded.
func (s *Server) sendPile(c *session) {
	mirrored, st := s.upkeep.piles.Of(c), s.store
	if mirrored.postponed = s.rebuild.fetcher.Busy(); mirrored.postponed {
		return
	}
	for _, name := range s.unmirroredShares(c) {
		if _, sent := mirrored.listed[name]; !sent {
			mirrored.note(name, false)
			read := func() (wire.Message, error) { return wire.ReadPiled(st, name), nil }
			s.air.lanes.Add(c, delivery.Routine, delivery.Message{Build: read})
		}
	}
}

// resumePiles has the mirrors sync again once the fetching that held their shares back has ended.
func (s *Server) resumePiles() {
	for _, h := range s.clients.Mirrors {
		if c := h.Session; c != nil && s.upkeep.piles.Of(c).postponed && !s.rebuild.fetcher.Busy() {
			s.upkeep.piles.Of(c).postponed = false
			if len(s.unmirroredShares(c)) > 0 {
				s.writes.replicator.MirrorsLackSome()
			}
		}
	}
}

func (s *Server) onPileHeld(c *session, m *wire.PileHeld) {
	if c.Client.Mirror == nil || s.cfg.Rehearsal != nil {
		return
	}
	mirrored := s.upkeep.piles.Of(c)
	here := sync.OnceValue(func() []share.Name { return s.rebuild.fetcher.Pile.Names(func(share.Block) bool { return true }) })
	for _, name := range m.Names {
		_, sent := mirrored.listed[name]
		if mirrored.note(name, true); sent {
			continue
		}
		_, has := slices.BinarySearchFunc(here(), name.Name, share.Name.Compare)
		if !has && name.Block.Span.Valid() {
			mirrored.toFetch = append(mirrored.toFetch, name)
		}
	}
	s.askPiled(c)
}

// askPiled asks a mirror for the next share that could still be of use, unless one is on its way.
func (s *Server) askPiled(c *session) {
	if s.uploading(func(u *upload) bool { return u.piled != nil && u.session == c }) {
		return
	}
	mirrored := s.upkeep.piles.Of(c)
	for len(mirrored.toFetch) > 0 {
		name := mirrored.toFetch[0]
		mirrored.toFetch = mirrored.toFetch[1:]
		if len(s.lacked(name.Block.Span)) > 0 {
			first, _ := s.startUpload(&upload{session: c, piled: &name}, transfer.Outboxes)
			s.sendNow(c, &wire.AskPiled{Read: first, Name: name})
			return
		}
	}
}

func (s *Server) takePiled(c *session, answer wire.Message) {
	if m, ok := answer.(*wire.Piled); ok && m.Share != nil {
		_, _ = s.ReceiveShare(m.Share.Phone, m.Share.Share) // one that no seal vouches for is kept as a last resort, or for review
	}
	s.askPiled(c)
}
