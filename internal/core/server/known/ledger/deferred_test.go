package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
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
	for jobs := f.SpareJobs(1, 1); len(jobs) > 0; jobs = f.SpareJobs(1, 1) {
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
			if f.Behind() || f.Deferring() || early.Fingerprint() != want || f.View().QuickFingerprint() != want || f.View().Since(mark).Lost {
				t.Error("it does not end as a ledger that decoded everything at once")
			}
			if f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{}); f.Behind() {
				t.Error("a restart decodes pages again")
			}
			f.check(all)
		}
	}
}

func TestARestartGoesOnWithWhatWasPostponed(t *testing.T) {
	for _, steps := range [][]run.Parts{{run.Index | run.Essential, run.Whole}, {run.Whole}} {
		f := newFixture(t, deferredPages)
		f.rebuild(steps...)
		f.HoldPostponed()
		for range 2 {
			f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
			if !f.Behind() || f.work() > 0 || !f.HoldPostponed() {
				t.Fatal("it did not postpone the same pages again, or decoded their indexes a second time")
			}
		}
		f.check(all)
		if f.spareWork(); f.Deferring() {
			t.Error("some pages are never decoded")
		}
		f.check(all)
	}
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

func TestAWriteIsComparedWithItsBodyThoughThatIsNotYetDecoded(t *testing.T) {
	f := newFixture(t, deferredPages)
	f.rebuild(run.Index|run.Essential, run.Whole)
	check := func(e event.Entry) {
		clone := e.Event
		clone.Body = []byte(`{"text": "another"}`)
		same, errSame := f.Resembles(&e.Event, e.Position)
		other, errOther := f.Resembles(&clone, e.Position)
		storetest.Must(t, errors.Join(errSame, errOther))
		if !same || other {
			t.Fatalf("at %v, the write resembles its entry: %v; a clone's does: %v", e.Position, same, other)
		}
	}
	check(f.entries[slices.IndexFunc(f.entries, func(e event.Entry) bool { return e.Essential })])
	f.HoldPostponed()
	for _, e := range f.entries {
		check(e)
	}
}

func TestPagesThatAreNotListedAreDecodedFirst(t *testing.T) {
	eager := newFixture(t, deferredPages)
	eager.fetch(run.Whole)
	listed := directory.Fingerprints{}
	for i, page := range eager.Known().Pages() {
		seal, fingerprint, _ := eager.View().Sealed(page)
		if i == 1 {
			seal++ // as if that page had been sealed again since
		}
		if i != 3 {
			listed[directory.SealedPage{Page: page, Seal: seal}] = fingerprint
		}
	}
	f := newFixture(t, deferredPages)
	f.rebuild(run.Index|run.Essential, run.Whole)
	f.TakeFingerprints(listed)
	f.HoldPostponed()
	if _, _, ok := f.View().Sealed(f.Known().Pages()[0]); ok || !f.DeferringUnlisted() {
		t.Fatal("a page that is neither decoded nor listed has a fingerprint")
	}
	jobs := f.SpareJobs(deferredPages, 0)
	for _, job := range jobs {
		job()()
	}
	if len(jobs) != 2 || f.DeferringUnlisted() || !f.Deferring() {
		t.Fatalf("%d pages were decoded, want the two that are not listed", len(jobs))
	}
	for _, it := range slices.Clone(f.runStore.Items()) { // so nothing more can be decoded
		f.runStore.Remove(it)
	}
	got, err := f.View().AsListed().FingerprintOf(f.Known())
	if want := eager.View().Fingerprint(); err != nil || got != want || f.View().QuickFingerprint() != want {
		t.Errorf("the listed fingerprints give another history, or an error: %v", err)
	}
	if _, err := f.View().FingerprintOf(f.Known()); err == nil {
		t.Error("a view took the list's word, and was not told to")
	}
}
