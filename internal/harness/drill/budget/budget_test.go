package budget

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/knownbug"
)

var (
	scenarioFile = flag.String("budget.scenario", "../../../../bench/scenarios/ridgeback-wifi.json", "the `file` that gives the phones, the load and the channel")
	seed         = flag.Uint64("budget.seed", 1, "the `seed` of the workload")
	settling     = flag.Duration("budget.settle", 30*time.Second, "how long the site works before it is measured")
	measured     = flag.Duration("budget.measure", 20*time.Second, "how long it is measured, with a server and then without")
)

// points is the air that each kind of message has taken, in hundredths of what there was.
type points map[string]float64

func (s *site) measure(t *testing.T, what string) (total float64) {
	before, airtime := s.meter.Since(nil), s.channel.Counters().Airtime
	time.Sleep(*measured)
	taken := points{}
	for _, row := range s.meter.Since(before) {
		taken[strings.TrimPrefix(row.Kind, "Chunk of ")] += 100 * row.AirS / measured.Seconds()
		if row.AirS > measured.Seconds()/500 {
			t.Logf("%s: %4.1f %s %s, %d kB in %d", what, 100*row.AirS/measured.Seconds(), row.Kind, row.Way, row.Bytes/1000, row.Messages)
		}
	}
	_ = slices.Sorted(maps.Keys(taken))
	total = 100 * (s.channel.Counters().Airtime - airtime).Seconds() / measured.Seconds()
	t.Logf("%s: %4.1f in all", what, total)
	return total
}

func TestSteadyTrafficKeepsToItsShareOfTheAir(t *testing.T) {
	sc, err := scenario.Load(*scenarioFile)
	check(t, err)
	sc.Seed, sc.Events, sc.HistoryHours = *seed, 3000, 2
	past := prepare(t, sc)
	synctest.Test(t, func(t *testing.T) {
		s := open(t, sc, past)
		time.Sleep(*settling)
		withServer := s.measure(t, "with a server")
		s.killServer()
		time.Sleep(15 * time.Second)
		without := s.measure(t, "with none")
		knownbug.Expect(t, "P13", withServer < 40 && without < 60, "the air is %.0f%% full with a server, and %.0f%% with none", withServer, without)
	})
}
