package ledger_test

import (
	"slices"
	"testing"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/storage/store/storetest"
)

const deferredPages = 8

// rebuild fetches every page in some steps, and does all the work that cannot wait.
func (f *fixture) rebuild(steps ...run.Parts) {
	for _, parts := range steps {
		for page := range slices.Chunk(f.entries, smallPage) {
			it, _, err := f.runStore.Add(signer(f.t, smallTerm).Seal(page, run.Page, codec.Best).Only(parts))
			storetest.Must(f.t, err)
			f.AbsorbFetched(it)
		}
		f.work()
	}
}

func (f *fixture) spareWork() {
	for jobs := f.SpareJobs(1); len(jobs) > 0; jobs = f.SpareJobs(1) {
		jobs[0]()()
	}
	f.work()
}

func TestBodiesThatAreDecodedLateReadAsIfTheyHadNotBeen(t *testing.T) {
	eager := newFixture(t, deferredPages)
	eager.fetch(run.Whole)
	want := eager.View().Fingerprint()
	for _, steps := range [][]run.Parts{{run.Index | run.Essential, run.Whole}, {run.Whole}} {
		for _, readFirst := range []bool{true, false} {
			f := newFixture(t, deferredPages)
			f.rebuild(steps...)
			if f.View().Events() == len(f.entries) || !f.HoldPostponed() || f.View().Events() != len(f.entries) {
				t.Fatal("no bodies were postponed, and then held")
			}
			early := f.View()
			mark := early.Since(ledger.Mark{}).Mark
			if readFirst {
				f.check(all)
			}
			if f.Behind() || !f.Deferring() {
				t.Error("the rebuild could end before its pages are decoded")
			}
			f.spareWork()
			f.check(all)
			if f.Behind() || f.Deferring() || early.Fingerprint() != want || f.View().DecodedFingerprint() != want || f.View().Since(mark).Lost {
				t.Error("it does not end as a ledger that decoded everything at once")
			}
			if f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{}); f.Behind() {
				t.Error("a restart decodes pages again")
			}
			f.check(all)
		}
	}
}

func TestARestartDecodesWhatWasPostponed(t *testing.T) {
	f := newFixture(t, deferredPages)
	f.rebuild(run.Whole)
	f.HoldPostponed()
	f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
	f.work()
	f.check(all)
}

func TestAHeldPageWhoseRunIsLostBeforeItsDecodingGivesNoPartialAnswer(t *testing.T) {
	f := newFixture(t, deferredPages)
	f.rebuild(run.Index|run.Essential, run.Whole)
	f.HoldPostponed()
	f.runStore.Remove(f.runStore.Items()[0])
	if _, err := f.View().Charts()(f.entries[0].Entities[0], nil); err == nil {
		t.Error("a chart was read without bodies that are called held")
	}
	if _, err := f.View().FingerprintOf(f.Known()); err == nil {
		t.Error("the history has a fingerprint")
	}
	f.spareWork()
	if !slices.ContainsFunc(f.Faults(), func(fault ledger.Fault) bool { return fault.Shrank }) {
		t.Error("the ledger does not say that it has lost anything")
	}
}

func TestAChartThatWaitsForEssentialsHurriesNoOtherBodies(t *testing.T) {
	f := newFixture(t, deferredPages)
	f.rebuild(run.Index|run.Essential, run.Whole)
	page := f.entries[0].Position.Page()
	if f.Hurry(page, run.Index|run.Essential); f.work() != 0 {
		t.Error("bodies that nobody waits for were decoded at once")
	}
	if f.Hurry(page, run.Whole); f.work() != 1 {
		t.Error("bodies that a reader waits for were not")
	}
}
