package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/service/english"
)

// wantAllClear checks what bea's chart of a patient says. If it gives no all-clear, it must name amal.
func (w *darkWard) wantAllClear(key string, allClear, caution bool) {
	w.t.Helper()
	w.bea.chartOf(key)
	w.bea.use(5*time.Second, onScreen)
	chart := w.bea.chartOf(key)
	said := english.Of(chart.Lacks)
	if strings.Contains(said, "Nothing is missing") != allClear || strings.Contains(said, "No word from amal") == allClear || chart.Complete == caution {
		w.t.Errorf("the chart of %s is complete: %v, and says: %s", key, chart.Complete, said)
	}
}

func TestAChartWithNoOrderIsNotCompleteWhileAPhoneOfItsWardIsSilent(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.write(patient("P-2"), "register", `{"ward":"A"}`)
		w.write(patient("elsewhere"), "register", `{"ward":"office"}`)
		amals := w.fitWiFi(&w.amal)
		w.work(time.Minute)
		amals.setReach(false)
		w.amal.write("P-2", "drug_dose", morphineDose)
		w.work(time.Minute)
		w.wantAllClear("P-2", false, true)
		w.wantAllClear("elsewhere", true, false)

		w.amal.Close()
		w.idleFor(5 * time.Hour)
		w.wantAllClear("P-2", false, false)
		w.bea.write("new", "register", `"body":{"ward":"A"}`)
		w.bea.use(time.Minute, onScreen)
		w.wantAllClear("new", true, false)

		amals.setReach(true)
		w.reopen(&w.amal)
		w.work(time.Minute)
		w.wantAllClear("P-2", true, false)
	})
}

func TestAPhoneThatWasPutAwayAndTakenHomeLeavesAChartComplete(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		amals := w.fitWiFi(&w.amal)
		w.amal.write("P-2", "register", `"body":{"ward":"A"}`)
		w.work(time.Minute)
		w.amal.use(time.Second, inPocket)
		amals.setReach(false)
		w.bea.use(time.Minute, onScreen)
		w.wantAllClear("P-2", true, false)
	})
}

func TestASilentPhoneLeavesTheChartOfAPatientWhoHadLongLeftComplete(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		amals := w.fitWiFi(&w.amal)
		w.write(patient("P-2"), "register", `{"ward":"A"}`)
		w.write(patient("P-2"), "discharge", `{"outcome":"home"}`)
		w.amal.use(time.Second, inPocket)
		w.idleFor(5 * time.Hour)
		w.work(time.Minute)
		amals.setReach(false)
		w.work(time.Minute)
		w.wantAllClear("P-2", true, false)
	})
}
