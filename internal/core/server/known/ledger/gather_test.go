package ledger_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// slicedPage is a fixture of one page whose index has come, and a way to cut the slice of one author.
func slicedPage(t *testing.T) (*fixture, func(event.PhoneID) run.Run) {
	f := newFixture(t, 1)
	f.fetch(run.Index)
	page, err := signer(t, smallTerm).Seal(f.entries, run.Page, codec.Best).Unfold()
	storetest.Must(t, err)
	f.ExpectSlices(true)
	return f, func(author event.PhoneID) run.Run {
		return page.Cut(func(event.Entity) bool { return false }, author)
	}
}

func (f *fixture) take(r run.Run) {
	it, _, err := f.runStore.Add(r)
	storetest.Must(f.t, err)
	f.Absorb(it)
	f.work()
}

func byAuthors(authors ...event.PhoneID) func(event.Entry) bool {
	return func(e event.Entry) bool { return slices.Contains(authors, e.ID.Phone) }
}

func TestAPagesSlicesMakeOneDecodedPageBetweenThem(t *testing.T) {
	f, cut := slicedPage(t)
	page := f.entries[0].Position.Page()
	for author := range event.PhoneID(9) {
		if files := len(f.fileCache.List()); files != 1 || f.Absorbing(page) != (author > 0) || f.Decoding(page) {
			t.Fatalf("before slice %d there are %d files, and absorbing is %v", author, files, f.Absorbing(page))
		}
		f.take(cut(author + 1))
		if missing := f.Shortage(page).ByAuthor; len(missing) != int(8-author) || missing[author+1] > 0 {
			t.Fatalf("after slice %d, the missing bodies are by %v", author, missing)
		}
		_, lacking := f.Lacking(page)
		if again, err := cut(author + 1).Narrow(lacking); err != nil || again.Slice != nil {
			t.Fatalf("slice %d would be fetched again: %v", author, err)
		}
	}
	if f.check(all); f.Absorbing(page) || len(f.fileCache.List()) != 2 {
		t.Errorf("the page is complete, and the file cache has %v", f.fileCache.List())
	}
}

func TestGatheredSlicesReachTheChartsSoonAndOnceNoMoreAreExpected(t *testing.T) {
	f, cut := slicedPage(t)
	f.take(cut(1))
	if f.check(byAuthors()); !f.Behind() {
		t.Error("a slice is not in its decoded page, and the ledger does not say so")
	}
	f.Tick(5 * time.Second)
	f.work()
	f.check(byAuthors(1))
	f.take(cut(2))
	f.ExpectSlices(false)
	f.work()
	if f.check(byAuthors(1, 2)); f.Behind() {
		t.Error("the ledger is still behind")
	}
}

func TestAForgedSliceSpoilsNoneThatWereGathered(t *testing.T) {
	f, cut := slicedPage(t)
	f.take(cut(1))
	forged := cut(2)
	var altered []*event.Entry
	for _, e := range f.entries {
		if e.Body = []byte(`{"text":"forged"}`); byAuthors(1, 2)(e) {
			altered = append(altered, &e)
		}
	}
	for i, chains := range cut(1).Slice.Chains {
		forged.Slice.Chains[i] |= chains
	}
	forged.Slice.Bodies = codec.EncodeBodies(altered, codec.Quick)
	f.take(forged)
	if faults := f.Faults(); len(faults) != 1 || !errors.Is(faults[0].Err, run.ErrForged) {
		t.Fatalf("the faults are %v", faults)
	}
	f.take(cut(3))
	f.ExpectSlices(false)
	f.work()
	f.check(byAuthors(1, 3))
}

func TestLaterBodiesAreFiledApartAndOutliveDamageToEitherFile(t *testing.T) {
	for victim := range 2 {
		f := newFixture(t, 1)
		f.fetch(run.Index | run.Essential)
		f.fetch(run.Rest)
		f.Tick(time.Hour) // which deletes any file that has been replaced
		names := slices.Sorted(maps.Keys(f.fileCache.List()))
		if len(names) != 2 {
			t.Fatalf("the file cache has %v", names)
		}
		f.fileCache.Delete(names[victim])
		f.check(all)
		f.Tick(2 * time.Hour)
		f.work()
		f.Tick(3 * time.Hour)
		f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
		if f.check(all); f.work() > 0 {
			t.Errorf("without %s, the decoded page was not made again", names[victim])
		}
	}
}
