package clinic_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/english"
)

func TestARecordOfAnotherKindShowsItsValues(t *testing.T) {
	for body, want := range map[string]string{
		`{"test":"Hb","value":6.1,"unit":"g/dL","by":"Lab","note":"Repeat"}`:                                              "Lab: test Hb, value 6.1, unit g/dL. Repeat",
		`{"text":"Malaria","rapid_test":"positive","empty":""}`:                                                           "Lab: Malaria, rapid test positive",
		`{"scan":"` + strings.Repeat("A", 5000) + `","side":"left"}`:                                                      "Lab: side left",
		`{"resourceType":"Observation","code":{"coding":[{"display":"HIV"}]},"valueString":"negative"}`:                   "Lab: HIV negative",
		`{"resourceType":"Observation","component":[{"code":{"text":"K"},"valueQuantity":{"comparator":">","value":7}}]}`: "Lab: K >7",
	} {
		s := clinictest.New()
		s.Write(0, "P", "lab", "%s", body)
		equal(t, "its line", english.Of(clinic.Describe(patient(t, s, "P").Timeline[0])), want)
	}
}
