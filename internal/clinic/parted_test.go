package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

const gentamicinOnce = `{"drug":"gentamicin","dose":"240 mg","route":"IV","shape":"once"}`

func dosedBesideAnother(prescription string) (s *clinictest.Story, order, dose event.ID) {
	s = clinictest.New()
	s.Write(1, "Q", "register", `{"name":"Sara","admit":true}`)
	s.Write(1, "P", "register", `{"name":"Omar","admit":true}`)
	order = s.Write(1, "P", "drug_order", "%s", prescription)
	return s, order, s.Write(1, "P", "drug_dose", `{"order":%q,"due":1}`, order)
}

func TestAnOrderThatIsSplitFromItsDoseIsNotPlainlyDue(t *testing.T) {
	for _, prescription := range []string{gentamicinOnce, `{"drug":"gentamicin","every_h":24}`, `{"drug":"insulin","rate":"2 units/h"}`} {
		s, order, dose := dosedBesideAnother(prescription)
		s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, order)
		q := patient(t, s, "Q")
		equal(t, prescription, []any{q.Orders[0].DueState, openKinds(q.Alerts)}, []any{drugs.DueUnknown, []string{"parted"}})

		s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, dose)
		q = patient(t, s, "Q")
		equal(t, "once the dose has followed", []any{q.Orders[0].DosesUnknown, len(q.Alerts)}, []any{false, 0})
	}
}

func TestAnOrderIsDueOnceStaffSayThatItsDoseWasAnothers(t *testing.T) {
	s, _, dose := dosedBesideAnother(gentamicinOnce)
	s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, dose)
	p := patient(t, s, "P")
	equal(t, "at first", p.Orders[0].DueState, drugs.DueUnknown)
	for _, alert := range p.Alerts {
		s.Write(1, "P", "acknowledge", `{"alert":%q}`, alert.ID)
	}
	equal(t, "when acknowledged", patient(t, s, "P").Orders[0].DueState, drugs.DueYes)
}

func TestADoseThatIsSplitOffCountsUnderItsPatientsOwnOrder(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "Q", "drug_order", gentamicinOnce)
	order := s.Write(1, "P", "drug_order", gentamicinOnce)
	dose := s.Write(1, "P", "drug_dose", `{"order":%q,"due":1}`, order)
	s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, dose)
	q := patient(t, s, "Q")
	equal(t, "the order", q.Orders[0].DueState, drugs.DueNo)
	equal(t, "the dose", q.Doses[0].Drug, "gentamicin")
}

func TestAnOrderIsNotPlainlyDueAfterAnUndoneMergeTakesItsDose(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", gentamicinOnce)
	merge := s.Write(1, "P Q", "merge", `{"into":"Q"}`)
	s.Write(1, "Q", "drug_dose", `{"order":%q,"due":1}`, order)
	s.Write(1, "P Q", "correction", `{"target":%q}`, merge)
	equal(t, "the order", patient(t, s, "P").Orders[0].DueState, drugs.DueUnknown)
}

func TestATourniquetThatIsPartedFromItsRemovalStaysOpenAndSaysWhy(t *testing.T) {
	for _, c := range []struct{ moved, wearer string }{{"on", "Q"}, {"off", "P"}, {"both", ""}} {
		s, _, _ := dosedBesideAnother(gentamicinOnce)
		on := s.Write(1, "P", "task", `{"task":"tourniquet"}`)
		off := s.Write(1, "P", "task", `{"task":"tourniquet","done":%q}`, on)
		moved := map[string][2]event.ID{"on": {on, on}, "off": {off, off}, "both": {on, off}}[c.moved]
		s.Write(1, "P Q", "split", `{"into":"Q","records":[%q,%q]}`, moved[0], moved[1])
		for _, key := range []string{"P", "Q"} {
			p, open := patient(t, s, key), key == c.wearer
			equal(t, c.moved+" moved: "+key, []bool{len(p.Open.Recorded) == 1, alertsOfKind(p, "parted") == 1}, []bool{open, open})
			if open {
				s.Write(1, key, "task", `{"task":"tourniquet","done":%q}`, on)
				equal(t, "alerts once it is done here", alertsOfKind(patient(t, s, key), "parted"), 0)
			}
		}
	}
}
