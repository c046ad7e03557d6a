package app

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/service/english"
)

const donation = "G123498654321"

func (a offline) writeUnit(key, kind, body string) event.ID {
	a.t.Helper()
	return ask[event.ID](a, "write", fmt.Sprintf(`{"type":"blood_unit","key":%q,"kind":%q,"body":%s}`, key, kind, body))
}

// checks wants a label to name a key, with one warning that has some words, or with none.
func (a offline) checks(code, use, key, warning string) {
	a.t.Helper()
	got := a.checkUnit(fmt.Sprintf(`{"number":"%sH","code":%q,%s}`, donation, code, use))
	if got.Key != key || len(got.Findings.Texts()) != min(len(warning), 1) || !strings.Contains(strings.Join(english.Each(got.Findings.Texts()), ""), warning) {
		a.t.Errorf("code %q gives %+v, want %s and %q", code, got, key, warning)
	}
}

func TestAUnitReceivedWithNoCodeIsFoundByItsLabel(t *testing.T) {
	const giving, guess = `"patient":"P"`, "taken to be " + donation + " (O- red cells)"
	a := newOffline(t)
	receipt := a.writeUnit(donation, "blood_receive", `{"expires":"2999-01-01","group":"O-","product":"red_cells"}`)
	a.write("P", "register", `"body":{"blood_group":"O-"}`)
	a.checks("", giving, donation, "")
	a.checks("E0336V00", giving, donation+"-E0336V00", guess)
	a.checks("E0701V00", `"receiving":true,"product":"plasma"`, donation+"-E0701V00", "")

	a.writeUnit(donation+"-E0701V00", "blood_receive", `{"expires":"2999-01-01","group":"O-","product":"plasma"}`)
	a.checks("E0701V00", giving, donation+"-E0701V00", "")
	a.checks("E0336V00", giving, donation+"-E0336V00", guess)
	a.checks("", giving, donation, "Give its product code")

	a.writeUnit(donation, "correction", fmt.Sprintf(`{"target":"%s"}`, receipt))
	a.checks("E0336V00", giving, donation+"-E0336V00", "taken to be "+donation+"-E0701V00 (O- plasma)")
}

func TestReceivingAUnitWhoseChartIsNotHeldDrawsAWarning(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	others.Write(1, donation, "blood_receive", `{"expires":"2999-01-01","group":"AB+","product":"red_cells"}`)
	item := runstore.Item{Span: others.Entries[0].Position.Span(), Parts: run.Whole}
	a.files().FileItem(item, others.Entries, now(), func(*event.Entry, int) bool { return false })
	a.checks("", `"receiving":true`, donation, "was received already")
	for range a.files().Tidy(now()+(4*24*time.Hour).Milliseconds(), func(event.Entity) chartcache.Need { return chartcache.Spare }) {
		continue
	}
	a.checks("", `"receiving":true`, donation, "was received already")
	a.files().Reserve(int(a.roomForCharts()) / 10 * 9)
	for range a.files().Tidy(now(), spare) {
		continue
	}
	a.checks("", `"receiving":true`, donation, english.Of(partOfUnit))
}

func TestAReceiptThatArrivesLaterPutsAnAlertOnThePatientsLine(t *testing.T) {
	a := newOffline(t)
	a.write("P", "register", `"body":{"name":"Imani","blood_group":"O-"}`)
	a.write("P", "transfusion", fmt.Sprintf(`"also":[{"type":"blood_unit","key":%q}],"body":{}`, donation))
	a.writeUnit(donation+"-E0336V00", "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
	a.settle()
	if inbox := ask[[]Notice](a, "inbox", "null"); len(inbox) != 1 || !strings.Contains(english.Of(inbox[0].Text), "Not compatible") {
		t.Errorf("the inbox is %+v", inbox)
	}
	if stock := ask[[]Bag](a, "units", "null"); len(stock) != 0 {
		t.Errorf("%d units are in stock", len(stock))
	}
	found := ask[Found](a, "find", fmt.Sprintf("%q", donation)).Units
	if len(found) != 1 || len(found[0].Recipients) != 1 || found[0].Recipients[0].Name != "Imani" {
		t.Errorf("the donation number finds %+v", found)
	}
}

func TestAUnitIsFoundByItsLastDigits(t *testing.T) {
	a := newOffline(t)
	for _, key := range []string{donation + "-E0336V00", "G123498664321", "G123498654322", "WBB-7654"} {
		a.writeUnit(key, "blood_receive", `{"group":"O-","product":"red_cells"}`)
	}
	for text, want := range map[string]int{"4321": 2, "654321": 1, "65 4321": 1, "٤٣٢١": 2, "7654": 1, "321": 0, "8654": 0} {
		if got := ask[Found](a, "find", fmt.Sprintf("%q", text)).Units; len(got) != want {
			t.Errorf("%s finds %d units, and should find %d", text, len(got), want)
		}
	}
}

func TestReturningAUnitThatNeverLeftKeepsItsPlace(t *testing.T) {
	a := newOffline(t)
	for _, step := range [][3]string{
		{"blood_receive", `{"group":"O-","product":"red_cells","holder":"fridge 1"}`, "fridge 1"},
		{"blood_return", `{}`, "fridge 1"},
		{"blood_return", `{"holder":"fridge 2"}`, "fridge 2"},
		{"blood_handover", `{"to":"theatre"}`, "theatre"},
		{"blood_return", `{}`, ""},
	} {
		a.writeUnit(donation, step[0], step[1])
		if got := ask[Found](a, "find", `"`+donation+`"`).Units[0].Holder; got != step[2] {
			t.Errorf("after %s %s it is in %q", step[0], step[1], got)
		}
	}
}
