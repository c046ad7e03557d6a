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
	h := c.holder
	c.listed.sinceReport = false
	h.Shares = slices.Concat(inventory.Shares, inventory.Others)
	h.ownShares, h.large.shares = inventory.Shares.Split()
	h.otherShares, h.large.otherShares = inventory.Others.Split()
	if coded := h.Shares.Layer(share.Large); len(coded) > 0 {
		s.large.coded = s.large.coded.Union(coded)
	}
}

// album counts some phones' symbols of the large bodies.
func (s *Server) album(counts func(*holder) bool) *custody.Album {
	album := custody.NewAlbum(s.runStore.Large())
	for _, h := range s.holders {
		if len(h.large.shares) > 0 && h.doubts == 0 && !s.cfg.NoCustody && counts(h) {
			album.Add(h.large.shares)
		}
	}
	return album
}

// planLarge adds to a phone's plan its shares of large bodies, and returns the plain copies that it is released from.
func (s *Server) planLarge(c *session, pages custody.Pages, plan *custody.Plan) (released event.Spans) {
	h := c.holder
	if len(s.largePositions()) == 0 {
		return nil
	}
	album := s.album(s.reliedOn)
	if !c.appetite.KeepAll && h.doubts == 0 {
		planned := s.planned(pages)
		wish := custody.AlbumWish{Shares: h.large.shares, Room: c.appetite.Room, Free: plan.Free - plan.Owed, Site: s.site()}
		// Phones that are full could trade copies for shares only a few at a time, and would keep the channel busy for hours.
		if len(s.large.crowdedOut) == 0 {
			wish.Given = s.large.given
		}
		wish.Part = custody.LargeRoom(wish.Room, planned, wish.Site)
		for _, other := range s.holders {
			if s.reliedOn(other) && !other.keepsAll {
				wish.Parts = append(wish.Parts, custody.LargeRoom(other.knownRoom(), planned, wish.Site))
			}
		}
		gifts, more := album.Plan(wish)
		for _, gift := range gifts {
			plan.Free -= gift.Bytes
		}
		plan.Gifts = append(plan.Gifts, gifts...)
		plan.More = plan.More || more
	}

	mine := h.duty.Intersect(s.runStore.Apart())
	elsewhere := make(custody.Layers, event.SafeCopies)
	for _, other := range s.holders {
		if len(mine) > 0 && other != h && s.reliedOn(other) {
			elsewhere.Add(s.kept(other, mine))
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
	h := c.holder
	if len(h.large.otherShares.Spans().Intersect(s.largePositions()).Minus(c.listed.large)) > 0 {
		return true
	}
	if len(h.large.shares) == 0 || c.listed.sinceReport {
		return false
	}
	return !custody.NewAlbum(s.runStore.Large()).Proves(h.large.shares)
}
