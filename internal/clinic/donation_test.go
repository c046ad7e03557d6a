package clinic_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/english"
)

const (
	donation = "G123498654321"
	redCells = donation + "-E0336V00"
	plasma   = donation + "-E0701V00"
)

// slips are labels that staff have given for redCells.
var slips = []string{
	donation, donation + "-E0336", donation + "-E0363V00", donation + "-e0336v00", donation + "-=%5100",
	donation + "-&>0270061200", donation + "-=G12349865432100", donation + "E0336V00", donation + "H", donation + "-E9999V00",
}

func unitAs(t *testing.T, s *clinictest.Story, key string) *blood.Unit {
	t.Helper()
	u, err := site(s).Blood().Unit(key)
	if err != nil {
		t.Fatal(err)
	}
	return u
}

func mentions(t *testing.T, what string, texts []string, words string) {
	t.Helper()
	if !strings.Contains(strings.Join(texts, "\n"), words) {
		t.Errorf("%s: %q says nothing of %q", what, texts, words)
	}
}

func TestASlipInTheProductCodeIsStillTheSameBag(t *testing.T) {
	for _, slip := range slips {
		s := clinictest.New()
		s.Offline(2)
		s.Offline(3)
		s.Write(1, redCells, "blood_receive", `{"group":"A+","product":"red_cells"}`)
		check, _ := site(s).Blood().CheckTransfusion(slip, "O+", s.Now.UnixMilli())
		mentions(t, slip, english.Each(check.Findings.Texts()), "Not compatible")

		s.Write(2, "P "+slip, "transfusion", `{}`)
		equal(t, slip+": the real bag", unitAs(t, s, redCells).Fate, "transfused")
		s.Write(3, "Q "+redCells, "transfusion", `{}`)
		for _, key := range []string{"P", "Q"} {
			equal(t, slip+": alerts of "+key, openKinds(patient(t, s, key).Alerts), []string{"unit"})
		}
		bags, _ := site(s).Blood().Bags(donation)
		equal(t, slip+": bags", []any{len(bags), bags[0].Key, bags[0].Patients}, []any{1, redCells, []string{"P", "Q"}})
	}
}

func TestASlipAtTheReceiptIsStillTheSameBag(t *testing.T) {
	for _, slip := range slips {
		s := clinictest.New()
		s.Write(1, slip, "blood_receive", `{"group":"A+","product":"red_cells"}`)
		s.Write(2, "P "+redCells, "transfusion", `{}`)
		u := unitAs(t, s, slip)
		equal(t, slip, []string{u.Fate, unitAs(t, s, redCells).Group}, []string{"transfused", "A+"})
	}
}

func TestABagThatWasNeverReceivedIsStillOneBag(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P "+donation, "transfusion", `{}`)
	s.Write(2, "Q "+redCells, "transfusion", `{}`)
	equal(t, "alerts", openKinds(unitAs(t, s, redCells).Alerts), []string{"unit"})
}

func TestReceivingAnotherProductSetsItApart(t *testing.T) {
	s := clinictest.New()
	s.Write(1, redCells, "blood_receive", `{"group":"O-","product":"red_cells"}`)
	s.Write(1, "P "+plasma, "transfusion", `{}`)
	equal(t, "before", openKinds(unitAs(t, s, redCells).Alerts), []string{"label"})
	s.Write(1, plasma, "blood_receive", `{"group":"O-","product":"plasma"}`)
	u := unitAs(t, s, redCells)
	equal(t, "after", []any{u.Fate, len(u.Alerts), unitAs(t, s, plasma).Fate}, []any{"in_stock", 0, "transfused"})
}

func TestALabelThatFitsTwoBagsPutsBothInDoubt(t *testing.T) {
	s := clinictest.New()
	s.Write(1, redCells, "blood_receive", `{"group":"O-","product":"red_cells"}`)
	s.Write(1, plasma, "blood_receive", `{"group":"O-","product":"plasma"}`)
	s.Write(1, "P", "register", `{"blood_group":"A+"}`)
	equal(t, "a code cut short", unitAs(t, s, donation+"-E07").SameAs, plasma)
	check, _ := site(s).Blood().CheckTransfusion(donation, "A+", 0)
	mentions(t, "no code", english.Each(check.Findings.Texts()), "If it is "+plasma+": Not compatible")

	s.Write(1, "P "+donation, "transfusion", `{}`)
	equal(t, "the label's alerts", openKinds(unitAs(t, s, donation).Alerts), []string{"label"})
	equal(t, "the patient's", openKinds(patient(t, s, "P").Alerts), []string{"mismatch"})
	for _, key := range []string{redCells, plasma} {
		mentions(t, key, english.Each(unitAs(t, s, key).Cautions(0)), "may be the unit that was transfused (P)")
	}
}

