package shareplan

import (
	"testing"

	"lifeboat/internal/format/runstore"
)

func TestAPhoneThatIsNeverTheFreshestIsNotPromisedToRebuildAlone(t *testing.T) {
	var pages Pages
	for n := range uint32(3) {
		pages = append(pages, Page{Item: runstore.Item{Span: span(n), Time: int64(100 * (n + 1))}})
	}
	full := Candidate{Keeper: Keeper{Whole: set(0, 1, 2)}, Synced: set(0, 1, 2)}
	// It synced while the server lacked the old pages, which other phones have brought since.
	partial := Candidate{Keeper: Keeper{Whole: set(2)}, Synced: set(2), NeverFreshest: true}
	for name, c := range map[string]struct {
		phones []Candidate
		needed int
	}{
		"alone":                       {[]Candidate{partial}, 0},
		"two of them, and a full one": {[]Candidate{partial, partial, full}, 3},
		"none of them":                {[]Candidate{full, full}, 1},
	} {
		tally := NewTally(pages)
		for _, p := range c.phones {
			tally.Add(p.Keeper)
		}
		if got := tally.Promise(c.phones, 1000, nil); got.Needed != c.needed {
			t.Errorf("%s: any %d of %d, want %d", name, got.Needed, len(got.Counted), c.needed)
		}
	}
}
