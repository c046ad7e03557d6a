package app

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

const donation = "G123498654321"

func (a offline) writeUnit(key, kind, body string) event.ID {
	a.t.Helper()
	return ask[event.ID](a, "write", fmt.Sprintf(`{"type":"blood_unit","key":%q,"kind":%q,"body":%s}`, key, kind, body))
}

// checks wants a label to name a key, with one warning that has some words, or with none.
func (a offline) checks(code, use, key, warning string) {
	a.t.Helper()
	got := ask[Check](a, "checkUnit", fmt.Sprintf(`{"number":"%sH","code":%q,%s}`, donation, code, use))
	if got.Key != key || len(got.Warnings) != min(len(warning), 1) || !strings.Contains(strings.Join(got.Warnings, ""), warning) {
		a.t.Errorf("code %q gives %+v, want %s and %q", code, got, key, warning)
	}
}

func TestAUnitReceivedWithNoCodeIsFoundByItsLabel(t *testing.T) {
	const giving, guess = `"patient":"P"`, "received with no product code, as O- red cells"
	a := newOffline(t)
	receipt := a.writeUnit(donation, "blood_receive", `{"group":"O-","product":"red_cells"}`)
	a.write("P", "register", `"body":{"blood_group":"O-"}`)
	a.checks("", giving, donation, "")
	a.checks("E0336V00", giving, donation, guess)
	a.checks("E0701V00", `"receiving":true`, donation+"-E0701V00", "")

	a.writeUnit(donation+"-E0701V00", "blood_receive", `{"group":"O-","product":"plasma"}`)
	a.checks("E0701V00", giving, donation+"-E0701V00", "")
	a.checks("E0336V00", giving, donation, guess)
	a.checks("", giving, donation, guess)

	a.writeUnit(donation, "correction", fmt.Sprintf(`{"target":"%s"}`, receipt))
	a.checks("E0336V00", giving, donation+"-E0336V00", "group is not recorded")
}

func TestReceivingAUnitWhoseChartIsNotHeldDrawsAWarning(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	others.Write(1, donation, "blood_receive", `{"group":"AB+","product":"red_cells"}`)
	item := stock.Item{Span: others.Entries[0].Position.Span(), Parts: run.Whole}
	a.files().FileItem(item, others.Entries, now(), func(*event.Entry, int) bool { return false })
	a.checks("", `"receiving":true`, donation, "may have been received already")
}
