package server

import (
	"slices"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file turns the plain copies of large bodies into shares, as phones sync.

// noteShares takes a phone's report of its shares, and keeps those of large bodies apart from those of pages.
func (s *Server) noteShares(c *session, inventory *wire.Inventory) {
	h := c.Client
	state(c).listed.sinceReport = false
	h.Shares = slices.Concat(inventory.Shares, inventory.Others)
	notes(h).ownShares, notes(h).large.shares = inventory.Shares.Split()
	notes(h).otherShares, notes(h).large.otherShares = inventory.Others.Split()
	s.fetcher.NoteShares(h.Shares)
}

// album counts some phones' symbols of the large bodies.
func (s *Server) album(counts func(*holder) bool) *custody.Album {
	album := custody.NewAlbum(s.runStore.Large())
	for _, h := range s.clients.All {
		if len(notes(h).large.shares) > 0 && notes(h).doubts == 0 && !s.cfg.NoCustody && counts(h) {
			album.Add(notes(h).large.shares)
		}
	}
	return album
}

// planLarge adds to a phone's plan its shares of large bodies, and returns the plain copies that it is released from.
func (s *Server) planLarge(c *session, pages custody.Pages, plan *custody.Plan) (released event.Spans) {
	h := c.Client
	if len(s.largePositions()) == 0 {
		return nil
	}
	album := s.album(s.reliedOn)
	if !state(c).appetite.KeepAll && notes(h).doubts == 0 {
		planned := s.planned(pages)
		wish := custody.AlbumWish{Shares: notes(h).large.shares, Room: state(c).appetite.Room, Free: plan.Free - plan.Owed, Site: s.site()}
		// Phones that are full could trade copies for shares only a few at a time, and would keep the channel busy for hours.
		if len(s.large.crowdedOut) == 0 {
			wish.Given = s.large.given
		}
		wish.Part = custody.LargeRoom(wish.Room, planned, wish.Site)
		for _, other := range s.clients.All {
			if s.reliedOn(other) && !notes(other).keepsAll {
				wish.Parts = append(wish.Parts, custody.LargeRoom(knownRoom(other), planned, wish.Site))
			}
		}
		gifts, more := album.Plan(wish)
		for _, gift := range gifts {
			plan.Free -= gift.Bytes
		}
		plan.Gifts = append(plan.Gifts, gifts...)
		plan.More = plan.More || more
	}

	mine := h.Duty.Intersect(s.runStore.Apart())
	elsewhere := make(custody.Layers, event.SafeCopies)
	for _, other := range s.clients.All {
		if len(mine) > 0 && other != h && s.reliedOn(other) {
			elsewhere.Add(s.clients.Kept(other, mine))
		}
	}
	return elsewhere.Top().Union(mine.Intersect(album.Thick()))
}

// largeSeals is the seals of those of the server's large bodies that a phone has shares of, and their positions.
func (s *Server) largeSeals(h *holder) (seals []uint64, positions event.Spans) {
	bodies := s.runStore.Large()
	held := h.Shares.Layer(share.Large)
	if len(held) == 0 {
		return nil, nil
	}
	for i := range custody.NewAlbum(bodies).Within(held) {
		seals = append(seals, bodies[i].Seal)
		positions = positions.Extend(bodies[i].Span)
	}
	return seals, positions
}

// largeUnsorted reports whether a phone must be sent the list of seals for the sake of its shares of large bodies.
func (s *Server) largeUnsorted(c *session) bool {
	h := c.Client
	if len(notes(h).large.otherShares.Spans().Intersect(s.largePositions()).Minus(state(c).listed.large)) > 0 {
		return true
	}
	if len(notes(h).large.shares) == 0 || state(c).listed.sinceReport {
		return false
	}
	return !custody.NewAlbum(s.runStore.Large()).Proves(notes(h).large.shares)
}
