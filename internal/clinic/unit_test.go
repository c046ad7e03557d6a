package clinic_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/service/english"
)

func unit(t *testing.T, s *clinictest.Story) *blood.Unit {
	t.Helper()
	u, err := site(s).Blood().Unit("G1")
	if err != nil {
		t.Fatal(err)
	}
	return u
}

func TestAUnitsJourney(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"group":"O-","holder":"fridge","expires":"2026-03-01"}`)
	equal(t, "holder", unit(t, s).Holder, "fridge")
	s.Write(1, "G1", "blood_handover", `{"to":"theatre"}`)
	s.Now = s.Now.Add(40 * time.Minute)
	s.Write(2, "G1", "blood_return", `{}`)
	s.Offline(3)
	s.Write(2, "G1", "blood_handover", `{"to":"ward 1"}`)
	equal(t, "warnings a day later", english.Each(unit(t, s).CheckGiving("A+", s.Now.Add(24*time.Hour).UnixMilli()).Texts()), []string{
		"This unit has expired.",
		"This unit was out for over 30 minutes before it went back to stock.",
		"This unit has been out of the cold store for over 4 hours.",
	})
	wrong := s.Write(2, "P G1", "transfusion", `{}`)
	s.Write(3, "G1", "blood_handover", `{"to":"ward 2"}`)
	u := unit(t, s)
	equal(t, "state", []string{u.Fate, u.Holder, u.Alerts[0].Kind}, []string{"transfused", "P", "holder"})

	s.Write(2, "P G1", "correction", `{"target":%q}`, wrong)
	equal(t, "fate once corrected", unit(t, s).Fate, "out")
}

func TestUnseenStepsInTheUsualOrderAreNoConflict(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Offline(3)
	s.Write(1, "G1", "blood_receive", `{"holder":"fridge"}`)
	s.Write(2, "G1", "blood_handover", `{"to":"theatre"}`)
	s.Write(3, "P G1", "transfusion", `{}`)
	equal(t, "alerts", len(unit(t, s).Alerts), 0)
}

func TestEveryPairOfGroups(t *testing.T) {
	takes := map[string]map[string]string{
		"red_cells":   {"O": "O", "A": "A O", "B": "B O", "AB": "AB A B O"},
		"plasma":      {"O": "AB A B O", "A": "A AB", "B": "B AB", "AB": "AB"},
		"whole_blood": {"O": "O", "A": "A", "B": "B", "AB": "AB"},
	}
	groups := strings.Fields("O+ O- A+ A- B+ B- AB+ AB-")
	abo := func(group string) string { return strings.TrimRight(group, "+-") }
	for product, table := range takes {
		for _, patient := range groups {
			for _, donor := range groups {
				rhd := product == "plasma" || strings.HasSuffix(patient, "+") || strings.HasSuffix(donor, "-")
				want := rhd && slices.Contains(strings.Fields(table[abo(patient)]), abo(donor))
				u := blood.Unit{Group: donor, Product: product}
				equal(t, donor+" "+product+" suits "+patient, len(u.CheckGiving(patient, 0).Texts()) == 0, want)
			}
		}
	}
	for _, donor := range append(groups, "", "O", "Z+") {
		u := blood.Unit{Group: donor}
		equal(t, donor+" suits an untyped patient", len(u.CheckGiving("", 0).Texts()) == 0, donor == "O-")
	}
}

func TestNoOtherProductPassesForRedCells(t *testing.T) {
	for product, want := range map[string][]string{
		"Plasma":      {"Not compatible: the unit is O- plasma and the patient is A+."},
		"Whole blood": {"Not compatible: the unit is O- whole blood and the patient is A+."},
		" RED-CELLS ": {},
		"FFP":         {"This unit's product (FFP) is not known, so its group was checked as for red cells. Check its label."},
	} {
		s := clinictest.New()
		s.Write(1, "G1", "blood_receive", `{"group":"O-","product":%q}`, product)
		equal(t, product, english.Each(unit(t, s).CheckGiving("A+", 0).Texts()), want)
	}
}

func TestParseDonation(t *testing.T) {
	for input, valid := range map[string]bool{
		"G123498654321H": true, "g1234 98 654321 h": true, "G123498654321 00 H": true, "=G12349865432100": true,
		"G123498654321": false, "G123498654312H": false, "G123498654321J": false, "=<E0336V00": false,
		"=G123498654321": false, "G1234-8654321H": false, "G12é98654321H": false, "": false,
	} {
		number, err := blood.ParseDonation(input)
		equal(t, input+" is accepted", err == nil && number == "G123498654321", valid)
	}
}

func TestUnknownPatientsGetAnAliasAndANumber(t *testing.T) {
	key, alias, err := identity.Unknown(strings.NewReader("\x00\x01\x1f\xff\x0a\x0b\x0c\x0d\xff\xff"))
	equal(t, "drawn", []any{key, alias, err}, []any{"U-01YY-ABCD", "Willow Window", nil})
}

func TestAProcedureThatWasNotDoneUsesNoUnit(t *testing.T) {
	for _, status := range []string{"not-done", "entered-in-error"} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"blood_group":"O-"}`)
		s.Write(1, "G1", "blood_receive", `{"group":"A+","product":"red_cells"}`)
		s.Write(0, "P G1", "transfusion", `{"resourceType":"Procedure","status":%q}`, status)
		s.Write(0, "P", "surgery", `{"resourceType":"Procedure","status":%q}`, status)
		u, err := site(s).Blood().Unit("G1")
		p := patient(t, s, "P")
		equal(t, status, []any{err, u.Fate, len(p.Alerts), len(p.Transfusions), len(p.Surgeries)}, []any{nil, "in_stock", 0, 0, 0})
		mentions(t, "its line", []string{english.Of(clinic.Describe(p.Timeline[1]))}, "Not transfused")
	}
}

func TestABareTransfusionThatWasNotDoneStaysSo(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"group":"A+"}`)
	s.Write(0, "P G1", "transfusion", `{"status":"not-done"}`)
	s.Entries[1].Body = blood.Bare(&s.Entries[1])
	u, _ := site(s).Blood().Unit("G1")
	equal(t, "fate", u.Fate, "in_stock")
}
