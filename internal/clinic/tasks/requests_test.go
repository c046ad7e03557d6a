package tasks_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
)

func TestARequestIsOpenUntilItsOwnDepartmentsResultNamesIt(t *testing.T) {
	w := newWard(t)
	gas, chest := w.write("task", `{"task":"lab","tests":["Blood gas"]}`), w.write("task", `{"task":"xray"}`)
	w.write("lab_panel", `{"hb":"9 g/dL"}`)
	w.write("xray_report", `{"request":%q}`, gas)
	w.expect("lab 1h?, xray 1h?, observations 12h?")
	result := w.write("lab_panel", `{"potassium":"4","request":%q}`, gas)
	w.write("xray_report", `{"request":%q}`, chest)
	w.expect("observations 12h?")
	w.write("correction", `{"target":%q}`, result)
	w.expect("lab 1h?, observations 12h?")
}

// Release 0.8.0 knows of no requests. It shows one as "other", and says so when it closes it.
func TestARequestThatAnEarlierReleaseClosedStaysClosed(t *testing.T) {
	w := newWard(t)
	w.write("task", `{"task":"other","done":%q}`, w.write("task", `{"task":"lab"}`))
	w.write("task", `{"done":%q}`, w.write("task", `{"task":"xray"}`))
	w.expect("observations 12h?")
}

func TestACriticalResultAlertsUntilItIsAcknowledgedOrCorrected(t *testing.T) {
	w := newWard(t)
	wantOpen := func(want int) []record.Alert {
		t.Helper()
		sum, err := clinic.Site{Read: w.Read}.Summary("P")
		open := slices.DeleteFunc(sum.Alerts, func(a record.Alert) bool { return a.Acknowledged || a.Kind != record.AlertCritical })
		if err != nil || len(open) != want {
			t.Fatalf("got %+v, %v; want %d alerts", open, err, want)
		}
		return open
	}
	w.write("lab_panel", `{"potassium":"6.9","critical":["potassium"]}`)
	wrong := w.write("xray_report", `{"critical":true}`)
	w.write("lab_panel", `{"potassium":"4.1","critical":[]}`)
	w.write("lab_panel", `{"potassium":"7","critical":["potassium"],"referred_record":"other:1"}`)
	wantOpen(2)
	w.write("correction", `{"target":%q}`, wrong)
	w.write("acknowledge", `{"alert":%q}`, wantOpen(1)[0].ID)
	wantOpen(0)
}
