// Command entries compares three ways of finding entries by entity, on the pages that the ledger's benchmark keeps.
//
//	go test ../../internal/ledger -run - -bench 'Rebuild$/ridgeback' -benchtime 1x -pages /tmp/pages
//	GOMAXPROCS=2 go run . -pages /tmp/pages/1200000 sheets|pebble|pebble-snappy|pages
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
	"lifeboat/internal/store/diskstore"
)

// A finder is one way of keeping entries.
type finder interface {
	// absorb returns once the items can be read.
	absorb(items []stock.Item)
	chart(event.Entity) []event.Entry
	close()
}

var finders = map[string]func(dir string, runs *stock.Stock) finder{
	"sheets":        openSheets,
	"pebble":        func(dir string, runs *stock.Stock) finder { return openRows(dir, runs, false) },
	"pebble-snappy": func(dir string, runs *stock.Stock) finder { return openRows(dir, runs, true) },
	"pages":         openPages,
}

var charts = []event.Entity{{Type: "patient", Key: "short"}, {Type: "patient", Key: "long"}, {Type: "fridge", Key: "huge"}}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func main() {
	pages := flag.String("pages", "", "a store of whole pages")
	staged := flag.Bool("staged", true, "absorb every index and essential body before the rest")
	flag.Parse()
	open := finders[flag.Arg(0)]
	if open == nil {
		log.Fatal("name one of sheets, pebble, pebble-snappy and pages")
	}
	source := stock.Open(must(diskstore.Open(*pages, diskstore.Options{ReadOnly: true})))
	root := must(os.MkdirTemp("", "entries"))
	defer os.RemoveAll(root)
	disk, dir := must(diskstore.Open(filepath.Join(root, "store"), diskstore.Options{})), filepath.Join(root, "entries")
	runs := stock.Open(disk)

	start, f := time.Now(), open(dir, runs)
	stages := []run.Parts{run.Whole}
	if *staged {
		stages = []run.Parts{run.Index | run.Essential, run.Rest}
	}
	for _, parts := range stages {
		for _, it := range slices.Backward(source.Items()) {
			_, _, err := runs.Add(must(source.Read(it)).Only(parts))
			check(err)
			check(disk.Sync())
		}
		f.absorb(runs.Items())
	}
	cpu, memory := usage()
	fmt.Printf("%s: rebuild %.2f s, cpu %.2f s, %d MiB", flag.Arg(0), time.Since(start).Seconds(), cpu.Seconds(), memory>>10)
	f.close()
	start, f = time.Now(), open(dir, runs)
	fmt.Printf(", restart %d ms, disk %d MB", time.Since(start).Milliseconds(), size(dir)/1e6)
	for _, entity := range charts {
		timeChart(f, entity)
	}
	f.close()
	fmt.Println()
}

// timeChart prints the median of three reads, and a hash by which finders can be seen to agree.
func timeChart(f finder, entity event.Entity) {
	var times []time.Duration
	var entries []event.Entry
	for range 3 {
		start := time.Now()
		entries = f.chart(entity)
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	h := sha256.New()
	for _, e := range entries {
		h.Write(e.Append(nil))
	}
	fmt.Printf(", %d events (%x) %.2f ms", len(entries), h.Sum(nil)[:2], times[1].Seconds()*1000)
}

func usage() (cpu time.Duration, peakKiB int64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss
}

func size(dir string) (bytes int64) {
	check(filepath.WalkDir(dir, func(_ string, file fs.DirEntry, err error) error {
		if info, gone := file.Info(); gone == nil && !file.IsDir() {
			bytes += info.Size()
		}
		return err
	}))
	return bytes
}
