package sim_test

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"lifeboat/internal/harness/sim"
)

var longSeeds = flag.Uint64("long", 24, "play this many drawn schedules after a long past")

// afterALongPast gives a drawn story enough pages for a directory and a snapshot.
func afterALongPast(seed uint64) string {
	site, rest, _ := strings.Cut(sim.Draw(seed), "\n")
	site = regexp.MustCompile(`page=\d+`).ReplaceAllString(site, "page=4")
	past := strings.Repeat("write 0-2 n=16\nwait 3s\nsync all\nwait 2s\n", 4)
	return site + "\n" + past + rest + "\n"
}

func TestChartsServedEarlyAfterALongPast(t *testing.T) {
	var mu sync.Mutex
	var served sim.Served
	t.Cleanup(func() {
		t.Logf("%+v", served)
		if served.FromSnapshot == 0 {
			t.Errorf("no chart was served from a snapshot, so nothing was checked")
		}
	})
	for seed := range *longSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, err := sim.Play(afterALongPast(seed), nil)
			if err != nil {
				t.Fatalf("%v\n%s", err, afterALongPast(seed))
			}
			mu.Lock()
			defer mu.Unlock()
			served.Early += w.Served().Early
			served.FromSnapshot += w.Served().FromSnapshot
		})
	}
}
