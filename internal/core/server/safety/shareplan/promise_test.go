package shareplan

import (
	"slices"
	"testing"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// Of three pages, the first two are old and in everyone's shares. The third closed while half the phones were away.
func TestWhatIsPromisedFollowsWhatEachPhoneSynced(t *testing.T) {
	var pages Pages
	for n := range uint32(3) {
		pages = append(pages, Page{Item: runstore.Item{Span: span(n), Time: int64(100 * (n + 1))}})
	}
	withShares := func(of event.Spans) Candidate {
		c := Candidate{Keeper: Keeper{Proved: true}, Synced: of}
		for _, layer := range share.Layers {
			c.Shares = append(c.Shares, share.Holding{Layer: layer, Count: share.Half, Spans: of})
		}
		return c
	}
	for name, c := range map[string]struct {
		change        func(fresh *Candidate)
		until         int64
		neverFreshest bool
	}{
		"it has the new page readable":   {change: func(*Candidate) {}},
		"it has only its share of that":  {change: func(c *Candidate) { c.Whole = nil }, until: 200},
		"it was not sent even its share": {change: func(c *Candidate) { *c = withShares(set(0, 1)); c.Synced = set(0, 1, 2) }, until: 200},
		"it had no room for the tail":    {change: func(c *Candidate) { c.Synced = set(0, 1, 2, 3) }, neverFreshest: true},
	} {
		fresh := withShares(set(0, 1, 2))
		fresh.Whole = set(2)
		phones := slices.Concat(slices.Repeat([]Candidate{fresh}, 6), slices.Repeat([]Candidate{withShares(set(0, 1))}, 6))
		c.change(&phones[0])
		tally := NewTally(pages)
		for _, p := range phones {
			tally.Add(p.Keeper)
		}
		got := tally.Promise(phones, 250, nil)
		if got.Needed != 2 || len(got.Counted) != len(phones) || got.Until != c.until || got.Counted[0].NeverFreshest != c.neverFreshest {
			t.Errorf("%s: any %d of %d, until %d", name, got.Needed, len(got.Counted), got.Until)
		}
	}
}
