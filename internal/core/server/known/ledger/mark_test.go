package ledger_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/storetest"
)

// since gives the changes after a mark that has been stored and read back, and the charts that they name.
func (f *fixture) since(mark ledger.Mark) (ledger.Changes, map[event.Entity]bool) {
	var stored ledger.Mark
	storetest.Must(f.t, pack.DecodeStored(pack.Encode(mark), &stored))
	changes, named := f.View().Since(stored), map[event.Entity]bool{}
	storetest.Must(f.t, changes.Charts(func(entity event.Entity) { named[entity] = true }))
	return changes, named
}

func TestAMarkNamesEveryChartThatChangesAsPagesComeInAnyOrder(t *testing.T) {
	for seed := range uint64(10) {
		const pages = 6
		f, random := newFixture(t, pages), rand.New(rand.NewPCG(seed, 3))
		for range 8 { // events that were stamped out of their authors' order
			a, b := &f.entries[random.IntN(len(f.entries))], &f.entries[random.IntN(len(f.entries))]
			a.ID, b.ID = b.ID, a.ID
		}
		var mark ledger.Mark
		charts, fetched := map[int][]any{}, map[int]bool{}
		for _, turn := range random.Perm(2 * pages) {
			page, parts := turn/2, run.Index|run.Essential
			if fetched[page] {
				parts = run.Rest
			}
			fetched[page] = true
			f.receive(f.entries[page*smallPage:][:smallPage], parts)
			f.work()
			changes, named := f.since(mark)
			mark = changes.Mark
			for n := range patients {
				entries, err := f.View().Charts()(patient(n), nil)
				storetest.Must(t, err)
				var chart []any
				for _, e := range entries {
					chart = append(chart, e.Append(nil), e.Moved)
				}
				if changes.Lost || !named[patient(n)] && !reflect.DeepEqual(chart, charts[n]) {
					t.Fatalf("seed %d: %v changed unnamed, or something was called lost (%v)", seed, patient(n), changes.Lost)
				}
				charts[n] = chart
			}
		}
		f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
		if changes, named := f.since(mark); changes.Lost || len(named) > 0 {
			t.Errorf("seed %d: a restart changed %d charts", seed, len(named))
		}
	}
}

func TestAStampChangesOnlyItsOwnCharts(t *testing.T) {
	f := newFixture(t, 2)
	f.OpenTerm(smallTerm)
	var mark ledger.Mark
	for _, e := range f.entries {
		f.Stamp(e.Event, 0, e.Essential)
		changes, named := f.since(mark)
		if mark = changes.Mark; changes.Lost || len(named) != len(e.Entities) || !named[e.Entities[0]] {
			t.Fatalf("a stamp on %v changed %v", e.Entities, named)
		}
	}
}

func TestAMarkSaysWhenEntriesHaveGoneOrBeenReplaced(t *testing.T) {
	stamped := func(count, altered int) *fixture {
		f := newFixture(t, 2)
		f.entries[altered].Body = []byte(`{}`)
		f.entries = f.entries[:count]
		f.stamp()
		return f
	}
	const count, none = smallPage + 10, 2*smallPage - 1
	mark := stamped(count, none).View().Since(ledger.Mark{}).Mark
	for _, other := range [][2]int{{count - 1, none}, {smallPage, none}, {5, none}, {count, 3}, {count, smallPage + 3}} {
		if changes, _ := stamped(other[0], other[1]).since(mark); !changes.Lost {
			t.Errorf("nothing is lost in %d entries, with number %d altered", other[0], other[1])
		}
	}
}
