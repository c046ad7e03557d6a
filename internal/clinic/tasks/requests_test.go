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

func (w *ward) openAlerts(kind string) (n int) {
	p, _ := clinic.Site{Read: w.Read}.Patient("P") // reading a story cannot fail
	for _, alert := range p.Alerts {
		if alert.Kind == kind && !alert.Acknowledged {
			n++
		}
	}
	return n
}

func TestACriticalResultOutlastsItsStay(t *testing.T) {
	w := newWard(t)
	w.write("lab_panel", `{"potassium":"7.1","critical":["potassium"]}`)
	w.write("discharge", `{"outcome":"home"}`)
	w.write("register", `{"admit":true,"ward":"A"}`)
	p, err := clinic.Site{Read: w.Read}.Patient("P")
	if err != nil || len(p.Stays) != 2 || w.openAlerts(record.AlertCritical) != 1 || len(p.AwaitedResults()) != 1 {
		t.Errorf("got %+v, %v; want one alert and its result, in a second stay", p.Alerts, err)
	}
}

func TestAnyMarkButANoMakesAResultCritical(t *testing.T) {
	for mark, want := range map[string]int{
		`"potassium"`: 1, `"true"`: 1, `"Yes"`: 1, `1`: 1, `{"potassium":true}`: 1, `false`: 0, `"false"`: 0, `"No"`: 0, `0`: 0, `""`: 0, `null`: 0, `[]`: 0,
	} {
		w := newWard(t)
		w.write("lab_panel", `{"potassium":"7.1","critical":%s}`, mark)
		if got := w.openAlerts(record.AlertCritical); got != want {
			t.Errorf("%s raises %d alerts, want %d", mark, got, want)
		}
	}
}
