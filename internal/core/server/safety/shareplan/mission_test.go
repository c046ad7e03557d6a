package shareplan

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A mission plays the plans of a full-size site with no bytes: two shifts, a page an hour, and a quarter of the staff
// leaving each week with no word.
type mission struct {
	t       *testing.T
	dice    *rand.Rand
	budget  int64
	photos  bool // they fill all their part of each phone's room
	hour    int
	pages   Pages
	phones  []*handset
	left    []*handset
	sent    int64 // bytes of shares
	written int64 // bytes of shares that were cut, and so written again
}

type handset struct {
	duty   event.Spans
	counts []counts
	heard  int // the hour
	keeper Keeper
	bytes  int64
}

func newMission(t *testing.T, phones int, budget int64) *mission {
	m := &mission{t: t, dice: rand.New(rand.NewPCG(uint64(phones), uint64(budget))), budget: budget}
	for range phones {
		m.phones = append(m.phones, &handset{})
	}
	return m
}

func (m *mission) onShift() []*handset {
	day := len(m.phones) * 11 / 18
	if m.hour%24 < 12 {
		return m.phones[:day]
	}
	return m.phones[day:]
}

func (m *mission) tally() *Tally {
	t := NewTally(m.pages)
	for _, h := range append(m.left, m.phones...) {
		if m.hour-h.heard < 24 && h.counts != nil {
			h.keeper.Present = m.hour-h.heard < 4
			t.Add(h.keeper)
		}
	}
	return t
}

func (m *mission) play(hours int) {
	for ; m.hour < hours; m.hour++ {
		size := 370_000 + m.dice.IntN(80_000)
		item := runstore.Item{Span: span(uint32(m.hour)), Size: size, Seal: m.dice.Uint64(), Time: int64(m.hour) * 3600}
		m.pages = append(m.pages, Page{Item: item, EssentialBytes: size * 18 / 100, Settled: true})
		for _, n := range m.dice.Perm(len(m.onShift()))[:min(event.SafeCopies, len(m.onShift()))] {
			h := m.onShift()[n]
			h.duty = h.duty.Extend(item.Span)
			m.report(h)
		}
		if m.hour%12 == 11 {
			m.syncShift()
		}
		if m.dice.IntN(4*168) < len(m.phones) {
			n := m.dice.IntN(len(m.phones))
			m.left = append(m.left, m.phones[n])
			m.phones[n] = &handset{}
		}
	}
}

func (m *mission) syncShift() {
	for _, h := range m.onShift() {
		h.heard = m.hour
		m.report(h)
	}
	t := m.tally()
	for _, n := range m.dice.Perm(len(m.onShift())) {
		for h := m.onShift()[n]; m.sync(t, h); {
		}
	}
}

// room is what a phone has for pages.
func (m *mission) room() int64 {
	room := m.budget * 85 / 100
	if m.photos {
		room -= LargeRoom(room, Growth{Bytes: 410_000 * 24, Elapsed: leastElapsed}, Site{Phones: len(m.phones)})
	}
	return room
}

// sync reports whether the phone would sync again at once.
func (m *mission) sync(t *Tally, h *handset) bool {
	room := m.room()
	plan := t.Plan(h.keeper, Wish{Room: room, Free: room*9/10 - h.bytes, Site: Site{Phones: len(m.phones)}})
	t.Remove(h.keeper)
	h.duty = h.duty.Minus(plan.Release).Union(plan.Keep)
	for _, trim := range plan.Trims {
		for from, to := range m.pages.covered(trim.Spans) {
			for i := from; i < to; i++ {
				h.counts[i][trim.Layer] = trim.Count
				m.written += m.pages[i].shareBytes(trim.Layer, trim.Count)
			}
		}
	}
	for _, gift := range plan.Gifts {
		held := &h.counts[gift.Page.Time/3600]
		*held = counts{max(held[0], gift.Counts[0]), max(held[1], gift.Counts[1])}
		m.sent += gift.Bytes
	}
	m.report(h)
	t.Add(h.keeper)
	return plan.More && len(plan.Gifts)+len(plan.Trims) > 0
}

func (m *mission) report(h *handset) {
	h.counts = append(h.counts, make([]counts, len(m.pages)-len(h.counts))...)
	h.bytes = m.pages.Bytes(h.duty)
	items := make([]share.Item, 0, 2*len(m.pages))
	for i, held := range h.counts {
		for _, layer := range share.Layers {
			if held[layer] > 0 {
				items = append(items, share.Item{Block: m.pages[i].Block(layer), Count: held[layer]})
				h.bytes += m.pages[i].shareBytes(layer, held[layer])
			}
		}
	}
	h.keeper = Keeper{Room: new(m.room()), Duty: h.duty, Whole: h.duty, Shares: share.Sum(items), Proved: true, Present: true}
}

// needed is how many of the phones that have shares of a page it takes to decode, for the worst page that is a day old.
func (m *mission) needed(layer share.Layer) (k int) {
	for i := range len(m.pages) - 24 {
		var symbols []int
		for _, h := range m.phones {
			if i < len(h.counts) && h.counts[i][layer] > 0 {
				symbols = append(symbols, h.counts[i][layer])
			}
		}
		k = max(k, fewest(symbols))
	}
	return k
}

func TestFewPhonesAreEnoughThroughAMission(t *testing.T) {
	const days, weeks = 24, 7 * 24
	type goal struct{ hours, needed, forEssentials int }
	for _, c := range []struct {
		phones int
		budget int64
		photos bool
		goals  []goal
	}{
		{180, 64e6, false, []goal{{3 * days, 5, 5}, {2 * weeks, 6, 5}, {6 * weeks, 20, 10}}},
		{180, 64e6, true, []goal{{3 * days, 5, 5}, {2 * weeks, 8, 5}, {6 * weeks, 22, 11}}},
		{180, 16e6, false, []goal{{2 * weeks, 28, 14}, {6 * weeks, 86, 43}}},
		{12, 64e6, false, []goal{{7 * days, 2, 2}}},
		{6, 64e6, false, []goal{{7 * days, 2, 2}}},
	} {
		t.Run(fmt.Sprint(c.phones, " phones of ", c.budget/1e6, " MB, photos ", c.photos), func(t *testing.T) {
			t.Parallel()
			m := newMission(t, c.phones, c.budget)
			m.photos = c.photos
			for _, g := range c.goals {
				m.play(g.hours)
				longest := 0
				for _, h := range m.phones {
					longest = max(longest, len(pack.Encode(h.keeper.Shares))+len(pack.Encode(h.duty)))
				}
				needed, forEssentials := m.needed(share.Rest), m.needed(share.Essentials)
				t.Logf("day %d: k is %d, and %d for the essentials; reports have %d bytes at most; each phone was sent %.1f MB, and wrote %.1f again",
					g.hours/24, needed, forEssentials, longest, float64(m.sent)/1e6/float64(c.phones), float64(m.written)/1e6/float64(c.phones))
				if needed > g.needed || forEssentials > g.forEssentials || longest > 400 {
					t.Errorf("that misses %+v", g)
				}
			}
		})
	}
}
