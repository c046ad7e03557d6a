package server

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
)

// The shares that wait for more phones may be the only ones left, as when they came in the file of a phone that has since gone.
// So each mirror is sent them, and a server takes from a mirror those that it lacks.

// A mirroredPile is what is known of the shares on one mirror.
type mirroredPile struct {
	held    map[share.Parked]bool // it has listed them, or been sent them
	toFetch []share.Parked
}

func (m *mirroredPile) note(name share.Parked) {
	if m.held == nil {
		m.held = map[share.Parked]bool{}
	}
	m.held[name] = true
}

// sendPile adds to a mirror's sync the shares that it lacks. While more are being fetched, most are about to be decoded.
func (s *Server) sendPile(c *session) {
	if s.rebuild.fetcher.Busy() {
		return
	}
	mirrored, st := s.upkeep.piles.Of(c), s.store
	for _, name := range s.rebuild.fetcher.Pile.Parked() {
		if !mirrored.held[name] && len(s.lacked(name.Block.Span)) > 0 {
			mirrored.note(name)
			read := func() (wire.Message, error) { return wire.ReadPiled(st, name), nil }
			s.air.lanes.Add(c, delivery.Routine, delivery.Message{Build: read})
		}
	}
}

func (s *Server) onPileHeld(c *session, m *wire.PileHeld) {
	if c.Client.Mirror == nil || s.cfg.Rehearsal != nil {
		return
	}
	mirrored := s.upkeep.piles.Of(c)
	here := s.rebuild.fetcher.Pile.Names(func(share.Block) bool { return true })
	for _, name := range m.Names {
		mirrored.note(name)
		_, has := slices.BinarySearchFunc(here, name.Name, share.Name.Compare)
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
