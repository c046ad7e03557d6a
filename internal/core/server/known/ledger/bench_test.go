package ledger_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

var pagesDir = flag.String("pages", "", "a folder in which benchmarks keep the pages that they generate, for their next run")

const pageSize = 16384

var (
	ridgeback = workload.Params{Seed: 1, Events: 1_200_000, HistoryHours: 72, Phones: 180, Wards: 6}
	tenTimes  = workload.Params{Seed: 1, Events: 12_000_000, HistoryHours: 72, Phones: 2000, Wards: 60}
	sixWeeks  = workload.Params{Seed: 1, Events: 16_800_000, HistoryHours: 1008, Phones: 180, Wards: 6}
	firstTerm = event.NewTerm(1, 0).WithPageSize(pageSize)

	// Charts of a set length, spread evenly through the history. No two have the same remainder by 11.
	charts = map[int]event.Entity{30: {Type: "patient", Key: "short"}, 2000: {Type: "patient", Key: "long"}, 100_000: {Type: "fridge", Key: "huge"}}
)

// generate yields a site's events. Each author has seen the pages before the one that it writes in.
func generate(b *testing.B, p workload.Params, visit func(event.Event)) {
	counters, n := map[int]uint32{}, 0
	for w, err := range workload.Generate(p) {
		storetest.Must(b, err)
		counters[w.Phone]++
		e := event.Event{
			ID:   event.ID{Phone: event.PhoneID(w.Phone + 1), Boot: 1 << 47, Counter: counters[w.Phone]},
			Time: 1<<40 + int64(w.T*1000), Kind: w.Write.Kind, Entities: w.Write.Entities, Body: w.Write.Body,
		}
		if n >= pageSize {
			e.Seen.All = event.Spans{{Term: firstTerm, From: 1, To: uint32(n - n%pageSize)}}
		}
		for length, entity := range charts {
			if every := p.Events / length; n%every == length%11 {
				e.Entities = []event.Entity{entity}
			}
		}
		n++
		visit(e)
	}
}

func openStore(b *testing.B, dir string) *diskstore.Store {
	st, err := diskstore.Open(dir, diskstore.Options{})
	storetest.Must(b, err)
	b.Cleanup(func() { storetest.Must(b, st.Close()) })
	return st
}

func signer(b testing.TB, term event.Term) run.Signer {
	return run.Signer{Term: term, Secret: runtest.NewSite(b, 1).Identity.Server.Secret}
}

// history is a site's whole pages.
func history(b *testing.B, p workload.Params) *runstore.Store {
	dir := *pagesDir
	if dir == "" {
		dir = b.TempDir()
	}
	st := openStore(b, filepath.Join(dir, fmt.Sprint(p.Events)))
	pages := runstore.Open(st)
	if pages.Len() > 0 {
		return pages
	}
	var entries []event.Entry
	sealer, counts, at := signer(b, firstTerm), map[event.Entity]uint32{}, event.Position{Term: firstTerm}
	generate(b, p, func(e event.Event) {
		at.Seq++
		entry := event.Entry{Event: e, Position: at, Stamped: e.Time / 1000, Essential: slices.Contains(record.EssentialKinds, e.Kind)}
		for _, entity := range e.Entities {
			counts[entity]++
			entry.Counts = append(entry.Counts, counts[entity])
		}
		if entries = append(entries, entry); len(entries) == pageSize {
			_, _, err := pages.Add(sealer.Seal(entries, run.Page, codec.Best))
			storetest.Must(b, err)
			entries = entries[:0]
		}
	})
	storetest.Must(b, st.Sync())
	return pages
}

// A host runs a ledger on a disk, and times what a server would do on its one thread.
type host struct {
	*ledger.Ledger
	b         *testing.B
	store     *diskstore.Store
	runStore  *runstore.Store
	fileCache store.FileCache
	mutex     sync.Mutex
	serial    time.Duration
	postpones bool
}

func newHost(b *testing.B) *host {
	fileCache, err := diskstore.OpenFileCache(b.TempDir(), [32]byte{1})
	storetest.Must(b, err)
	h := &host{b: b, store: openStore(b, b.TempDir()), fileCache: fileCache}
	h.open()
	return h
}

func (h *host) open() {
	h.runStore = runstore.Open(h.store)
	h.Ledger = ledger.Open(h.runStore, h.fileCache, ledger.Options{Refers: clinic.Care{}.Refers})
}

func (h *host) alone(f func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	start := time.Now()
	f()
	h.serial += time.Since(start)
}

// fetch absorbs some parts of every page.
func (h *host) fetch(pages *runstore.Store, parts run.Parts) {
	h.receive(pages, pages.Items(), parts)
	h.work()
}

func (h *host) receive(pages *runstore.Store, items []runstore.Item, parts run.Parts) {
	for _, it := range slices.Backward(items) {
		r, err := pages.Read(it)
		storetest.Must(h.b, err)
		h.alone(func() {
			it, _, err = h.runStore.Add(r.Only(parts))
			if h.postpones {
				h.AbsorbFetched(it)
			} else {
				h.Absorb(it)
			}
		})
		storetest.Must(h.b, err)
		storetest.Must(h.b, h.store.Sync())
	}
}

