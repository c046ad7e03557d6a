package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
)

func TestAWristbandIsOnePatientsInLatinAndInCyrillic(t *testing.T) {
	const latin, cyrillic = "M-2", "\u041c-2"
	s := clinictest.New()
	s.Write(1, latin, "register", `{"name":"Olena","admit":true}`)
	s.Write(0, cyrillic, "allergy", `{"substance":"penicillin"}`)
	equal(t, "allergies under the Cyrillic spelling", substances(patient(t, s, cyrillic)), []string{"penicillin"})
	p := patient(t, s, latin)
	knownbug.Expect(t, "N600", len(p.Allergies)+len(p.Alerts) > 0, "the Latin spelling has neither the allergy nor an alert")
}
