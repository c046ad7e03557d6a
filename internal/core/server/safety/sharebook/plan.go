package sharebook

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Plan decides what a syncing phone is to keep from now on, and enters that in the books and in the tally at once.
// The plan is empty for a client that nothing rests on.
func (s *Shares) Plan(c *clients.Session, appetite *wire.Appetite, tally *shareplan.RunningTally, site shareplan.Site) shareplan.Plan {
	a := s.accounts
	h := c.Client
	if !a.ReliedOn(h) || a.clients.NoCustody {
		return shareplan.Plan{}
	}
	s.ListSeals(c, tally.Tally)
	phone := a.phones.Of(h)
	forLarge := phone.large.bytes
	var album *shareplan.Album
	if len(s.large.Positions()) > 0 {
		album = a.album()
	}
	if album != nil && !appetite.KeepAll {
		b := s.large.budgetFor(tally.Pages())
		forLarge = max(forLarge, album.Claim(appetite.Room, b.pages, b.site))
	}
	plan := tally.Plan(a.Keeper(h, tally.Tally), shareplan.Wish{
		Room:    max(0, appetite.Room-forLarge),
		Free:    h.Space.Free,
		KeepAll: appetite.KeepAll,
		Lean:    h.Slow(),
		Partial: anyReplaceable(phone.otherShares.Spans(), tally.Pages()),
		Exposed: a.exposed(h, appetite, tally.Tally),
		Site:    site,
	})
	var spareLarge event.Spans
	if album != nil {
		s.planLarge(c, appetite, tally.Pages(), album, &plan)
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

// anyReplaceable is given the positions of a phone's shares of other seals. It reports whether any page of them is all here, so
// that those shares will give way to new ones. A share of a page that has a hole stays for good, and nothing may wait for it to go.
func anyReplaceable(others event.Spans, pages shareplan.Pages) bool {
	if len(others) == 0 {
		return false
	}
	holes := others.Minus(pages.Spans())
	return slices.ContainsFunc(others.Pages(), func(page event.Span) bool { return !holes.Overlaps(page) })
}

// Announce is the message that tells a phone of its plan, or nil if there is nothing to tell. It also has the phone forget
// the thick pages before its window, which is the first page that it keeps readable, whether or not its copies count.
func (s *Shares) Announce(h *clients.Client, plan shareplan.Plan, tally *shareplan.Tally, window int) *wire.Plan {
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
func (s *Shares) othersToDrop(h *clients.Client, plan shareplan.Plan) event.Spans {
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

// MustStay is those of some positions whose copies a phone that is leaving, revoked or carrying them may not erase yet.
// The others are safe on other phones, or were void and have been salvaged, or are in the archive of a mission that is closed.
func (s *Shares) MustStay(set event.Spans) event.Spans {
	known := s.accounts.history.Roster
	return s.Unsafe(set.Minus(known.Archived()).Minus(known.Salvaged()))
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
	safe := held.Minus(s.MustStay(held.Minus(s.accounts.OnlyNames(h))))
	if len(safe.Minus(c.Released)) == 0 {
		return nil
	}
	c.Released = c.Released.Union(safe)
	return &wire.Erase{Release: safe}
}

// planLarge adds to a phone's plan its shares of large bodies.
func (s *Shares) planLarge(c *clients.Session, appetite *wire.Appetite, pages shareplan.Pages, album *shareplan.Album, plan *shareplan.Plan) {
	a, l, h := s.accounts, s.large, c.Client
	phone := a.phones.Of(h)
	if appetite.KeepAll || phone.doubts > 0 {
		return
	}
	b := l.budgetFor(pages)
	wish := shareplan.AlbumWish{Shares: phone.large.shares, Room: appetite.Room, Part: b.partOf(appetite.Room), Free: plan.Free - plan.Owed, Site: b.site}
	wish.Loan, wish.Duty = shareplan.LargeLoan(appetite.Room, b.pages, b.site), h.Duty
	// Phones that are full could trade copies for shares only a few at a time, and would keep the channel busy for hours.
	if len(l.crowdedOut) == 0 {
		wish.Given = l.given
	}
	for _, other := range a.clients.All {
		if a.takesShares(other) {
			wish.Parts = append(wish.Parts, b.partOf(l.knownRoom(other)))
		}
	}
	var busy bool
	wish.Ration, busy = s.ration(c)
	wish.InCare, wish.Spared = s.InCare(), appetite.BatteryLow
	shares := album.Plan(wish)
	s.tight = s.tight || shares.Tight
	plan.Free += shares.Freed
	for _, gift := range shares.Gifts {
		plan.Free -= gift.Bytes
	}
	plan.Gifts = append(plan.Gifts, shares.Gifts...)
	plan.Trims = append(plan.Trims, shares.Trims...)
	plan.More = plan.More || shares.More && !busy
}

// spareCopies is a phone's copies of large bodies that three other phones keep, or whose shares are thick.
// It keeps one that those have all in one other ward.
// A copy that its phone has no room for is the first to go, so no other is released on the strength of it.
func (l *Large) spareCopies(h *clients.Client, album *shareplan.Album) event.Spans {
	a := l.accounts
	its := h.Duty.Intersect(a.history.Runs.Apart())
	ownExcess := a.phones.Of(h).large.excess
	elsewhere := make(shareplan.Layers, event.SafeCopies)
	for _, other := range a.clients.All {
		if len(its) > 0 && other != h && a.ReliedOn(other) {
			elsewhere.Add(a.clients.Kept(other, its).Minus(a.phones.Of(other).large.excess.Minus(ownExcess)))
		}
	}
	return elsewhere.Top().Minus(l.onlyInSecondWard(h, its.Minus(ownExcess))).Union(its.Intersect(album.Thick()))
}
