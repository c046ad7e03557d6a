package shareplan

import (
	"slices"
	"testing"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

const pageBytes = 100_000

var twoPages = Pages{
	{Item: runstore.Item{Span: span(0), Size: pageBytes, Seal: 100}, EssentialBytes: pageBytes / 5, Settled: true},
	{Item: runstore.Item{Span: span(1), Size: pageBytes, Seal: 200}, EssentialBytes: pageBytes / 5, Settled: true},
}

func holds(pages ...uint32) Keeper {
	return Keeper{Duty: set(pages...), Whole: set(pages...), Present: true}
}

// sharing is a phone with so many symbols of both pages, and a plain copy of some.
func sharing(count int, plain ...uint32) Keeper {
	k := holds(plain...)
	k.Proved = true
	for _, layer := range share.Layers {
		k.Shares = append(k.Shares, share.Holding{Layer: layer, Count: count, Spans: set(0, 1), Seals: 300})
	}
	return k
}

func keepers(n int, k Keeper) []Keeper { return slices.Repeat([]Keeper{k}, n) }

func planOf(self Keeper, wish Wish, others []Keeper) Plan {
	t := NewTally(twoPages)
	self.Room = &wish.Room
	for _, k := range append(others, self) {
		t.Add(k)
	}
	return t.Plan(self, wish)
}

func TestPlainCopiesAtASiteTooSmallForShares(t *testing.T) {
	const onePage = pageBytes * 100 / plainPercent * 11 / 10
	for name, c := range map[string]struct {
		self          Keeper
		room          int64
		others        []Keeper
		keep, release event.Spans
	}{
		"takes every page that fits":       {room: 10 * onePage, others: keepers(3, holds(0)), keep: set(0, 1)},
		"takes the thinner page":           {room: onePage, others: keepers(3, holds(1)), keep: set(0)},
		"trades a thick page for a thin":   {self: holds(0), room: onePage, others: keepers(4, holds(0)), keep: set(1), release: set(0)},
		"keeps its page on a near tie":     {self: holds(0), room: onePage, others: append(keepers(2, holds(0, 1)), holds(0))},
		"is not released on promises":      {self: holds(0), others: keepers(9, Keeper{Duty: set(0)})},
		"is not released on casual copies": {self: holds(0), others: keepers(9, Keeper{Whole: set(0)})},
		"is not released on two copies":    {self: holds(0), others: keepers(2, holds(0))},
	} {
		plan := planOf(c.self, Wish{Room: c.room, Free: c.room, Site: Site{Phones: leastSite - 1}}, c.others)
		if !slices.Equal(plan.Keep, c.keep) || !slices.Equal(plan.Release, c.release) || len(plan.Gifts) > 0 {
			t.Errorf("%s: %+v", name, plan)
		}
	}
}

func TestWhatIsReleasedForShares(t *testing.T) {
	unproved := sharing(aFifth)
	unproved.Proved = false
	const ample, tight = 100 * pageBytes, pageBytes / 2
	for name, c := range map[string]struct {
		self           Keeper
		room           int64
		others         []Keeper
		release, trims bool
	}{
		"twice, with a phone to spare":       {self: sharing(aFifth, 0), room: ample, others: keepers(10, sharing(aFifth)), release: true},
		"twice, with none to spare":          {self: sharing(aFifth, 0), room: ample, others: keepers(9, sharing(aFifth))},
		"symbols that may be another seal's": {self: sharing(aFifth, 0), room: ample, others: keepers(39, unproved)},
		"symbols that no longer fit":         {self: sharing(aFifth), room: tight, others: keepers(39, sharing(aFifth)), trims: true},
		"symbols that are all needed":        {self: sharing(aFifth), room: tight, others: keepers(10, sharing(aFifth))},
		"symbols beside three plain copies":  {self: sharing(aFifth), room: tight, others: keepers(3, holds(0, 1)), trims: true},
		"a half share at a site that grew":   {self: sharing(share.Half), room: ample, others: keepers(39, sharing(aFifth)), trims: true},
	} {
		plan := planOf(c.self, Wish{Room: c.room, Site: Site{Phones: 40, Unheard: 39 - len(c.others)}}, c.others)
		if (len(plan.Release) > 0) != c.release || (len(plan.Trims) > 0) != c.trims {
			t.Errorf("%s: %+v", name, plan)
		}
	}
}

func TestEachShiftKeepsAPageThatWaitsForItsShares(t *testing.T) {
	wish := Wish{Room: 100 * pageBytes, Site: Site{Phones: 40, Unheard: 30}}
	scraps := Keeper{Duty: event.Spans{{Term: 1, From: 10, To: 11}}}
	away := holds(0, 1)
	away.Present = false
	if plan := planOf(scraps, wish, append(keepers(shiftCopies, away), sharing(1))); plan.Keep.Union(scraps.Duty).Len() != 20 {
		t.Errorf("with the other shift's copies, it keeps %v", plan.Keep)
	}
	if plan := planOf(scraps, wish, append(keepers(shiftCopies, holds(0, 1)), sharing(1))); len(plan.Keep) > 0 {
		t.Errorf("with its own shift's copies, it keeps %v", plan.Keep)
	}
}

func TestOnlyRepairsTakeTheRoomOfNewWrites(t *testing.T) {
	wish := Wish{Room: 100 * pageBytes, Site: Site{Phones: 40, Unheard: 30}}
	wish.Free = wish.Room / reservePart
	plan := planOf(Keeper{Proved: true}, wish, append(keepers(3, holds(0)), sharing(1)))
	if len(plan.Gifts) != 1 || plan.Gifts[0].Page.Span != span(1) {
		t.Errorf("got %+v", plan.Gifts)
	}
}

func TestProves(t *testing.T) {
	good := sharing(5).Shares
	changed := func(change func(h *share.Holding)) share.Holdings {
		all := slices.Clone(good)
		change(&all[0])
		return all
	}
	for name, bad := range map[string]share.Holdings{
		"another seal":           changed(func(h *share.Holding) { h.Seals++ }),
		"a page that is unknown": changed(func(h *share.Holding) { h.Spans, h.Seals = set(0, 1, 2), 700 }),
		"too many symbols":       changed(func(h *share.Holding) { h.Count = share.K }),
		"no such layer":          changed(func(h *share.Holding) { h.Layer = 9 }),
		"a block listed twice":   slices.Concat(good, good),
	} {
		if tally := NewTally(twoPages); !tally.Proves(good) || tally.Proves(bad) {
			t.Error(name)
		}
	}
}

func TestTheSmallestShiftIsOfTheLastDay(t *testing.T) {
	var s Shifts
	s.Note(ShiftWindow/2, 1)
	s.Note(ShiftWindow, 7)
	for i := range shiftsKept {
		if *s.Smallest() != 7 {
			t.Fatalf("%d after %d hours", *s.Smallest(), i)
		}
		s.Note(s.sampled+shiftSample, 20)
	}
	if *s.Smallest() != 20 {
		t.Fatalf("%d a day later", *s.Smallest())
	}
}

func TestUnheardPhonesDoNotPayForAPage(t *testing.T) {
	// Forty phones with this room can keep one page thick, and not two.
	const room = pageBytes / 8
	wish := Wish{Room: room, Free: room, Site: Site{Phones: 200, Unheard: 160}}
	self := Keeper{Proved: true}
	plan := planOf(self, wish, keepers(39, Keeper{Proved: true}))
	if plan.More || len(plan.Gifts) != 1 || plan.Gifts[0].Page.Span != span(0) {
		t.Errorf("only the first page should be coded: %+v", plan)
	}
}
