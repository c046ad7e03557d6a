// Soak plays many drawn ward stories, and prints the seeds of those that got a wrong answer.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/truth"
)

var (
	first   = flag.Uint64("first", 1, "the first seed")
	count   = flag.Int("n", 100_000, "how many stories to play")
	draw    = flag.Uint64("draw", 0, "print the story of this seed")
	shrink  = flag.Uint64("shrink", 0, "print the least of this seed's story that fails in the same way, and log it")
	respelt = flag.Bool("respelt", false, "type every name in capitals, and every amount in Arabic digits")
	replay  = flag.String("replay", "", "play the story in this file, and log each write")
)

// The simulated clock is that of testing/synctest, which runs only under a test.
func main() {
	debug.SetGCPercent(400)
	all := func(_, _ string) (bool, error) { return true, nil }
	testing.Main(all, []testing.InternalTest{{Name: "Soak", F: run}}, nil, nil)
}

func run(t *testing.T) {
	switch {
	case *draw != 0:
		fmt.Println(truth.Draw(*draw))
		os.Exit(0) // before the test's own last line, so that the output can be replayed
	case *shrink != 0:
		story := truth.Shrink(t, truth.Draw(*shrink), truth.Options{Respelt: *respelt})
		fmt.Println(story)
		logged(t, story)
		os.Exit(0)
	case *replay != "":
		var story truth.Story
		text, err := os.ReadFile(*replay)
		if err = cmp.Or(err, json.Unmarshal(text, &story)); err != nil {
			t.Fatal(err)
		}
		logged(t, story)
	default:
		soak(t)
	}
}

func logged(t *testing.T, story truth.Story) {
	fmt.Fprintf(os.Stderr, "%+v\n", truth.ConditionsOf(story.Seed))
	for _, finding := range truth.Play(t, []truth.Story{story}, truth.Options{Log: os.Stderr, Respelt: *respelt}).Findings {
		fmt.Fprintln(os.Stderr, finding)
		t.Fail()
	}
}

func soak(t *testing.T) {
	const reportEvery = 5000
	var total truth.Verdict
	var mu sync.Mutex
	var sites errgroup.Group
	sites.SetLimit(runtime.GOMAXPROCS(0))
	for _, stories := range truth.Sites(*first, *count) {
		sites.Go(func() error {
			t.Run(fmt.Sprint("from seed ", stories[0].Seed), func(t *testing.T) {
				verdict := truth.Play(t, stories, truth.Options{Respelt: *respelt})
				mu.Lock()
				defer mu.Unlock()
				total.Add(verdict)
				for _, finding := range verdict.Findings {
					fmt.Println(finding)
				}
				if total.Stories%reportEvery == 0 {
					fmt.Printf("%d stories so far.\n", total.Stories)
				}
			})
			return nil
		})
	}
	_ = sites.Wait() // a site reports through its test
	summarise(total)
	if len(total.Findings) > 0 {
		t.Fail()
	}
}

func summarise(total truth.Verdict) {
	const seedsShown = 8
	seeds := map[string][]uint64{}
	for _, f := range total.Findings {
		seeds[f.Kind()] = append(seeds[f.Kind()], f.Seed)
	}
	for _, kind := range slices.Sorted(maps.Keys(seeds)) {
		slices.Sort(seeds[kind])
		fmt.Printf("%6d  %s, as in seeds %v\n", len(seeds[kind]), kind, seeds[kind][:min(len(seeds[kind]), seedsShown)])
	}
	fmt.Printf("%d of %d stories had a wrong answer that was not marked.\n", len(total.Findings), total.Stories)
	fmt.Printf("%d of %d answers differed from the truth and were marked. Staff answered To sort %d times.\n", total.Doubted, total.Answers, total.Sorted)
	fmt.Printf("%d of %d stories in the app, with no outage and no slip, needed sorting. They ended with %d alerts.\n", total.ToSort, total.Plain, total.Alerts)
}