func (h *host) work() {
	var running sync.WaitGroup
	var start func()
	start = func() {
		for _, job := range h.Jobs(runtime.GOMAXPROCS(0)) {
			running.Go(func() {
				finish := job()
				h.alone(func() { finish(); h.Behind(); start() })
			})
		}
	}
	h.alone(start)
	running.Wait()
}

func (h *host) rebuild(pages *runstore.Store) {
	h.fetch(pages, run.Index|run.Essential)
	h.fetch(pages, run.Rest)
	var events int
	if h.alone(func() { events = h.View().Events() }); events != pages.Len()*pageSize {
		h.b.Fatalf("%d events from %d pages", events, pages.Len())
	}
}

func (h *host) report() {
	disk := 0
	for _, size := range h.fileCache.List() {
		disk += size
	}
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	h.b.ReportMetric(h.serial.Seconds(), "serial-s")
	h.b.ReportMetric(float64(disk)/1e6, "cache-MB")
	h.b.ReportMetric(float64(live[0].Value.Uint64())/(1<<20), "live-MiB")
	runtime.KeepAlive(h)
}

func eachSize(b *testing.B, bench func(*testing.B, workload.Params)) {
	b.Run("ridgeback", func(b *testing.B) { bench(b, ridgeback) })
	b.Run("ten-times", func(b *testing.B) { bench(b, tenTimes) })
	b.Run("six-weeks", func(b *testing.B) { bench(b, sixWeeks) })
}

// BenchmarkRebuild absorbs the index and essentials of every page, and then the rest.
func BenchmarkRebuild(b *testing.B) {
	eachSize(b, func(b *testing.B, p workload.Params) {
		pages := history(b, p)
		var h *host
		for b.Loop() {
			h = newHost(b)
			h.rebuild(pages)
		}
		h.report()
	})
}

// BenchmarkRebuildSealed is BenchmarkRebuild as far as a server takes it before it is whole, with the rest left undecoded.
func BenchmarkRebuildSealed(b *testing.B) {
	eachSize(b, func(b *testing.B, p workload.Params) {
		pages := history(b, p)
		var h *host
		for b.Loop() {
			h = newHost(b)
			h.fetch(pages, run.Index|run.Essential)
			h.postpones = true
			h.fetch(pages, run.Rest)
			if !h.HoldPostponed() || h.View().Events() != pages.Len()*pageSize {
				b.Fatal("the pages are not held")
			}
		}
		h.report()
	})
}

// BenchmarkRebuildInBursts lets the queue empty after every few pages. Their jobs' memory should serve the next few.
func BenchmarkRebuildInBursts(b *testing.B) {
	pages := history(b, ridgeback)
	b.ReportAllocs()
	for b.Loop() {
		h := newHost(b)
		for burst := range slices.Chunk(pages.Items(), 4) {
			h.receive(pages, burst, run.Whole)
			h.work()
		}
	}
}

// BenchmarkBehind asks while pages that have only their essentials, in thousands of spans, wait for the rest.
func BenchmarkBehind(b *testing.B) {
	pages, h := history(b, ridgeback), newHost(b)
	h.fetch(pages, run.Index|run.Essential)
	h.receive(pages, pages.Items(), run.Rest)
	b.ReportAllocs()
	for b.Loop() {
		h.Behind()
	}
}

// BenchmarkRebuilt times a restart, and the reading of charts.
func BenchmarkRebuilt(b *testing.B) {
	eachSize(b, func(b *testing.B, p workload.Params) {
		h := newHost(b)
		h.rebuild(history(b, p))
		b.Run("restart", func(b *testing.B) {
			for b.Loop() {
				h.open()
			}
		})
		for length, entity := range charts {
			b.Run(fmt.Sprint("chart of ", length), func(b *testing.B) {
				for b.Loop() {
					if chart, err := h.Chart(entity, nil, nil)(); err != nil || len(chart.Entries) < length*9/10 {
						b.Fatal(len(chart.Entries), err)
					}
				}
			})
		}
	})
}

// BenchmarkBacklog stamps and stores the outboxes of 2,000 phones, one at a time.
func BenchmarkBacklog(b *testing.B) {
	p := tenTimes
	p.Events = 720_000
	outboxes := make([][]event.Event, p.Phones)
	generate(b, p, func(e event.Event) { outboxes[e.ID.Phone-1] = append(outboxes[e.ID.Phone-1], e) })
	sealer := signer(b, firstTerm)
	for b.Loop() {
		h := newHost(b)
		h.OpenTerm(firstTerm)
		for _, outbox := range outboxes {
			var stamped event.Spans
			for _, e := range outbox {
				if h.Stamps(e.ID) == nil {
					stamped = stamped.Extend(h.Stamp(e, 0, false).Span())
				}
			}
			for piece := range stamped.ByPage() {
				read, _ := h.Reader(piece)
				entries, _ := read()
				_, _, err := h.runStore.Add(sealer.Seal(entries, run.Whole, codec.Quick))
				storetest.Must(b, err)
			}
		}
		h.store.SetNoSync(true)
	}
}
