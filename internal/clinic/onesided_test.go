package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
)

func TestAPatientAndAUnitAgreeOnATransfusionThatIsCorrectedOnOne(t *testing.T) {
	for _, corrected := range []string{"P", "G1"} {
		t.Run(corrected, func(t *testing.T) {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"ward":"A"}`)
			s.Write(1, "G1", "blood_receive", `{"group":"O-"}`)
			given := s.Write(1, "P G1", "transfusion", `{}`)
			stands := func() (onPatient, onUnit bool) {
				u, err := clinic.Site{Read: s.Read, Kin: s.Kin()}.Unit("G1")
				if err != nil {
					t.Fatal(err)
				}
				return len(patient(t, s, "P").Transfusions) > 0, u.Fate == clinic.FateTransfused
			}
			if onPatient, onUnit := stands(); !onPatient || !onUnit {
				t.Fatal("the transfusion is not on both charts")
			}
			s.Write(1, corrected, "correction", `{"target":"%s"}`, given)
			onPatient, onUnit := stands()
			knownbug.Expect(t, "N501", onPatient == onUnit, "it stands on the patient: %v, and on the unit: %v", onPatient, onUnit)
		})
	}
}
