package drugs_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

func TestACheckOnABagIsNoNewBag(t *testing.T) {
	w := wardWithDailyMaximums(t)
	order := w.write("drug_order", `{"drug":"paracetamol","dose":"1 g","rate":"4 g/h"}`)
	for range 3 {
		w.write("drug_dose", `{"order":%q}`, order)
		w.wait(10 * time.Minute)
		w.write("drug_dose", `{"order":%q}`, order)
		w.wait(6 * time.Hour)
	}
	alerts := w.alerts()
	knownbug.Expect(t, "N4645", alerts == "", "three bags of 1 g raise %q", alerts)
}

func TestASmallSyringeAfterAnEmptyOneIsNoBolus(t *testing.T) {
	w := newWard(t)
	w.table = "morphine | 60 mg/day\n"
	order := w.infuse(`{"drug":"morphine","dose":"50 mg","rate":"2 mg/h"}`)
	w.wait(25 * time.Hour)
	w.finds("question warning.notAsOrdered", "drug_dose", `{"order":%q,"dose":"20 mg","rate":"2 mg/h"}`, order)
	found := w.check("drug_dose", `{"order":%q,"dose":"20 mg"}`, order)
	knownbug.Expect(t, "N4660", len(found) == 1, "with no rate, the next syringe draws %d findings", len(found))
}

func TestBolusesUnderAnInfusionInMillilitresAreAddedUp(t *testing.T) {
	w := newWard(t)
	w.table = "morphine | 60 mg/day\n"
	order := w.infuse(`{"drug":"morphine","rate":"2 ml/h"}`)
	for range 7 {
		w.wait(2 * time.Hour)
		w.write("drug_dose", `{"order":%q,"dose":"10 mg"}`, order)
	}
	alerts := w.alerts()
	knownbug.Expect(t, "N4661", strings.Contains(alerts, "overdose"), "70 mg in 14 hours raise %q", alerts)
}
