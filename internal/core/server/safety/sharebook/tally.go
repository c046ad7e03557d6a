package sharebook

import (
	"cmp"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// Keeper is a phone as package shareplan sees it, for a tally of some pages.
func (a *Accounts) Keeper(h *clients.Client, tally *shareplan.Tally) shareplan.Keeper {
	phone := a.phones.Of(h)
	whole := h.Holdings.Whole
	if len(h.Unconfirmed) > 0 {
		whole = whole.Minus(h.Unconfirmed)
	}
	k := shareplan.Keeper{Duty: a.history.OverApart(h.Duty), Whole: a.history.OverApart(whole), Present: a.onShift(h)}
	if phone.keepsAll {
		k.Room = new(int64)
	} else if h.Space.Room != 0 {
		k.Room = new(max(0, h.Space.Room-phone.large.bytes))
	}
	if phone.doubts == 0 {
		k.Shares = phone.shares.After(phone.trims)
		k.Proved = tally.Proves(phone.shares)
	}
	return k
}

// LargeShares is a phone's shares of large bodies, unless it has got a sample wrong.
func (a *Accounts) LargeShares(h *clients.Client) share.Holdings {
	phone := a.phones.Of(h)
	if phone.doubts > 0 {
		return nil
	}
	return phone.large.shares
}

// Tally counts what the phones that are relied on keep of some pages. It is right until the next call.
func (a *Accounts) Tally(pages shareplan.Pages) *shareplan.RunningTally {
	a.running = a.running.Over(pages)
	absentBefore := a.AbsentBefore()
	for _, h := range a.clients.All {
		if !a.clients.NoCustody && h.Keeps() && h.Contact > absentBefore {
			a.running.Set(h.Member.Line, a.Keeper(h, a.running.Tally))
		} else if h.Mirror == nil {
			a.running.Drop(h.Member.Line)
		}
	}
	return a.running
}

// album counts the same phones' symbols of the large bodies.
func (a *Accounts) album() *shareplan.Album {
	album := shareplan.NewAlbum(a.history.Runs.Large())
	for _, h := range a.clients.All {
		if shares := a.LargeShares(h); len(shares) > 0 && !a.clients.NoCustody && a.ReliedOn(h) {
			album.Add(shares, a.phones.Of(h).trims...)
		}
	}
	return album
}

// A Census is the shares of the whole history at one moment.
type Census struct {
	Tally   *shareplan.Tally // of the pages
	Album   *shareplan.Album // of the large bodies
	OnShift int              // how many phones have been heard in the last few hours
}

// TakeCensus counts every share, and brings Thick, PhonesFull and SmallestShift up to date.
func (a *Accounts) TakeCensus() Census {
	census := a.countShares()
	a.phonesFull = a.Site().Codes() && a.noneToSpare()
	census.OnShift, _ = a.clients.Answered(a.onShift)
	a.shifts.Note(a.listener.Listened(), census.OnShift)
	return census
}

func (a *Accounts) countShares() Census {
	pages, _ := a.Catalogue()
	census := Census{Tally: a.Tally(pages).Tally, Album: a.album()}
	a.thick = a.history.LessApart(census.Tally.Thick()).Union(census.Album.Thick())
	return census
}

// noneToSpare reports whether the phones' free room is down to what repairs may need. It leaves out one or two that are
// much larger than the rest, since every write needs a third.
func (a *Accounts) noneToSpare() bool {
	var spaces []*clients.Space
	for _, h := range a.clients.All {
		if a.ReliedOn(h) && h.Space.Room != 0 {
			spaces = append(spaces, &h.Space)
		}
	}
	slices.SortStableFunc(spaces, func(x, y *clients.Space) int { return cmp.Compare(y.Room, x.Room) })
	if len(spaces) >= event.SafeCopies {
		third := spaces[event.SafeCopies-1].Room
		spaces = slices.DeleteFunc(spaces, func(space *clients.Space) bool { return space.Room > third+third/8 })
	}
	var free, room int64
	for _, space := range spaces {
		free += max(0, space.Free-space.Owed)
		room += space.Room
	}
	return free < shareplan.Spare(room)
}

// Thick is the positions whose shares alone made them safe at the last count.
func (a *Accounts) Thick() event.Spans { return a.thick }

// PhonesFull reports whether what room is left is kept for repairs, so that new writes are not copied.
func (a *Accounts) PhonesFull() bool { return a.phonesFull }

// SmallestShift is the fewest phones that were heard in any four hours of the last day, or nil until that is known.
func (a *Accounts) SmallestShift() *int { return a.shifts.Smallest() }

// SafeInShares is those of some positions whose shares are thick now. It counts afresh only if the last count found any.
func (a *Accounts) SafeInShares(set event.Spans) event.Spans {
	if len(set.Intersect(a.thick)) == 0 {
		return nil
	}
	a.countShares()
	return set.Intersect(a.thick)
}
