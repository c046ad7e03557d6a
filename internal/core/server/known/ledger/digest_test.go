package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func anyCase(e event.Entity) event.Entity {
	return event.Entity{Type: e.Type, Key: strings.ToUpper(e.Key)}
}

// tangledHistory has new boots, second stamps, late stamps, outside writes, edges, and two spellings of some keys.
func tangledHistory(r *rand.Rand, pages int) (entries []event.Entry) {
	last, counts := map[event.PhoneID]event.ID{}, map[event.Entity]uint32{}
	var late []event.Event
	for len(entries) < pages*smallPage {
		phone := event.PhoneID(r.IntN(5))
		e := event.Event{ID: last[phone], Kind: "note", Body: fmt.Appendf(nil, `{"n":%d}`, r.Uint32())}
		e.Entities = []event.Entity{{Type: "patient", Key: fmt.Sprint("PPPp"[r.IntN(4):][:1], "-", len(entries)/smallPage/2+r.IntN(4))}}
		if e.ID.Counter++; phone == 0 || e.ID.Counter == 1 || r.IntN(150) == 0 {
			e.ID, e.After = event.ID{Phone: phone, Boot: 1 + r.Uint64N(1<<40), Counter: 1}, last[phone]
		}
		if phone != 0 {
			last[phone] = e.ID
		}
		if shown := last[1]; phone > 1 && shown.Counter > 0 && r.IntN(5) == 0 {
			e.Fields = e.Fields.WithEdges(nil, []event.ID{shown})
		}
		switch n := r.IntN(200); {
		case n < 2:
			late = append(late, e)
			continue
		case n == 2 && len(late) > 0:
			e, late = late[0], append(late[1:], e)
		case n == 3 && len(entries) > 0:
			e, late = entries[r.IntN(len(entries))].Event, append(late, e)
		}
		counts[e.Entities[0]]++
		at := event.Position{Term: smallTerm, Seq: uint32(len(entries) + 1)}
		entries = append(entries, event.Entry{Event: e, Position: at, Essential: e.ID.Counter%4 == 0, Counts: []uint32{counts[e.Entities[0]]}})
	}
	return entries
}

// A restartable is a fixture whose ledger is opened many times on the same disk.
type restartable struct {
	*fixture
	options ledger.Options
	now     time.Duration
}

func newRestartable(t *testing.T, r *rand.Rand, pages int) *restartable {
	f := &restartable{fixture: newFixture(t, 0), options: ledger.Options{Kinship: anyCase}}
	f.entries = tangledHistory(r, pages)
	f.restart(f.fileCache)
	return f
}

func (f *restartable) restart(files store.FileCache) {
	f.Ledger = ledger.Open(f.runStore, files, f.options)
}

// rest leaves the ledger time to write its digests.
func (f *restartable) rest() {
	f.work()
	f.now += time.Minute
	f.Tick(f.now)
	f.work()
}

// answers is all that a ledger says of the fixture's events and entities.
func (f *restartable) answers(l *ledger.Ledger) (all []byte) {
	f.t.Helper()
	for i := range f.entries {
		all = fmt.Appendln(all, l.Stamps(f.entries[i].ID))
	}
	v, o := l.View(), l.Order()
	all = fmt.Appendln(all, v.Fingerprint(), v.Events(), l.Known(), l.Awaited(0, func(event.ID, bool) bool { return true }).Sum(), v.Since(ledger.Mark{}).Mark.Orders, o.Unplaced, o.Seconds)
	for entity, err := range v.Entities() {
		storetest.Must(f.t, err)
		kin, err := v.Kin(entity)
		storetest.Must(f.t, err)
		chart, err := v.Charts()(entity, nil)
		storetest.Must(f.t, err)
		all = fmt.Appendln(all, entity, kin)
		for i := range chart {
			all = chart[i].Append(all)
		}
	}
	if faults := l.Faults(); len(faults) > 0 {
		f.t.Fatalf("with every run intact, the ledger has the faults %v", faults)
	}
	return all
}

// freshAnswers come from a ledger that can store nothing, and so has every entry and stamp in memory.
func (f *restartable) freshAnswers() []byte {
	full := memstore.NewFileCache()
	full.SetFull(true)
	fresh := fixture{Ledger: ledger.Open(f.runStore, full, f.options)}
	fresh.work()
	return f.answers(fresh.Ledger)
}

func (f *restartable) receiveSomeOfAPage(r *rand.Rand) {
	page := f.entries[r.IntN(len(f.entries)/smallPage)*smallPage:][:smallPage]
	if r.IntN(4) == 0 {
		page = page[r.IntN(smallPage):]
	}
	parts := []run.Parts{run.Index, run.Index | run.Essential, run.Whole, run.Whole}[r.IntN(4)]
	it, added, err := f.runStore.Add(signer(f.t, smallTerm).Seal(page, run.Page, codec.Quick).Only(parts))
	storetest.Must(f.t, err)
	if added {
		f.Absorb(it)
	}
}

