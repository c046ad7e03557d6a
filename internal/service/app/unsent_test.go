package app

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/service/english"
)

// idle lets time pass for an app that has no server, and then has it tidy its charts.
func (a offline) idle(d time.Duration) offline {
	a.Close()
	time.Sleep(d)
	a = openOffline(a.t, a.records, a.cache)
	a.settle()
	return a
}

// tidyAfter has the app save its charts as it would after so long, with no restart.
func (a offline) tidyAfter(d time.Duration) {
	a.settle()
	for range a.files().Tidy(now()+d.Milliseconds(), a.need()) {
		continue
	}
}

func spare(event.Entity) chartcache.Need { return chartcache.Spare }

func (a offline) chartOf(key string) Chart {
	a.t.Helper()
	return ask[Chart](a, "chart", fmt.Sprintf(`{"key":%q,"lines":100}`, key))
}

func kindsOf(chart Chart) (kinds []string) {
	for _, r := range chart.Timeline {
		kinds = append(kinds, r.Kind)
	}
	return kinds
}

func TestUnsentWritesStayOnTheirChartsHoweverLongThereIsNoServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-old"), "register", `{"ward":"A"}`)
		s.write(patient("P-old"), "allergy", `{"substance":"latex"}`)
		s.write(patient("P-8"), "register", `{"name":"Walk In","ward":"A"}`)
		s.write(patient("P-old"), "merge", `{"into":"P-8"}`, patient("P-8"))
		a := s.enrol("nurse", "A")
		s.write(patient("P-8"), "discharge", `{"outcome":"home"}`)
		a.use(listHolds, onScreen)
		s.stop()
		a.write("P-8", "allergy", `"body":{"substance":"penicillin"}`)
		a.tidyAfter(40 * 24 * time.Hour)
		if chart := a.chartOf("P-8"); len(chart.Allergies) != 2 || len(ask[Found](a, "find", `"Walk"`).Matches) != 1 {
			t.Errorf("the chart has %q, and says %q", kindsOf(chart), english.Of(chart.Lacks))
		}
	})
}

// Release 0.5.0 dropped such a chart, filed later writes on it, and added the earlier ones after those at its next start.
func TestUnsentWritesAreInTheOrderThatTheyWereMade(t *testing.T) {
	a := newOffline(t)
	a.write("P-8", "register", `"body":{}`)
	a.write("P-8", "triage", `"body":{"category":"green"}`)
	for range a.files().Tidy(now()+(48*time.Hour).Milliseconds(), spare) {
		continue
	}
	a.write("P-8", "triage", `"body":{"category":"red"}`)
	chart := a.idle(0).chartOf("P-8")
	if !slices.Equal(kindsOf(chart), []string{"register", "triage", "triage"}) || chart.Triage.Category != "red" {
		t.Errorf("the chart has %q, and is %s", kindsOf(chart), chart.Triage.Category)
	}
}

func TestPhotosLeaveRoomForAChartWithUnsentWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newOffline(t)
		a.cfg.Budget = 6 * 100_000
		a.write("P-8", "register", `"body":{}`)
		a.write("P-8", "allergy", `"body":{"substance":"penicillin"}`)
		a.write("P-8", "discharge", `"body":{"outcome":"home"}`)
		for n := range 8 {
			time.Sleep(saveEvery)
			noise := make([]byte, 30_000)
			rand.Read(noise)
			ask[event.ID](a, "write", fmt.Sprintf(`{"type":"picture","key":"%d","kind":"picture","body":{"jpeg":"%x"}}`, n, noise))
			a.settle()
		}
		if chart := a.chartOf("P-8"); !slices.Contains(kindsOf(chart), record.KindAllergy) {
			t.Errorf("the chart has %q", kindsOf(chart))
		}
		if image := a.show("0"); len(image.file) == 0 || strings.Contains(english.Of(image.Lacks), "not on this phone") {
			t.Errorf("of its own unsent photo it says %q", english.Of(image.Lacks))
		}
		if got := bytesIn(a.cache); got > 100_000 {
			t.Errorf("the charts take %d bytes", got)
		}
	})
}

func TestAWriteThatIsMadeWhileTheChartsAreTidiedStays(t *testing.T) {
	a := newOffline(t)
	a.cfg.Budget = cacheShare // no room for anything that can be spared
	ask[event.ID](a, "write", `{"type":"patient","key":"P-1","kind":"register","body":{}}`)
	a.fold(time.Now().Add(time.Minute))
	a.save(a.host.Status(), true, time.Time{}) // which has time for one step
	a.write("P-2", "discharge", `"body":{}`)
	if kinds := kindsOf(a.chartOf("P-2")); len(kinds) != 1 {
		t.Errorf("the chart has %q", kinds)
	}
}
