package keeping

import (
	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Plan decides what a syncing phone is to keep from now on, and enters that in the books and in the tally at once.
// The plan is empty for a client that nothing rests on.
func (s *Shares) Plan(c *clients.Session, appetite *wire.Appetite, tally *custody.RunningTally, site custody.Site) custody.Plan {
	a := s.accounts
	h := c.Client
	if !a.ReliedOn(h) || a.clients.NoCustody {
		return custody.Plan{}
	}
	s.ListSeals(c, tally.Tally)
	phone := a.phones.Of(h)
	plan := tally.Plan(a.Keeper(h, tally.Tally), custody.Wish{
		Room:    max(0, appetite.Room-phone.large.bytes),
		Free:    h.Space.Free,
		KeepAll: appetite.KeepAll,
		Lean:    h.Slow(),
		Partial: len(phone.otherShares) > 0,
		Site:    site,
	})
	var spareLarge event.Spans
	if len(s.large.Positions()) > 0 {
		album := a.album()
		s.large.planShares(h, appetite, tally.Pages(), album, &plan)
		spareLarge = s.large.spareCopies(h, album)
	}
	plan.Keep = a.history.LessApart(plan.Keep)
	plan.Release = a.history.LessApart(plan.Release).Union(spareLarge)

	h.Duty = h.Duty.Minus(plan.Release).Union(plan.Keep)
	h.Unconfirmed = h.Unconfirmed.Union(plan.Keep)
	h.Space.Free = plan.Free
	h.Space.Owed = plan.Owed
	phone.large.coming = phone.large.coming.Minus(plan.Release) // no count of copies may have seen them kept
	phone.trims = append(phone.trims, plan.Trims...)
	c.Released = c.Released.Union(plan.Release)
	tally.Set(h.Member.Line, a.Keeper(h, tally.Tally))
	return plan
}

// Announce is the message that tells a phone of its plan, or nil if there is nothing to tell. It also has the phone forget
// the thick pages before its window, which is the first page that it keeps readable, whether or not its copies count.
func (s *Shares) Announce(h *clients.Client, plan custody.Plan, tally *custody.Tally, window int) *wire.Plan {
	m := &wire.Plan{Keep: plan.Keep, Release: plan.Release, Trims: plan.Trims, DropOthers: s.othersToDrop(h, plan)}
	m.Forget = tally.Thick().Intersect(tally.Pages()[:window].Spans()).Intersect(h.Holdings.Index)
	if !s.accounts.ReadsLarge(h) {
		m.Forget = m.Forget.Union(plan.Release.Intersect(s.large.Positions()))
	}
	if len(m.Keep)+len(m.Release)+len(m.Trims)+len(m.DropOthers)+len(m.Forget) == 0 {
		return nil
	}
	return m
}

// othersToDrop is the positions whose shares of other seals, and whose remnants, a phone need no longer keep.
func (s *Shares) othersToDrop(h *clients.Client, plan custody.Plan) event.Spans {
	phone := s.accounts.phones.Of(h)
	others := phone.otherShares.Spans()
	for _, remnant := range h.Remnants {
		others = others.Union(event.SpansOf(remnant.Span))
	}
	drop := plan.DropOthers.Intersect(others)
	ofLarge := phone.large.otherShares.Spans()
	if len(ofLarge) > 0 {
		drop = drop.Union(ofLarge.Intersect(s.large.Positions()))
	}
	// A large body must be safe in its own right, whatever the page around it.
	if apart := drop.Intersect(s.accounts.history.Runs.Apart().Union(ofLarge)); len(apart) > 0 {
		drop = drop.Minus(s.Unsafe(apart))
	}
	return drop
}

// Unsafe is those of some positions that are on too few phones, both as copies and as shares.
func (s *Shares) Unsafe(set event.Spans) event.Spans {
	return s.replicator.ShortOfCopies(set).Minus(s.accounts.SafeInShares(set))
}

// ReleaseRevoked releases a revoked phone from all that is safe without it, and returns the message that says so. It is nil
// if that is nothing new, or if the phone has runs that a server's revocation excludes, which must be fetched first.
func (s *Shares) ReleaseRevoked(c *clients.Session) *wire.Erase {
	h := c.Client
	history := s.accounts.history
	salvaged := history.Roster.Salvaged()
	held := h.Holdings.Index.Union(h.Shares.Spans()).Intersect(history.Extent.Union(salvaged))
	if len(history.Void.Intersect(h.Holdings.Index).Minus(salvaged)) > 0 || len(held.Minus(c.Released)) == 0 {
		return nil
	}
	safe := held.Minus(s.Unsafe(held.Minus(history.Roster.Archived()).Minus(salvaged).Minus(s.accounts.OnlyNames(h))))
	if len(safe.Minus(c.Released)) == 0 {
		return nil
	}
	c.Released = c.Released.Union(safe)
	return &wire.Erase{Release: safe}
}

// planShares adds to a phone's plan its shares of large bodies.
func (l *Large) planShares(h *clients.Client, appetite *wire.Appetite, pages custody.Pages, album *custody.Album, plan *custody.Plan) {
	a := l.accounts
	phone := a.phones.Of(h)
	if appetite.KeepAll || phone.doubts > 0 {
		return
	}
	b := l.budgetFor(pages)
	wish := custody.AlbumWish{Shares: phone.large.shares, Room: appetite.Room, Part: b.partOf(appetite.Room), Free: plan.Free - plan.Owed, Site: b.site}
	// Phones that are full could trade copies for shares only a few at a time, and would keep the channel busy for hours.
	if len(l.crowdedOut) == 0 {
		wish.Given = l.given
	}
	for _, other := range a.clients.All {
		if a.ReliedOn(other) && !a.phones.Of(other).keepsAll {
			wish.Parts = append(wish.Parts, b.partOf(l.knownRoom(other)))
		}
	}
	gifts, more := album.Plan(wish)
	for _, gift := range gifts {
		plan.Free -= gift.Bytes
	}
	plan.Gifts = append(plan.Gifts, gifts...)
	plan.More = plan.More || more
}

// spareCopies is a phone's copies of large bodies that three other phones keep, or whose shares are thick.
func (l *Large) spareCopies(h *clients.Client, album *custody.Album) event.Spans {
	a := l.accounts
	its := h.Duty.Intersect(a.history.Runs.Apart())
	elsewhere := make(custody.Layers, event.SafeCopies)
	for _, other := range a.clients.All {
		if len(its) > 0 && other != h && a.ReliedOn(other) {
			elsewhere.Add(a.clients.Kept(other, its))
		}
	}
	return elsewhere.Top().Union(its.Intersect(album.Thick()))
}
