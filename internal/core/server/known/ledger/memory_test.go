package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// onManyCharts puts every eighth entry on thirty charts, with a body of so many bytes that does not compress.
func (f *fixture) onManyCharts(bytes int) (total int) {
	r, counts := rand.New(rand.NewPCG(2, 2)), map[event.Entity]uint32{}
	for i := range f.entries {
		e := &f.entries[i]
		if i%8 == 0 {
			scan := make([]byte, bytes/2)
			for n := range scan {
				scan[n] = byte(r.Uint32())
			}
			e.Body, e.Entities = fmt.Appendf(nil, `{"scan":"%x"}`, scan), nil
			for _, n := range r.Perm(patients)[:30] {
				e.Entities = append(e.Entities, patient(n))
			}
		}
		e.Counts = nil
		for _, entity := range e.Entities {
			counts[entity]++
			e.Counts = append(e.Counts, counts[entity])
		}
		total += len(e.Body)
	}
	return total
}

func TestABodyOnManyChartsIsFiledOnce(t *testing.T) {
	f := newFixture(t, 2)
	bodies := f.onManyCharts(20_000)
	f.fetch(run.Index | run.Essential)
	f.check(func(e event.Entry) bool { return e.Essential })
	holes, want := 0, 0
	if err := f.View().HolesByChart(func(event.Entity, *event.Entry) { holes++ }); err != nil {
		t.Fatal(err)
	}
	for _, e := range f.entries {
		if !e.Essential {
			want += len(e.Entities)
		}
	}
	if holes != want {
		t.Errorf("the charts list %d holes, and have %d", holes, want)
	}

	f.fetch(run.Rest)
	f.check(all)
	f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
	if decoded := f.work(); decoded > 0 {
		t.Errorf("a restart decoded %d pages", decoded)
	}
	f.check(all)
	filed := 0
	for _, size := range f.fileCache.List() {
		filed += size
	}
	if filed > 2*bodies {
		t.Errorf("%d bytes of bodies take %d in the file cache", bodies, filed)
	}
	for n := range patients {
		chart, _ := f.View().Charts()(patient(n), nil)
		weight := 0
		for _, e := range chart {
			weight += len(e.Body)
		}
		if got := f.FiledWeight(patient(n)); got < int64(weight) {
			t.Fatalf("a chart with %d bytes of bodies is said to weigh %d", weight, got)
		}
	}
}

func liveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestStampedPagesLeaveMemoryByTheirBytes(t *testing.T) {
	f := newFixture(t, 0)
	before := liveBytes()
	const terms, scans, size = 12, 20, 1 << 20
	for term := range uint32(terms) {
		f.OpenTerm(event.NewTerm(1+term, 0).WithPageSize(smallPage))
		for n := range uint32(scans) {
			id := event.ID{Phone: 1, Boot: 1, Counter: 1 + term*scans + n}
			f.Stamp(event.Event{ID: id, Kind: "scan", Entities: []event.Entity{patient(0)}, Body: []byte(`"` + strings.Repeat("A", size) + `"`)}, 0, false)
		}
		f.work()
	}
	f.Tick(1 << 40) // so that the jobs' memory goes
	if held := liveBytes() - before; held > terms*scans*size/3 {
		t.Errorf("%d MiB of %d are still in memory", held>>20, terms*scans)
	}
	if chart, err := f.View().Charts()(patient(0), nil); len(chart) != terms*scans || err != nil {
		t.Errorf("the chart has %d entries: %v", len(chart), err)
	}
}

func TestAPagesNamesCountTowardsItsBytes(t *testing.T) {
	f := newFixture(t, 0)
	f.OpenTerm(smallTerm)
	name := strings.Repeat("n", event.MaxName)
	f.Stamp(event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: 1}, Entities: []event.Entity{{Type: name, Key: name}}, Body: []byte("{}")}, 0, false)
	if _, bytes := f.Filling(); bytes < 2*event.MaxName {
		t.Errorf("the page has %d bytes", bytes)
	}
}

func TestALedgerIsOverfullUntilItsPagesAreFiled(t *testing.T) {
	f := newFixture(t, 0)
	body := []byte(`"` + strings.Repeat("A", 20<<20) + `"`)
	for n := range uint32(8) {
		f.OpenTerm(event.NewTerm(1+n, 0).WithPageSize(smallPage))
		f.Stamp(event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: 1 + n}, Kind: "scan", Entities: []event.Entity{patient(0)}, Body: body}, 0, false)
	}
	before := f.Overfull()
	if f.work(); !before || f.Overfull() {
		t.Errorf("overfull before its jobs: %v; after: %v", before, f.Overfull())
	}
}

func TestHeavyPagesAreWorkedOnTwoAtATimeAndThenLeaveMemory(t *testing.T) {
	f := newFixture(t, 0)
	before := liveBytes()
	const pages, scans, size = 6, 20, 1 << 20
	for term := range uint32(pages) {
		f.OpenTerm(event.NewTerm(1+term, 0).WithPageSize(smallPage))
		for n := range uint32(scans) {
			id := event.ID{Phone: 1, Boot: 1, Counter: 1 + term*scans + n}
			f.Stamp(event.Event{ID: id, Kind: "scan", Entities: []event.Entity{patient(int(n))}, Body: make([]byte, size)}, 0, false)
		}
	}
	f.OpenTerm(event.NewTerm(1+pages, 0).WithPageSize(smallPage))
	f.Spill(0)
	for f.Queued() > 0 {
		jobs := f.Jobs(8)
		if len(jobs) != 2 {
			t.Errorf("%d pages are worked on at once", len(jobs))
		}
		for _, job := range jobs {
			job()()
		}
	}
	if held := liveBytes() - before; held > scans*size {
		t.Errorf("the finished jobs still hold %d MiB", held>>20)
	}
	runtime.KeepAlive(f)
}

// An earlier release let a page name any number of charts.
func TestAPageOfManyChartsIsWorkedOnAlone(t *testing.T) {
	const writes = 6000
	f := newFixture(t, 0)
	term := event.NewTerm(1, 0).WithPageSize(8192)
	f.OpenTerm(term)
	for n := range writes {
		e := event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: uint32(n + 1)}, Kind: "moved", Body: []byte(`{}`)}
		for i := range event.MaxEntities {
			e.Entities = append(e.Entities, patient(n*event.MaxEntities+i))
		}
		f.Stamp(e, 0, false)
	}
	first := event.Position{Term: term, Seq: 1}
	f.OpenTerm(event.NewTerm(2, 0))
	f.Spill(0)
	f.work()
	if bytes := f.PageBytes(first.Page()); bytes < ledger.MaxBytesInJobs || !f.View().Crowded(first) {
		t.Errorf("it weighs %d MiB; crowded: %t", bytes>>20, f.View().Crowded(first))
	}
}
