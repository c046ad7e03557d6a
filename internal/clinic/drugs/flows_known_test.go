package drugs_test

import (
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
