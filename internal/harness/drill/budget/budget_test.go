package budget

import (
	"cmp"
	"flag"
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
)

const (
	settling = 20 * time.Second
	measured = 20 * time.Second
)

// A budget is the points that each kind of message may take, both ways together. A point is a hundredth of the air.
type budget map[string]float64

// anyOther is for each kind that a budget does not name.
const anyOther = 2.5

// Each has about half as much again as it takes. Which messages share a turn changes from run to run.
var (
	withServer = budget{"List": 24, "Posts": 15, "Runs": 13, "Echo": 7.5, "Submit": 6, "News": 7, "Safe": 3.5, "AskCharts": 3.5, "Chart": 3}
	withNone   = budget{"Posts": 43, "Called": 12, "Offer": 9.5, "Replies": 7, "Calls": 5.5, "Forwards": 5, "Watch": 4.5, "(link)": 9, "Holding": 4, "Crew": 4.5}
)

// isPaced is true of what is sent only as the other kinds leave room for it.
func isPaced(kind string) bool {
	return strings.HasPrefix(kind, "Chunk") || kind == "Missed" || kind == "Spread"
}

// measure gives the points that all traffic takes. Only that total counts what is paced.
func (s *site) measure(t *testing.T, when string, shares budget) (total float64) {
	time.Sleep(settling)
	before, airtime := s.meter.Since(nil), s.channel.Counters().Airtime
	time.Sleep(measured)
	taken := budget{}
	for _, row := range s.meter.Since(before) {
		points := 100 * row.AirS / measured.Seconds()
		if !isPaced(row.Kind) {
			taken[row.Kind] += points
		}
		if points > 0.2 {
			t.Logf("%s: %4.1f %s %s, %d kB in %d", when, points, row.Kind, row.Way, row.Bytes/1000, row.Messages)
		}
	}
	for kind, points := range taken {
		if share := cmp.Or(shares[kind], anyOther); points > share {
			t.Errorf("%s, %s takes %.1f points of the air, and its share is %.1f", when, kind, points, share)
		}
	}
	return 100 * (s.channel.Counters().Airtime - airtime).Seconds() / measured.Seconds()
}

func TestSteadyTrafficKeepsToItsShareOfTheAir(t *testing.T) {
	sc, err := scenario.Load(*scenarioFile)
	check(t, err)
	sc.Seed, sc.Events, sc.HistoryHours = *seed, 3000, 2
	past := prepare(t, sc)
	var served, alone float64
	synctest.Test(t, func(t *testing.T) {
		s := open(t, sc, past)
		served = s.measure(t, "with a server", withServer)
		s.killServer()
		alone = s.measure(t, "with none", withNone)
	})
	t.Run("in all", func(t *testing.T) {
		knownbug.Expect(t, "P13", served < 40 && alone < 60, "the air is %.0f%% full with a server, and %.0f%% with none", served, alone)
	})
}
