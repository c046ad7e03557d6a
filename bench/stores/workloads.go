package main

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

const budget = 16e6

var (
	workloads = map[string]func(engine, string) string{"server": server, "phone": phone, "fleet": fleet}
	source    = rand.NewChaCha8([32]byte{1})
	random    = rand.New(source)
)

func put(key string, n int) change {
	value := make([]byte, n)
	must(source.Read(value))
	return change{key, value}
}

func page(i int) change { return put(fmt.Sprintf("p%06d", i), 100e3+random.IntN(200e3)) }

// server takes 400 MB of pages, five to a commit. Then come 5,000 commits of six small puts and six deletes,
// with a page now and then.
func server(open engine, dir string) string {
	d, start := open(dir, 0, true), time.Now()
	for i := 0; i < 2000; i += 5 {
		check(d.commit([]change{page(i), page(i + 1), page(i + 2), page(i + 3), page(i + 4)}))
	}
	load := time.Since(start)
	var waits []time.Duration
	for i := range 5000 {
		var changes []change
		for j := i * 6; j < i*6+6; j++ {
			changes = append(changes, put(fmt.Sprintf("s%08d", j+4096), 400), change{key: fmt.Sprintf("s%08d", j)})
		}
		if i%700 == 0 {
			changes = append(changes, page(2000+i))
		}
		start = time.Now()
		check(d.commit(changes))
		waits = append(waits, time.Since(start))
	}
	check(d.close())
	start = time.Now()
	d = open(dir, 0, true)
	opening := time.Since(start)
	check(d.close())
	slices.Sort(waits)
	return fmt.Sprintf("load %v, commit p50 %v p99 %v, open %v, disk %.0f MB, written %.0f MB",
		load, waits[2500], waits[4950], opening, size(dir)/1e6, stat("io", "wchar")/1e6)
}

// phone is one phone's share of 1.2 million events, without fsync: 6,700 own writes (put, put, delete),
// and 300 pages, of which it keeps 85% of its budget, dropping one at random.
func phone(open engine, dir string) string {
	d := open(dir, budget, false)
	var held []change
	var busy time.Duration
	live, peak := 0, 0.0
	commit := func(changes ...change) {
		start := time.Now()
		check(d.commit(changes))
		busy += time.Since(start)
	}
	for i := range 6700 {
		key := fmt.Sprintf("o%08d", i)
		commit(put(key, 250))
		commit(put(key, 400))
		commit(change{key: key})
		if i%22 > 0 {
			continue
		}
		p := page(i)
		for live += len(p.value); live > budget*0.85; {
			j := random.IntN(len(held))
			commit(change{key: held[j].key})
			live -= len(held[j].value)
			held = slices.Delete(held, j, j+1)
		}
		commit(p)
		held, peak = append(held, p), max(peak, size(dir))
	}
	check(d.close())
	return fmt.Sprintf("time %v, peak %.1f MB, written %.0f MB", busy, peak/1e6, stat("io", "wchar")/1e6)
}

// fleet is what each of 200 open, idle phones costs its process.
func fleet(open engine, dir string) string {
	const phones = 200
	usage := func() [3]float64 {
		time.Sleep(time.Second)
		debug.FreeOSMemory()
		return [3]float64{stat("status", "VmRSS"), float64(runtime.NumGoroutine()), float64(len(must(os.ReadDir("/proc/self/fd"))))}
	}
	var all []db
	before := usage()
	for i := range phones {
		d := open(filepath.Join(dir, fmt.Sprint(i)), budget, false)
		for j := range 200 {
			check(d.commit([]change{put(fmt.Sprint("o", j), 400)}))
		}
		for j := range 10 {
			check(d.commit([]change{page(j)}))
		}
		all = append(all, d)
	}
	after := usage()
	for _, d := range all {
		check(d.close())
	}
	return fmt.Sprintf("each: %.0f KB, %.1f goroutines, %.1f open files",
		(after[0]-before[0])/phones, (after[1]-before[1])/phones, (after[2]-before[2])/phones)
}

func size(dir string) (bytes float64) {
	check(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += float64(info.Size())
		}
		return nil
	}))
	return bytes
}

// stat reads one of Linux's counters for this process.
func stat(file, name string) (value float64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/"+file))), name+":")
	must(fmt.Sscan(rest, &value))
	return value
}
