// Soak plays drawn stories on every core, or one story or seed with its log.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lifeboat/internal/harness/sim"
)

func main() {
	first := flag.Uint64("first", 1, "the first seed")
	count := flag.Uint64("n", 100_000, "how many seeds to play")
	until := flag.String("until", "", "stop at the first failure that has these `words`")
	story := flag.String("story", "", "play the story in this `file` with each seed, in place of drawn ones")
	draw := flag.Uint64("draw", 0, "print the story of this `seed`")
	shrink := flag.Uint64("shrink", 0, "print the shortest failing story of this `seed`")
	replay := flag.String("replay", "", "play the story in this `file`, and log every message")
	traces := flag.Bool("traces", false, "print a hash of each seed's messages, to compare two builds by")
	pictures := flag.Bool("pictures", false, "make pictures of some writes of each drawn story")
	stalls := flag.Bool("stalls", false, "have the servers of each drawn story often stand still")
	flag.Parse()
	storyOf := sim.Draw
	if *pictures {
		storyOf = sim.DrawWithPictures
	} else if *stalls {
		storyOf = sim.DrawWithStalls
	}
	debug.SetGCPercent(800)
	var err error
	switch {
	case *replay != "":
		err = replayFile(*replay)
	case *draw != 0:
		fmt.Print(storyOf(*draw))
	case *shrink != 0:
		err = printShortest(storyOf(*shrink), *shrink)
	case *traces:
		printTraces(*first, *count)
	case *story != "":
		err = soakStory(*story, *first, *count, *until)
	default:
		err = soak(storyOf, *first, *count, *until)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func play(story string, log io.Writer) error {
	_, err := sim.Play(story, log)
	return err
}

func replayFile(name string) error {
	story, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	return play(string(story), os.Stdout)
}

var particulars = regexp.MustCompile(`^line \d+ \(.*?\): |(?s)[{[\n].*|\S*\d\S*`)

// kindOf is a failure without its names and numbers.
func kindOf(err error) string { return particulars.ReplaceAllString(fmt.Sprint(err), "") }

func printShortest(story string, seed uint64) error {
	err := play(story, nil)
	if err == nil {
		return fmt.Errorf("seed %d breaks no promise", seed)
	}
	story = sim.Shrink(story, func(shorter string) bool { return kindOf(play(shorter, nil)) == kindOf(err) })
	fmt.Print(story)
	return play(story, nil)
}

// A tally counts the schedules that came to each case.
type tally struct {
	sync.Mutex
	cases map[sim.Case]int
}

func (t *tally) add(w *sim.World) {
	t.Lock()
	defer t.Unlock()
	for _, c := range w.Reached() {
		t.cases[c]++
	}
}

func soakStory(name string, first, count uint64, until string) error {
	story, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	return soak(func(seed uint64) string { return sim.WithSeed(string(story), seed) }, first, count, until)
}

// soak stops early at a failure that has some words, unless there are none. An interrupt stops it too, and
// it then reports on the schedules that it has played.
func soak(storyOf func(seed uint64) string, first, count uint64, until string) error {
	reached := tally{cases: map[sim.Case]int{}}
	var next, played, failures atomic.Uint64
	var workers sync.WaitGroup
	start := time.Now()
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < count && interrupted.Err() == nil; n = next.Add(1) - 1 {
				played.Add(1)
				if w, err := sim.Play(storyOf(first+n), nil); err == nil {
					reached.add(w)
				} else {
					failures.Add(1)
					summary, _, _ := strings.Cut(err.Error(), "\n")
					fmt.Printf("seed %d: %s\n", first+n, summary)
					if until != "" && strings.Contains(summary, until) {
						next.Store(count)
					}
				}
			}
		})
	}
	workers.Wait()
	for _, c := range sim.Cases {
		fmt.Printf("%7d in which %s\n", reached.cases[c], c)
	}
	fmt.Printf("%d schedules in %s: %d broke a promise\n", played.Load(), time.Since(start).Round(time.Second), failures.Load())
	if failures.Load() > 0 {
		return errors.New("see one with -shrink SEED > story.txt, then -replay story.txt")
	}
	return nil
}
