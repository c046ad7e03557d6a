package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// oneChart is a fixture whose entries are all patient 0's.
func oneChart(t *testing.T, pages int) *fixture {
	f := newFixture(t, pages)
	for i := range f.entries {
		f.entries[i].Entities = []event.Entity{patient(0)}
		f.entries[i].Counts = []uint32{uint32(i + 1)}
	}
	return f
}

func TestALongChartsFingerprintFollowsEveryChange(t *testing.T) {
	f := oneChart(t, 140)
	check := func(when string) {
		t.Helper()
		for range 2 { // the second read starts from what the first hashed
			chart, err := f.Chart(patient(0), nil, nil)()
			storetest.Must(t, err)
			var want event.Fingerprint
			for i := range chart.Entries {
				want.Add(&chart.Entries[i])
			}
			if chart.Fingerprint != want.Sum() {
				t.Fatalf("the fingerprint is wrong %s", when)
			}
		}
	}
	first, middle, last := f.entries[:smallPage], f.entries[smallPage:139*smallPage], f.entries[139*smallPage:]
	for _, step := range []struct {
		when    string
		entries []event.Entry
		parts   run.Parts
	}{
		{"at first", middle, run.Index | run.Essential},
		{"after a later page", last, run.Whole},
		{"after an earlier page", first, run.Whole},
		{"after bodies in the middle", middle[smallPage : 2*smallPage], run.Rest},
	} {
		f.receive(step.entries, step.parts)
		f.work()
		check(step.when)
	}
}

func TestAThinnerIsShownTheWholeHistoryInOrder(t *testing.T) {
	f := oneChart(t, 4)
	end := len(f.entries) - 1
	for i := range f.entries {
		f.entries[i].ID = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}
		f.entries[i].Body = fmt.Appendf(nil, `{"text":"%020000d"}`, i) // so that it is not read at one go
	}
	f.entries[end].ID = f.entries[5].ID // a second stamp
	f.entries[end-2].ID, f.entries[end-5].ID = f.entries[end-5].ID, f.entries[end-2].ID
	f.entries[2*smallPage+3].ID, f.entries[2*smallPage-9].ID = f.entries[2*smallPage-9].ID, f.entries[2*smallPage+3].ID // across pages
	f.fetch(run.Whole)
	const last = 10
	whole, err := f.Chart(patient(0), nil, nil)()
	storetest.Must(t, err)
	var shown []event.Position
	kept, calls := 0, 0
	thin, err := f.Chart(patient(0), nil, func(entries []event.Entry) []event.Entry {
		for _, e := range entries[kept:] {
			shown = append(shown, e.Position)
		}
		kept, calls = last, calls+1
		return entries[len(entries)-last:]
	})()
	storetest.Must(t, err)
	inOrder := slices.EqualFunc(whole.Entries, shown, func(e event.Entry, at event.Position) bool { return e.Position == at })
	if !inOrder || len(shown) != end || calls < 4 || len(thin.Entries) != last || thin.Fingerprint != whole.Fingerprint || len(f.Order().Moved()) == 0 {
		t.Errorf("was shown %d of %d entries in %d calls, with %d moved; in order: %v", len(shown), end, calls, len(f.Order().Moved()), inOrder)
	}
}
