package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

const (
	smallPage = 64
	patients  = 40
)

var smallTerm = event.NewTerm(1, 0).WithPageSize(smallPage)

func patient(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)} }

// A fixture is some pages of entries, and a ledger that has none of them yet.
type fixture struct {
	*ledger.Ledger
	t         *testing.T
	entries   []event.Entry
	runStore  *runstore.Store
	fileCache *memstore.FileCache
}

func newFixture(t *testing.T, pages int) *fixture {
	f := &fixture{t: t, runStore: runstore.Open(memstore.New()), fileCache: memstore.NewFileCache()}
	f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
	r, counters, counts := rand.New(rand.NewPCG(1, 1)), map[event.PhoneID]uint32{}, map[event.Entity]uint32{}
	for i := range pages * smallPage {
		e := event.Entry{Position: event.Position{Term: smallTerm, Seq: uint32(i + 1)}, Essential: r.IntN(4) == 0}
		phone := event.PhoneID(1 + r.IntN(9))
		counters[phone]++
		e.ID, e.Kind = event.ID{Phone: phone, Boot: 1, Counter: counters[phone]}, "note"
		e.Body = fmt.Appendf(nil, `{"text": "pulse %d, and resting"}`, r.IntN(200))
		if i == 2*smallPage { // its decoded page is written in several pieces
			e.Body = fmt.Appendf(nil, `{"photo": %q}`, bytes.Repeat([]byte("A"), 300_000))
		}
		for _, n := range r.Perm(patients)[:1+r.IntN(3)] {
			counts[patient(n)]++
			e.Entities, e.Counts = append(e.Entities, patient(n)), append(e.Counts, counts[patient(n)])
		}
		f.entries = append(f.entries, e)
	}
	return f
}

// fetch absorbs some parts of every page.
func (f *fixture) fetch(parts run.Parts) {
	f.receive(f.entries, parts)
	f.work()
}

func (f *fixture) receive(entries []event.Entry, parts run.Parts) {
	for page := range slices.Chunk(entries, smallPage) {
		it, _, err := f.runStore.Add(signer(f.t, smallTerm).Seal(page, run.Page, codec.Best).Only(parts))
		storetest.Must(f.t, err)
		f.Absorb(it)
	}
}

// work runs two jobs before it finishes either, and says how many there were.
func (f *fixture) work() (n int) {
	for jobs := f.Jobs(2); len(jobs) > 0; jobs = f.Jobs(2) {
		var finishes []func()
		for _, job := range jobs {
			finishes, n = append(finishes, job()), n+1
		}
		for _, finish := range finishes {
			finish()
		}
	}
	return n
}

// check compares every chart and stamp with a plain search of the entries.
func (f *fixture) check(held func(event.Entry) bool) {
	f.t.Helper()
	for n := range patients {
		var got, want []byte
		chart, err := f.View().Charts()(patient(n), nil)
		storetest.Must(f.t, err)
		for _, e := range chart {
			got = e.Append(got)
		}
		for _, e := range f.entries {
			if !held(e) {
				e.Body = nil
			}
			if slices.Contains(e.Entities, patient(n)) {
				want = e.Append(want)
			}
		}
		kin, err := f.Kin(patient(n))
		storetest.Must(f.t, err)
		if !bytes.Equal(got, want) || !slices.Contains(kin, patient(n)) {
			f.t.Fatalf("the chart of %v is wrong, or not listed", patient(n))
		}
	}
	for _, set := range []event.Spans{f.Known(), {{Term: smallTerm, From: 10, To: 100}}} {
		if got, want := f.CountHeld(set), f.Held(set).Len(); got != want {
			f.t.Fatalf("%d entries are counted as held, and %d listed", got, want)
		}
	}
	for _, e := range f.entries {
		if stamps := f.Stamps(e.ID); !slices.Equal(stamps, []event.Position{e.Position}) {
			f.t.Fatalf("%v is at %v, and not at %v", e.ID, stamps, e.Position)
		}
	}
}

func all(event.Entry) bool { return true }

func (f *fixture) stamp() {
	f.OpenTerm(smallTerm)
	for _, e := range f.entries {
		f.Stamp(e.Event, 0, e.Essential)
	}
}

func TestChartsAreRightAtEachStageAndAfterARestart(t *testing.T) {
	for _, full := range []bool{false, true} {
		f := newFixture(t, 7)
		f.fileCache.SetFull(full)
		f.fetch(run.Index | run.Essential)
		f.check(func(e event.Entry) bool { return e.Essential })
		f.fetch(run.Rest)
		f.check(all)
		f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
		if decoded := f.work(); decoded > 0 != full {
			t.Errorf("with a full disk %v, a restart decoded %d pages", full, decoded)
		}
		f.check(all)
	}
}

func TestOldEssentialsDoNotWaitForNewerNotes(t *testing.T) {
	f := newFixture(t, 3)
	oldest, newer := f.entries[:smallPage], f.entries[smallPage:]
	f.receive(newer, run.Index|run.Essential)
	f.work()
	f.receive(oldest, run.Index|run.Essential)
	f.receive(newer, run.Rest)
	f.Jobs(1)[0]()()
	if page := oldest[0].Position.Page(); !f.Page(page).Essential.Covers(page) {
		t.Error("the first job was not for the page whose essentials were missing")
	}
}

func TestStampedAndFetchedHistoriesHaveOneFingerprint(t *testing.T) {
	stamped, fetched := newFixture(t, 3), newFixture(t, 3)
	stamped.stamp()
	fetched.fetch(run.Whole)
	if stamped.check(all); stamped.View().Fingerprint() != fetched.View().Fingerprint() {
		t.Fatal("the fingerprints differ")
	}
}

func TestSpillingDoesNotSpinOnAFullDisk(t *testing.T) {
	f := newFixture(t, 3)
	f.stamp()
	f.fileCache.SetFull(true)
	for _, want := range []int{3, 0} {
		if f.Spill(0); f.work() != want {
			t.Fatalf("there were not %d jobs", want)
		}
	}
	f.check(all)
}

func TestAnyFlipOrCutInADecodedPageIsFound(t *testing.T) {
	f := newFixture(t, 1)
	f.fetch(run.Whole)
	for name, size := range f.fileCache.List() {
		file, err := f.fileCache.Read(name, 0, size)
		storetest.Must(t, err)
		storetest.Must(t, ledger.CheckDecodedPage(file))
		for i := range file {
			flipped := slices.Clone(file)
			if flipped[i] ^= 1 << (i % 8); ledger.CheckDecodedPage(flipped) == nil || ledger.CheckDecodedPage(file[:i]) == nil {
				t.Fatalf("a flip or a cut at %d of %d bytes passed", i, size)
			}
		}
	}
}

// A server with gaps would otherwise say that it was rebuilding whenever it sealed such a page again.
func TestAHoleDoesNotPutTheLedgerBehind(t *testing.T) {
	f := newFixture(t, 1)
	f.receive(f.entries[:2], run.Index)
	if !f.Behind() {
		t.Error("it is not behind on an index that it has not read")
	}
	f.receive(f.entries[1:2], run.Whole)
	f.receive(f.entries[2:3], run.Whole)
	f.work()
	if f.receive(f.entries[1:3], run.Whole); f.Behind() {
		t.Error("it is behind on a run that adds nothing")
	}
}
