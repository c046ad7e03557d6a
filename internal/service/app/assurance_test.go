package app

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/service/english"
)

// A nurse is away when an allergy is saved. She meets a replacement that has heard no phone with it, and loses that too.
func TestAChartIsNotAsOfAServerThatLackedEarlierRecords(t *testing.T) {
	for _, c := range []struct {
		met      time.Duration
		standing string
	}{{5 * time.Second, rebuilding}, {20 * time.Minute, caughtUp}} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 1024)
			nurse := s.enrol("nurse", "A")
			var others []offline
			for _, name := range []string{"b", "c", "d", "e", "f"} {
				others = append(others, s.enrol(name, "A"))
			}
			s.write(patient("P-1"), "register", `{"ward":"A"}`)
			nurse.use(listHolds, onScreen)
			nurse.Close()
			time.Sleep(time.Minute)
			saved := time.Now()
			s.write(patient("P-1"), "allergy", `{"substance":"latex"}`)
			time.Sleep(time.Minute)
			for _, other := range others {
				other.Close()
			}

			s.replace()
			nurse = s.open(Config{Store: nurse.records, Cache: nurse.cache})
			nurse.use(c.met, onScreen)
			if got := nurse.host.Status().Standing; got != c.standing {
				t.Fatalf("after %v the site is %q, want %q", c.met, got, c.standing)
			}
			s.stop()
			for range 2 { // the second time after a restart
				nurse.use(time.Minute, onScreen)
				asOf, lacks := ask[Status](nurse, "status", "null").AsOf, english.Of(nurse.lockedChart(Query{Key: "P-1"}).Lacks)
				if c.standing == rebuilding && (asOf == 0 || asOf > saved.UnixMilli()) {
					t.Errorf("the charts are as of %v, and lack an allergy of %v: %s", time.UnixMilli(asOf), saved, lacks)
				}
				if c.standing == caughtUp && !strings.Contains(lacks, "earlier records") {
					t.Errorf("the chart lacks an earlier allergy, and says %q", lacks)
				}
				nurse.Close()
				nurse = s.open(Config{Store: nurse.records, Cache: nurse.cache})
			}
		})
	}
}

// A replacement may answer for a chart just before it hears its last phone, and end this phone's first sync just after.
// The site is then whole at every sync, so no change in its standing tells the app to ask again.
func TestAChartsDoubtDoesNotOutlastTheSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		nurse := s.enrol("nurse", "A")
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		look := func() Chart {
			nurse.lockedChart(Query{Key: "P-1"})
			nurse.use(listHolds, onScreen)
			return nurse.lockedChart(Query{Key: "P-1"})
		}
		nurse.use(listHolds, onScreen)
		if chart := look(); !chart.Complete {
			t.Fatalf("at first the chart says %q", english.Of(chart.Lacks))
		}
		nurse.mu.Lock()
		nurse.answers[patient("P-1")].standing = caughtUp
		nurse.mu.Unlock()
		if chart := look(); !chart.Complete {
			t.Errorf("the site is whole, and the chart still says %q", english.Of(chart.Lacks))
		}
	})
}
