package app

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// The board takes most vital signs in without folding the chart again.
func TestTheBoardsFlagIsAlwaysThatOfAWholeFold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A","age":"30"}`)
		a := s.enrol("nurse", "A")
		random := rand.New(rand.NewPCG(7, 7))
		flagged := map[bool]int{}
		for step := range 30 {
			body := fmt.Sprintf(`"%s":%d`, []string{"pulse", "systolic"}[random.IntN(2)], 70+random.IntN(80))
			if random.IntN(4) == 0 {
				body += fmt.Sprintf(`,"at":%d`, time.Now().Add(-time.Duration(random.IntN(600))*time.Second).UnixMilli())
			}
			s.write(patient("P-1"), "vitals", "{"+body+"}")
			a.use(syncEvery+2*redrawEvery, onScreen)
			want := must(s.truth().Summary("P-1")).Flag
			flagged[want != nil]++
			if got := ask[[]Row](a, "board", "null")[0].Flag; asJSON(got) != asJSON(want) {
				t.Fatalf("after set %d the board has %s, and the fold %s", step, asJSON(got), asJSON(want))
			}
		}
		if len(flagged) != 2 {
			t.Errorf("the flag never changed: %v", flagged)
		}
	})
}

func TestTheFormOffersTheShorterOfTwoTimesToRepeat(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.amal.write("P-1", "vitals", `"body":{"pulse":80,"repeat_min":15}`)
		w.work(time.Minute)
		w.amal.write("P-1", "vitals", `"body":{"temp":37,"repeat_min":240}`)
		if offered := w.amal.chartOf("P-1").RepeatMin; offered != 15 {
			t.Errorf("it offers %v minutes", offered)
		}
	})
}
