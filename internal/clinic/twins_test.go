package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

const oneDonation = "G123498654321-"

// receivedTwice has red cells of one donation received under two codes, and given under the second.
func receivedTwice(first, second string, unaware bool) (s *clinictest.Story, secondReceipt event.ID) {
	s = clinictest.New()
	if unaware {
		s.Offline(2)
	}
	s.Write(1, oneDonation+first, "blood_receive", `{"group":"O-","product":"red_cells"}`)
	secondReceipt = s.Write(2, oneDonation+second, "blood_receive", `{"group":"O-","product":"red_cells"}`)
	s.Write(2, "P "+oneDonation+second, "transfusion", `{}`)
	return s, secondReceipt
}

func bagIn(t *testing.T, s *clinictest.Story, code string) *blood.Unit {
	t.Helper()
	u, err := clinic.Site{Read: s.Read, Kin: s.SiteKin()}.Blood().Unit(oneDonation + code)
	if err != nil {
		t.Fatal(err)
	}
	return u
}

func TestTwoWholeCodesThatNobodyComparedMayBeOneBag(t *testing.T) {
	s, slip := receivedTwice("E0336V00", "E0363V00", true)
	u := bagIn(t, s, "E0336V00")
	equal(t, "in doubt", []any{openKinds(u.Alerts), u.Available(0)}, []any{[]string{record.AlertLabel}, false})

	said := s.Write(1, oneDonation+"E0363V00", "acknowledge", `{"alert":%q}`, u.Alerts[0].ID)
	u = bagIn(t, s, "E0336V00")
	equal(t, "said to be two", []any{len(openKinds(u.Alerts)), u.Available(0)}, []any{0, true})

	s.Write(1, oneDonation+"E0363V00", "correction", `{"target":%q}`, said)
	s.Write(1, oneDonation+"E0363V00", "correction", `{"target":%q}`, slip)
	equal(t, "said to be one", bagIn(t, s, "E0336V00").Fate, blood.FateTransfused)
}

func TestTwoProductsOfOneDonationAreTwoBags(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, oneDonation+"E0336V00", "blood_receive", `{"group":"O-","product":"red_cells"}`)
	s.Write(2, oneDonation+"E0701V00", "blood_receive", `{"group":"O-","product":"plasma"}`)
	equal(t, "alerts", len(bagIn(t, s, "E0336V00").Alerts), 0)
}

func TestThePartsOfADividedUnitAndBagsThatWereComparedAreTwo(t *testing.T) {
	for codes, unaware := range map[[2]string]bool{{"E0336VA0", "E0336VB0"}: true, {"E0336V00", "E0363V00"}: false} {
		s, _ := receivedTwice(codes[0], codes[1], unaware)
		u := bagIn(t, s, codes[0])
		equal(t, codes[1], []any{len(u.Alerts), u.Available(0)}, []any{0, true})
	}
}
