package surge_test

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/harness/knownbug"
)

func TestAPatientInABedOfAWardWithNoPhoneWaitsForNone(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"ward":"A","admit":true}`)
	s.Write(1, "P", "move", `{"ward":"C","bed":"1"}`)
	sum, err := clinic.Site{Read: s.Read, Staffed: func(ward string) bool { return strings.EqualFold(ward, "A") }}.Summary("P")
	if err != nil {
		t.Fatal(err)
	}
	wards, _ := surge.ParseBeds("C: 1-3")
	o := surge.Survey([]*clinic.Summary{&sum}, wards, s.Now.UnixMilli())
	if free := o.Wards[0].Free; !slices.Equal(free, []string{"2", "3"}) {
		t.Fatalf("the free beds are %v", free)
	}
	knownbug.Expect(t, "X19", len(o.Waiting) == 0, "the patient has bed 1, and is waiting for a bed")
}

func TestAListOfBedsIsReadAsMeantOrRefused(t *testing.T) {
	for _, list := range []string{"A: 1 to 20", "A: 20 beds", "A: A-01 - A-20", "A: 1-20 (men)", `"A: 1-19, 20"`} {
		t.Run(list, func(t *testing.T) {
			wards, err := surge.ParseBeds(list)
			knownbug.Expect(t, "Z9", err != nil || wards[0].Name == "A" && len(wards[0].Beds) == 20, "it is read as %v", wards)
		})
	}
}
