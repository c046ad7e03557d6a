package clinic_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/service/english"
)

func TestATourniquetThatIsSplitFromItsRemovalSaysSo(t *testing.T) {
	s, _, _ := dosedBesideAnother(gentamicinOnce)
	on := s.Write(1, "P", "task", `{"task":"tourniquet"}`)
	s.Write(1, "P", "task", `{"task":"tourniquet","done":%q}`, on)
	s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, on)
	q := patient(t, s, "Q")
	knownbug.Expect(t, "X16", len(q.Open.Recorded) == 0 || len(q.Alerts) > 0, "it is on again, with no alert")
}

func TestAWristbandThatMixesAlphabetsAlertsItsLookalike(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "MK-2", "register", `{"admit":true}`)
	s.Write(0, "\u041cK-2", "allergy", `{"substance":"penicillin"}`)
	knownbug.Expect(t, "N600", len(patient(t, s, "MK-2").Alerts) > 0, "the Latin chart has no alert")
}

func TestAnAlertNamesWhoTypedADoseForAnother(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"allergies":["morphine"]}`)
	s.Write(1, "P", "drug_dose", `{"drug":"morphine","by":"Amal","recorder":"Bea"}`)
	text := english.Of(patient(t, s, "P").Alerts[0].Text)
	knownbug.Expect(t, "M4", strings.Contains(text, "Bea"), "it says %q", text)
}
