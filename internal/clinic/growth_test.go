package clinic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
)

// heavyCharts each write about n things, in a shape that tempts a fold to weigh each against every other.
var heavyCharts = map[string]func(s *clinictest.Story, n int){
	"readings, newest first": func(s *clinictest.Story, n int) {
		for i := range n {
			s.Write(1, "P", "vitals", `{"pulse":%d,"at":%d}`, 60+i%40, 1_700_000_000-i)
		}
	},
	"one registration's ticks": func(s *clinictest.Story, n int) {
		s.Write(1, "P", "register", `{"report_items":["%s"]}`, numbered(n, `","`))
	},
}

func numbered(n int, between string) string {
	words := make([]string, n)
	for i := range words {
		words[i] = fmt.Sprint("w", i)
	}
	return strings.Join(words, between)
}

// foldTime is the least time that some folds of a chart took, which other work on the machine can only have raised.
func foldTime(t *testing.T, tell func(*clinictest.Story, int), n, tries int) time.Duration {
	s := clinictest.New()
	tell(s, n)
	held := site(s)
	least := time.Duration(1 << 62)
	for range tries {
		start := time.Now()
		p, err := held.Patient("P")
		if err != nil {
			t.Fatal(err)
		}
		held.Describe(p.Timeline)
		least = min(least, time.Since(start))
	}
	return least
}

// Sixteen times the input takes 256 times as long by the square. A quarter of that is allowed.
func TestNoFoldGrowsWithTheSquareOfItsChart(t *testing.T) {
	const small, factor = 2500, 16
	for name, tell := range heavyCharts {
		t.Run(name, func(t *testing.T) {
			short := foldTime(t, tell, small, 1)
			if long := foldTime(t, tell, small*factor, 2); long > short*factor*factor/4 && long > 2*time.Second {
				t.Errorf("%d took %v, and %d took %v", small, short, small*factor, long)
			}
		})
	}
}

func TestALongChartThatCameNewestFirstShowsItsLatestReading(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "vitals", `{"pulse":150,"at":1700000001}`)
	heavyCharts["readings, newest first"](s, 10_000)
	s.Write(1, "P", "vitals", `{"temp":39,"at":1699995000}`)
	s.Write(1, "P", "vitals", `{"temp":36,"at":1699994000}`)
	equal(t, "signs", readings(patient(t, s, "P")), []string{"pulse 150", "temp 39"})
}
