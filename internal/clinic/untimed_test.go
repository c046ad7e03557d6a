package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/english"
)

func TestADosesTimeIsReadOrRaised(t *testing.T) {
	for at, want := range map[string][]string{`1772330000`: nil, `46392.92`: {"untimed"}, `"2026-03-01 01:10"`: {"untimed"}} {
		s := clinictest.New()
		dose := s.Write(0, "P", "drug_dose", `{"drug":"morphine","at":%s}`, at)
		equal(t, at, openKinds(patient(t, s, "P").Alerts), want)
		s.Write(0, "P", "correction", `{"target":%q}`, dose)
		equal(t, at+", corrected", openKinds(patient(t, s, "P").Alerts), nil)
	}
}

func TestAFHIRDoseWhoseTimeHasNoZoneIsUntimed(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "drug_dose", `{"resourceType":"MedicationAdministration","effectiveDateTime":"2026-02-28T15:00:00"}`)
	p := patient(t, s, "P")
	equal(t, "alerts", alertKinds(p), []string{"untimed"})
	mentions(t, "its line", []string{english.Of(clinic.Describe(p.Timeline[0]))}, "Not understood: at 2026-02-28T15:00:00")
}
