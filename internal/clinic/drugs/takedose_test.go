package drugs_test

import (
	"testing"
	"time"
)

func TestADoseTakesOnlyItsOwnOrderOffWhatIsDue(t *testing.T) {
	const scheduled = `{"drug":"morphine","dose":"5 mg","route":"%s","shape":"scheduled","every_h":4}`
	for _, c := range []struct {
		name, dose string // the dose is given the scheduled order by vein, and then the one as needed
		taken      bool
		left       int
	}{
		{"the dose that is due", `{"drug":"morphine","order":%[1]q,"due":2}`, true, 1},
		{"a second record of the last", `{"drug":"morphine","order":%[1]q,"due":1}`, false, 2},
		{"a dose as needed", `{"drug":"morphine","order":%[2]q}`, false, 2},
		{"a dose that names no order", `{"drug":"morphine","order":"none","note":"not %s or %s"}`, false, 2},
	} {
		w := newWard(t)
		byVein := w.write("drug_order", scheduled, "iv")
		w.write("drug_order", scheduled, "oral")
		asNeeded := w.write("drug_order", `{"drug":"morphine","dose":"2 mg","shape":"as_needed"}`)
		w.write("drug_dose", `{"drug":"morphine","order":%q,"due":1}`, byVein)
		w.wait(4 * time.Hour)
		brief := w.chart().Brief
		w.write("drug_dose", c.dose, byVein, asNeeded)
		timeline := w.chart().Timeline
		dose := timeline[len(timeline)-1]
		w.expect(c.name, []any{brief.TakeDose(dose), len(brief.Due)}, []any{c.taken, c.left})
	}
}
