package ledger_test

import (
	"slices"
	"testing"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/store/storetest"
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

func TestAThinnedChartEndsAsTheWholeOneDoes(t *testing.T) {
	f := oneChart(t, 4)
	end := len(f.entries) - 1
	for i := range f.entries {
		f.entries[i].ID = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}
	}
	f.entries[end].ID = f.entries[5].ID // a second stamp
	f.entries[end-2].ID, f.entries[end-5].ID = f.entries[end-5].ID, f.entries[end-2].ID
	f.fetch(run.Whole)
	const last = 10
	whole, err := f.Chart(patient(0), nil, nil)()
	storetest.Must(t, err)
	thin, err := f.Chart(patient(0), nil, func(entries []event.Entry) []event.Entry { return entries[len(entries)-last:] })()
	storetest.Must(t, err)
	same := func(a, b event.Entry) bool { return a.Position == b.Position }
	ends := slices.EqualFunc(thin.Entries[len(thin.Entries)-last:], whole.Entries[len(whole.Entries)-last:], same)
	if !ends || thin.Omitted == 0 || thin.Omitted+len(thin.Entries) != end || thin.Fingerprint != whole.Fingerprint || len(f.Order().Moves) == 0 {
		t.Errorf("kept %d entries and omitted %d of %d, with %d moved", len(thin.Entries), thin.Omitted, end, len(f.Order().Moves))
	}
}
