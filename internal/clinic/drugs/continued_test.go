package drugs_test

import (
	"testing"
	"time"
)

func TestADoseBeforeTheTimeThatStaffConfirmedIsEarly(t *testing.T) {
	for _, regimen := range []string{`"every_h":4`, `"shape":"as_needed","min_every_h":4`} {
		w := newWard(t)
		order := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","continues":"a:1","next_dose":%d,%s}`, w.in(3*time.Hour), regimen)
		w.warns("This dose is early", "drug_dose", `{"order":%q}`, order)
		w.wait(3 * time.Hour)
		w.warns("", "drug_dose", `{"order":%q}`, order)
	}
}
