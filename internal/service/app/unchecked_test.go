package app

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
)

// An allergy is saved on three phones. They are lost with the server, and written off.
func TestALostAllergyLeavesACautionUntilTheChartIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &week{testSite: newTestSite(t, weekPage)}
		for n := range 7 {
			w.apps = append(w.apps, w.enrol(fmt.Sprint("nurse-", n), "A"))
		}
		for _, key := range []string{"P-allergic", "P-gone"} {
			w.write(patient(key), "register", `{"ward":"A"}`)
		}
		w.write(patient("P-gone"), "discharge", `{"outcome":"home"}`)
		w.write(unit("U-1"), "blood_receive", `{"group":"O-"}`)
		w.useAll(6 * time.Minute)
		away, lost := w.apps[:4], w.apps[4:]
		for _, a := range away {
			a.Close()
		}
		w.apps = lost
		w.write(patient("P-allergic"), "allergy", `{"substance":"latex"}`)
		w.useAll(5 * time.Second)
		w.stop()
		for _, a := range lost {
			a.Close()
		}
		w.replace()
		w.apps = nil
		for _, a := range away {
			w.apps = append(w.apps, w.open(Config{Store: a.records, Cache: a.cache}))
		}
		w.useAll(time.Minute)
		w.do(func(srv *server.Server) { must(0, srv.WriteOffPhones([]string{"nurse-4", "nurse-5", "nurse-6"}, true)) })
		w.write(patient("P-new"), "register", `{"ward":"A"}`)
		w.useAll(time.Minute)

		a := w.apps[0]
		chartOf := func(key string) Chart {
			ask[Chart](a, "chart", fmt.Sprintf(`{"key":%q}`, key))
			w.useAll(10 * time.Second)
			return ask[Chart](a, "chart", fmt.Sprintf(`{"key":%q}`, key))
		}
		expect := func(key string, cautioned bool) Chart {
			t.Helper()
			chart := chartOf(key)
			var view cases.View
			w.do(func(srv *server.Server) { view = cases.ViewOf(srv) })
			onServer, _ := view.Site(cases.NewKin(view.Kin).Of).Within(view.Charts, clinic.Need{})
			if got := record.UncheckedUntil(must(onServer.Summary(key)).Alerts) != 0; got != cautioned || chart.Complete == cautioned {
				t.Fatalf("%s has a caution on the server: %v; the app says: %s", key, got, chart.Lacks)
			}
			if paper := ask[Paper](a, "paper", fmt.Sprintf("%q", key)); strings.Contains(string(paper.Lacks), "lacks.unchecked") != cautioned || !cautioned && paper.Lacks != "" {
				t.Fatalf("the paper of %s says: %s", key, paper.Lacks)
			}
			if got := a.orderWarnings(key); strings.Contains(got, "may have been lost") != cautioned {
				t.Fatalf("an order for %s draws %q", key, got)
			}
			return chart
		}
		expect("P-gone", false)
		expect("P-new", false)
		chart := expect("P-allergic", true)
		if len(chart.Allergies) > 0 {
			t.Fatal("the allergy was not lost")
		}
		if line := a.board.Lines[patient("P-allergic")]; record.UncheckedUntil(line.Alerts) == 0 {
			t.Errorf("the board has the alerts %v", line.Alerts)
		}
		if bag := ask[UnitChart](a, "unit", `{"key":"U-1"}`); bag.Complete {
			t.Errorf("a unit that was in stock says: %s", bag.Lacks)
		}
		if got := a.checkUnit(`{"number":"U-1","patient":"P-new"}`).Findings.Texts(); !strings.Contains(fmt.Sprint(got), "lacks.unchecked") {
			t.Errorf("giving that unit draws %q", got)
		}

		a.write("P-allergic", "discharge", `"body":{"outcome":"home"}`)
		expect("P-allergic", true)
		w.apps[1].write("P-allergic", "acknowledge", fmt.Sprintf(`"body":{"alert":%q}`, chart.Alerts[0].ID))
		expect("P-allergic", false)
	})
}