func TestAnIncompatibilityThatShowsAfterwardsIsRaised(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	wrong := s.Write(2, "P "+redCells, "transfusion", `{}`)
	s.Write(1, redCells, "blood_receive", `{"group":"A+","product":"red_cells"}`)
	equal(t, "with no group", len(patient(t, s, "P").Alerts), 0)
	s.Write(3, "P", "register", `{"blood_group":"O+"}`)
	sum, _ := site(s).Summary("P")
	equal(t, "on the board", openKinds(sum.Alerts), []string{"mismatch"})
	mentions(t, "alert", []string{english.Of(sum.Alerts[0].Text)}, "the unit is A+ red cells and the patient is O+")
	s.Write(3, "P "+redCells, "correction", `{"target":%q}`, wrong)
	equal(t, "once corrected", len(patient(t, s, "P").Alerts), 0)
}

func TestReceiptsThatDisagreeWithholdTheUnitsGroup(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, redCells, "blood_receive", `{"group":"A+"}`)
	s.Write(2, donation, "blood_receive", `{"group":"O-"}`)
	u := unitAs(t, s, redCells)
	equal(t, "unit", []any{u.Group, openKinds(u.Alerts)}, []any{"", []string{"group"}})
}

func TestASplitTakesATransfusionsUnitWithIt(t *testing.T) {
	s := clinictest.New()
	splitOff(s, "P Q "+redCells, s.Write(1, "P "+redCells, "transfusion", `{}`))
	equal(t, "recipients", unitAs(t, s, redCells).Patients, []string{"Q"})
}

func TestWhatALabelNames(t *testing.T) {
	s := clinictest.New()
	s.Write(1, redCells, "blood_receive", `{}`)
	for typed, want := range map[[2]string]string{
		{"=G12349865432100", "=<E0336V00"}: redCells,
		{"g1234 98 654321 h", "e0336v00"}:  redCells,
		{redCells, ""}:                     redCells, // as the app shows it
		{donation, ""}:                     donation,
		{"wbb-٠١٤", ""}:                    "WBB-014",
		{"G123498654312", ""}:              "", // no check character, and not known
		{"G123498654312H", ""}:             "",
		{"G12349865432", ""}:               "",
		{"=<E0336V00", ""}:                 "",
		{" ", ""}:                          "",
	} {
		key, err := site(s).Blood().UnitKey(typed[0], typed[1])
		equal(t, typed[0], []any{key, err == nil}, []any{want, want != ""})
	}
}

func TestWarningsAtTheFridge(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"expires":"2026-03-01"}`)
	s.Write(1, "G1", "blood_handover", `{}`)
	after := func(d time.Duration) int64 { return s.Now.Add(d).UnixMilli() }
	equal(t, "on its last day", english.Each(unit(t, s).CheckMovement("blood_return", after(0)).Texts()), []string{})
	mentions(t, "too warm", english.Each(unit(t, s).CheckMovement("blood_return", after(time.Hour)).Texts()), "should not go back")
	s.Write(1, "G1", "blood_return", `{}`)
	equal(t, "available until midnight", unit(t, s).Available(after(21*time.Hour)), true)
	equal(t, "and after it", english.Each(unit(t, s).Cautions(after(22*time.Hour))), []string{"This unit has expired."})
}

func TestEachUnitOfOneTransfusionIsChecked(t *testing.T) {
	const suits, clashes = "G-1", "G-2"
	for _, units := range []string{suits + " " + clashes, clashes + " " + suits} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"blood_group":"O-"}`)
		s.Write(1, suits, "blood_receive", `{"group":"O-","product":"red_cells"}`)
		s.Write(1, clashes, "blood_receive", `{"group":"A+","product":"red_cells"}`)
		s.Write(1, "P "+units, "transfusion", `{}`)
		p := patient(t, s, "P")
		equal(t, units, openKinds(p.Alerts), []string{"mismatch"})
		equal(t, "its line", english.Of(clinic.Describe(p.Timeline[1])), "Transfused unit "+strings.Replace(units, " ", " and ", 1)+" into P")

		s.Write(2, "Q "+clashes, "transfusion", `{}`)
		equal(t, units+", in two patients", slices.Contains(openKinds(patient(t, s, "P").Alerts), "unit"), true)
	}
}
