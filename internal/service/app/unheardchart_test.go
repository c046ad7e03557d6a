package app

import (
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

func TestAChartWithNoOrderIsNotCompleteWhileAPhoneOfItsWardIsSilent(t *testing.T) {
	var complete bool
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.write(patient("P-2"), "register", `{"ward":"A"}`)
		amals := w.fitWiFi(&w.amal)
		w.work(time.Minute)
		amals.setReach(false)
		w.amal.write("P-2", "drug_dose", morphineDose)
		w.bea.chartOf("P-2")
		w.work(time.Minute)
		complete = w.bea.chartOf("P-2").Complete
	})
	knownbug.Expect(t, "N4207", !complete, "the chart lacks her dose, and says that nothing is missing")
}
