package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func TestReceiptsThatDisagreeAreRaisedUntilOneKnowsOfBoth(t *testing.T) {
	const fresh = `{"group":"O-","product":"red_cells","expires":"2026-04-01"}`
	for other, caution := range map[string]string{
		`{"group":"O-","product":"red_cells","expires":"2026-02-01"}`: "has expired",
		`{"group":"O-","product":"plasma","expires":"2026-04-01"}`:    "Check its label",
	} {
		for _, bodies := range [][2]string{{fresh, other}, {other, fresh}} {
			s := clinictest.New()
			s.Offline(2)
			s.Write(1, "G1", "blood_receive", bodies[0])
			s.Write(2, "G1", "blood_receive", bodies[1])
			equal(t, other, openKinds(unit(t, s).Alerts), []string{record.AlertReceipt})
			mentions(t, other, english.Each(unit(t, s).CheckGiving("O-", s.Now.UnixMilli()).Texts()), caution)
			s.Write(3, "G1", "blood_receive", fresh)
			equal(t, "settled", []any{len(unit(t, s).Alerts), unit(t, s).Available(s.Now.UnixMilli())}, []any{0, true})
		}
	}
}

func TestAnExpiryInTheYear27IsNotUnderstood(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"expires":"0027-03-01"}`)
	equal(t, "expiry", []any{unit(t, s).Expires, unit(t, s).UnreadExpires}, []any{int64(0), "0027-03-01"})
}

func TestLocalProductCodesAreWhole(t *testing.T) {
	s := clinictest.New()
	s.Write(1, donation+"-AXY12VA0", "blood_receive", `{"product":"plasma"}`)
	s.Write(1, donation+"-AXY12VB0", "blood_receive", `{"product":"plasma"}`)
	bags, _ := site(s).Blood().Bags(donation)
	equal(t, "bags", len(bags), 2)
}

func TestAUnitOnBothWristbandsOfOnePatientWentToOne(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{}`)
	s.Offline(2)
	s.Write(1, "P G1", "transfusion", `{}`)
	s.Write(2, "U G1", "transfusion", `{}`)
	merge := s.Write(1, "U P", "merge", `{"into":"P"}`)
	equal(t, "merged", []any{unit(t, s).Patients, len(unit(t, s).Alerts), len(patient(t, s, "P").Alerts)}, []any{[]string{"P"}, 0, 0})
	s.Write(1, "U P", "correction", `{"target":%q}`, merge)
	equal(t, "apart again", openKinds(unit(t, s).Alerts), []string{record.AlertUnit})
}

func TestABoardsRowHasTheAlertOfAUnitThatWentToTwo(t *testing.T) {
	s := admitted()
	s.Write(1, "G1", "blood_receive", `{}`)
	s.Write(1, "P G1", "transfusion", `{}`)
	s.Write(2, "Q G1", "transfusion", `{}`)
	row, err := site(s).Summary("P")
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the row's", openKinds(row.Alerts), []string{record.AlertUnit})
	equal(t, "the chart's", patient(t, s, "P").Alerts, row.Alerts)
}
