package blood_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func site(s *clinictest.Story) clinic.Site { return clinic.Site{Read: s.Read, Kin: s.SiteKin()} }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stocked has two O- patients, and an O- unit that expires in a day.
func stocked() *clinictest.Story {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"ward":"A","blood_group":"O-"}`)
	s.Write(1, "Q", "register", `{"ward":"A","blood_group":"O-"}`)
	s.Write(1, "G1", "blood_receive", `{"group":"O-","product":"red_cells","expires":"2026-03-01","holder":"fridge 2"}`)
	return s
}

// wantOpen wants a patient's board row to have one open alert for each of some words, and gives those alerts.
func wantOpen(t *testing.T, s *clinictest.Story, key string, says ...string) []record.Alert {
	t.Helper()
	open := slices.DeleteFunc(must(site(s).Summary(key)).Alerts, func(a record.Alert) bool { return a.Acknowledged })
	if !slices.EqualFunc(open, says, func(a record.Alert, words string) bool { return strings.Contains(english.Of(a.Text), words) }) {
		t.Fatalf("%s has the alerts %+v, want %q", key, open, says)
	}
	return open
}

func decide(s *clinictest.Story, a record.Alert) {
	s.Write(1, a.Entity.Key, "acknowledge", `{"alert":%q,"decision":"observe hourly","by":"the surgeon"}`, a.ID)
}

func TestAnUnfitUnitMarksItsPatientThoughStaffWereWarned(t *testing.T) {
	for says, spoil := range map[string]func(*clinictest.Story){
		"discarded (contaminated)": func(s *clinictest.Story) { s.Write(1, "G1", "blood_discard", `{"reason":"contaminated"}`) },
		"had expired":              func(s *clinictest.Story) { s.Now = s.Now.Add(24 * time.Hour) },
		"over 4 hours": func(s *clinictest.Story) {
			s.Write(1, "G1", "blood_handover", `{}`)
			s.Now = s.Now.Add(5 * time.Hour)
		},
		"before it went back": func(s *clinictest.Story) {
			s.Write(1, "G1", "blood_handover", `{}`)
			s.Now = s.Now.Add(time.Hour)
			s.Write(1, "G1", "blood_return", `{}`)
		},
	} {
		s := stocked()
		spoil(s)
		s.Write(1, "P G1", "transfusion", `{}`)
		hazard := wantOpen(t, s, "P", says)[0]
		s.Write(1, "P", "acknowledge", `{"alert":%q}`, hazard.ID)
		decide(s, wantOpen(t, s, "P", says)[0])
		wantOpen(t, s, "P")
	}
}

func TestAUnitIsJudgedAsItWasWhenItWasGiven(t *testing.T) {
	s := stocked()
	s.Write(1, "G1", "blood_handover", `{}`)
	given := s.Now.Add(time.Hour)
	s.Now = s.Now.Add(48 * time.Hour)
	s.Write(1, "P G1", "transfusion", `{"at":%d}`, given.UnixMilli())
	wantOpen(t, s, "P")
}

func TestADecisionHidesNoLaterCauseAndACorrectionEndsOne(t *testing.T) {
	s := stocked()
	s.Now = s.Now.Add(24 * time.Hour)
	s.Write(1, "P G1", "transfusion", `{}`)
	decide(s, wantOpen(t, s, "P", "had expired")[0])
	recall := s.Write(1, "G1", "blood_discard", `{"reason":"recalled"}`)
	wantOpen(t, s, "P", "recalled")
	s.Write(1, "G1", "correction", `{"target":%q}`, recall)
	wantOpen(t, s, "P")
}

func TestAUnitInTwoPatientsIsDecidedForEach(t *testing.T) {
	const shared = "more than one patient"
	s := stocked()
	s.Write(1, "P G1", "transfusion", `{}`)
	wrong := s.Write(1, "Q G1", "transfusion", `{}`)
	s.Write(1, "G1", "acknowledge", `{"alert":%q}`, must(site(s).Blood().Unit("G1")).Alerts[0].ID)
	decide(s, wantOpen(t, s, "P", shared)[0])
	wantOpen(t, s, "P")
	wantOpen(t, s, "Q", shared)
	if onUnit := must(site(s).Blood().Unit("G1")).Alerts; len(onUnit) != 1 || english.Of(onUnit[0].Remedy) == "" {
		t.Errorf("the unit's chart must keep the dispute, and has %+v", onUnit)
	}
	s.Write(1, "Q G1", "correction", `{"target":%q}`, wrong)
	wantOpen(t, s, "Q")
}

func TestATransfusionThatIsCorrectedOnItsUnitIsStruckOnItsPatient(t *testing.T) {
	s := stocked()
	given := s.Write(1, "P G1", "transfusion", `{}`)
	entry := s.Entries[len(s.Entries)-1]
	s.Write(1, "G1", "correction", `{"target":%q}`, given)
	exported := must(site(s).Amendments(clinictest.Entity("P"))).Record(&entry)
	if p := must(site(s).Patient("P")); len(p.Transfusions) != 0 || !exported.Struck || !must(site(s).Blood().Unit("G1")).InStock() {
		t.Errorf("the patient has %d transfusions, and an export has it struck: %v", len(p.Transfusions), exported.Struck)
	}
}

func TestATransfusionThatIsCorrectedOnItsPatientAloneIsRaisedUntilItsUnitAgrees(t *testing.T) {
	s := stocked()
	given := s.Write(1, "P G1", "transfusion", `{}`)
	s.Write(1, "P", "correction", `{"target":%q}`, given)
	if english.Of(wantOpen(t, s, "P", "still stands on its unit")[0].Remedy) == "" || must(site(s).Blood().Unit("G1")).InStock() {
		t.Error("the alert must outlast an acknowledgement, and the unit must stay out of stock")
	}
	s.Write(1, "G1", "correction", `{"target":%q}`, given)
	wantOpen(t, s, "P")
}

func TestPlasmaUnderTheSameNumberNeverHidesRedCells(t *testing.T) {
	const isbt = "G123498654321"
	for _, c := range []struct{ cells, cellsProduct, plasma string }{
		{"G-14", "red_cells", "G-14"},
		{"G-14-RC", "red_cells", "G-14-FFP"},
		{isbt, "red_cells", isbt},
		{isbt + "-RC", "red_cells", isbt + "-FFP"},
		{isbt + "-RC", "", isbt + "-FFP"},
	} {
		s := stocked()
		s.Write(1, c.cells, "blood_receive", `{"group":"A+","product":%q}`, c.cellsProduct)
		s.Write(1, c.plasma, "blood_receive", `{"group":"A+","product":"plasma"}`)
		if check := must(site(s).Blood().CheckTransfusion(c.cells, "O-", 0)); !strings.Contains(strings.Join(english.Each(check.Findings.Texts()), ""), "Not compatible") {
			t.Errorf("%+v draws %q", c, english.Each(check.Findings.Texts()))
		}
		s.Write(1, "P "+c.cells, "transfusion", `{}`)
		wantOpen(t, s, "P", "Not compatible")
	}
}

func TestPlasmaUnderTheSameNumberNeverPutsOffTheExpiryOfRedCells(t *testing.T) {
	s := stocked()
	s.Write(1, "G1", "blood_receive", `{"group":"O-","product":"plasma","expires":"2026-12-01"}`)
	s.Now = s.Now.Add(48 * time.Hour)
	s.Write(1, "P G1", "transfusion", `{}`)
	wantOpen(t, s, "P", "had expired")
}

func TestEachFormWarnsOfWhatIsWrongWithItsUnit(t *testing.T) {
	s := stocked()
	s.Write(1, "P G1", "transfusion", `{}`)
	units := site(s).Blood()
	for says, warnings := range map[string][]string{
		"has expired":            english.Each(must(units.CheckReceipt("G2", "plasma", 1, 2)).Findings.Texts()),
		"was never received":     english.Each(must(units.CheckTransfusion("G2", "O-", 0)).Findings.Texts()),
		"recorded as given to P": english.Each(must(units.Unit("G1")).CheckMovement("blood_discard", 0).Texts()),
		"taken to be G1":         english.Each(must(units.CheckTransfusion("G1-RC", "O-", 0)).Findings.Texts()),
		"kept in fridge 2":       {english.Of(clinic.Describe(must(units.Unit("G1")).Timeline[0]))},
	} {
		if !strings.Contains(strings.Join(warnings, " "), says) {
			t.Errorf("%q says nothing of %q", warnings, says)
		}
	}
}
