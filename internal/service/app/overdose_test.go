package app

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func TestAWeightPutsAnEarlierOverdoseOnTheBoard(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.do(func(s *server.Server) { must(0, s.Set(roster.SettingDrugs, "morphine | 0.2 mg/kg")) })
		for _, step := range []struct {
			vitals  string
			hazards int
		}{{`{"pulse":90}`, 0}, {`{"pulse":90}`, 0}, {`{"weight":10}`, 1}} {
			w.write(patient("P-1"), "vitals", step.vitals)
			w.work(time.Minute)
			if got := ask[[]Row](w.bea, "board", "null")[0].Hazards; len(got) != step.hazards {
				t.Errorf("after %s the board has the hazards %q", step.vitals, got)
			}
		}
	})
}

func TestADoseThatNamesAnotherChartsOrderIsAHazardOnThePhoneToo(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.do(func(s *server.Server) { must(0, s.Set(roster.SettingDrugs, "morphine | 10 mg")) })
		order := w.write(patient("P-2"), "drug_order", `{"drug":"morphine","dose":"5 mg"}`)
		w.write(patient("P-1"), "drug_dose", fmt.Sprintf(`{"order":%q,"drug":"morphine","dose":"50 mg"}`, order))
		w.work(time.Minute)
		if row := ask[[]Row](w.bea, "board", "null")[0]; row.Key != "P-1" || len(row.Hazards) != 1 {
			t.Errorf("the board has the hazards %q for %s", row.Hazards, row.Key)
		}
	})
}

func TestAnotherWardsSummaryRaisesNoHazardForADoseWhoseOrderItLacks(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.do(func(s *server.Server) { must(0, s.Set(roster.SettingDrugs, "morphine | 10 mg")) })
		w.work(time.Minute)
		order := w.write(patient("P-2"), "drug_order", `{"drug":"morphine","dose":"15 mg"}`)
		w.write(patient("P-2"), "drug_dose", fmt.Sprintf(`{"order":%q,"drug":"morphine","dose":"15 mg"}`, order))
		time.Sleep(time.Minute) // in which the app files nothing
		var summary phone.Chart
		summary.Entity = patient("P-2")
		w.do(func(s *server.Server) { summary.Entries = must(s.Charts()(summary.Entity, nil))[1:] })

		w.bea.mu.Lock()
		defer w.bea.mu.Unlock()
		w.bea.files().FileChart(summary, now())
		site := w.bea.site()
		site.MayLack = nil // as if the server had listed it
		if p := must(site.Patient("P-2")); len(p.Orders) != 0 || len(p.Doses) != 1 || len(p.Alerts) != 0 {
			t.Errorf("the summary has %d orders, %d doses and the alerts %+v", len(p.Orders), len(p.Doses), p.Alerts)
		}
	})
}