func TestStoredIndexesGiveAFreshLedgersAnswersWhateverBefallsThem(t *testing.T) {
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 7))
		f := newRestartable(t, r, 36)
		for step := range 12 {
			for range 12 {
				f.receiveSomeOfAPage(r)
			}
			switch f.rest(); r.IntN(6) {
			case 0:
				f.fileCache.Crash(r)
			case 1:
				f.fileCache.Corrupt(r, 10)
			case 2: // the digests are stale
				f.receiveSomeOfAPage(r)
				f.work()
			case 3: // another release has another kinship
				f.options.Release += "+"
				f.options.Kinship = func(e event.Entity) event.Entity { return event.Entity{Type: fmt.Sprint(step), Key: e.Key[1:]} }
				f.restart(f.fileCache)
			}
			if r.IntN(4) > 0 {
				f.restart(f.fileCache)
			}
			f.work()
			f.HoldPostponed() // a page that has lost the file of its ordinary bodies is postponed
			if !bytes.Equal(f.answers(f.Ledger), f.freshAnswers()) {
				t.Fatalf("seed %d, step %d: the answers differ", seed, step)
			}
			f.spareWork()
		}
	}
}

// A power cut may keep any of the files that were written, since none is synced. This one is copied after every change.
type filmedCache struct {
	*memstore.FileCache
	frames []*memstore.FileCache
	reads  []string
}

func (c *filmedCache) Put(name string, write func(io.Writer) error) error {
	defer func() { c.frames = append(c.frames, c.Clone()) }()
	return c.FileCache.Put(name, write)
}

func (c *filmedCache) Delete(name string) {
	c.FileCache.Delete(name)
	c.frames = append(c.frames, c.Clone())
}

func (c *filmedCache) Read(name string, offset, n int) ([]byte, error) {
	c.reads = append(c.reads, name)
	return c.FileCache.Read(name, offset, n)
}

func TestAPowerCutAfterAnyWriteCostsNoAnswer(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 8))
	f := newRestartable(t, r, 4)
	film := &filmedCache{FileCache: f.fileCache}
	f.restart(film)
	for range 16 {
		f.receiveSomeOfAPage(r)
		f.rest()
		want := f.freshAnswers()
		for i, frame := range film.frames {
			torn := frame.Clone()
			torn.Crash(r)
			for _, files := range []*memstore.FileCache{frame.Clone(), torn} {
				after := fixture{Ledger: ledger.Open(f.runStore, files, f.options)}
				if after.work(); !bytes.Equal(f.answers(after.Ledger), want) {
					t.Fatalf("the answers differ with the files as they were at write %d", i)
				}
			}
		}
	}
}

func TestAStartReadsOnlyTheDigests(t *testing.T) {
	f := &restartable{fixture: newFixture(t, 40)}
	f.fetch(run.Whole)
	f.rest()
	film := &filmedCache{FileCache: f.fileCache}
	f.restart(film)
	if f.View(); len(slices.Compact(film.reads)) != 2 || f.work() > 0 {
		t.Errorf("for two volumes it read %q", film.reads)
	}
	f.check(all)
}

func TestStampsThatCannotBeReadAtAllHaveTheLedgerOpenedWithoutThem(t *testing.T) {
	f, disk := &restartable{fixture: newFixture(t, 3)}, memstore.New()
	f.runStore = runstore.Open(disk)
	f.restart(f.fileCache)
	f.fetch(run.Whole)
	f.rest()
	for name, size := range f.fileCache.List() {
		if ledger.IsDecodedPage(name) {
			storetest.Must(t, f.fileCache.Put(name, func(w io.Writer) error { _, err := w.Write(make([]byte, size)); return err }))
		}
	}
	disk.FailReads(func(string) bool { return true })
	f.restart(f.fileCache)
	if stamps, faults := f.Stamps(f.entries[smallPage/2].ID), f.Faults(); stamps != nil || len(faults) == 0 || !faults[0].Shrank {
		t.Fatalf("got the stamps %v, and the faults %v", stamps, faults)
	}
	if f.restart(f.fileCache); f.Known().Has(f.entries[0].Position) {
		t.Error("the next ledger believes the digest again")
	}
}

func TestKinIsEverySpellingThatAViewHas(t *testing.T) {
	f := &restartable{fixture: newFixture(t, 2), options: ledger.Options{Kinship: anyCase}}
	f.restart(f.fileCache)
	f.stamp()
	f.Spill(0)
	f.work()
	lower := event.Entity{Type: "patient", Key: "p-3"}
	before := f.View()
	f.Stamp(noteBy(event.ID{Phone: 77, Boot: 1, Counter: 1}, lower), 0, false)
	for view, want := range map[*ledger.View][]event.Entity{before: {patient(3)}, f.View(): {patient(3), lower}} {
		for _, asked := range []event.Entity{patient(3), lower} {
			if kin, err := view.Kin(asked); err != nil || !slices.Equal(kin, want) {
				t.Errorf("the kin of %v are %v, want %v: %v", asked, kin, want, err)
			}
		}
	}
}

func TestAMemoStandsUntilItsEntriesChangeOrItIsDamaged(t *testing.T) {
	f := &restartable{fixture: newFixture(t, 2)}
	computed := 0
	expect := func(want int) {
		t.Helper()
		f.work()
		got, err := f.View().Remember("test", event.Span{Term: smallTerm, From: 1, To: 2 * smallPage}, func() ([]byte, error) {
			computed++
			return []byte{byte(computed)}, nil
		})
		if err != nil || int(got[0]) != want {
			t.Errorf("got the result of computation %v, want %d: %v", got, want, err)
		}
	}
	f.receive(f.entries[:smallPage+5], run.Whole)
	expect(1)
	f.restart(f.fileCache)
	expect(1)
	f.fetch(run.Whole)
	expect(2)
	f.options.Release = "the next"
	f.restart(f.fileCache)
	expect(3)
	f.fileCache.Corrupt(rand.New(rand.NewPCG(1, 1)), 100)
	expect(4)
}
