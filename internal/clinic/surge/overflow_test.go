package surge_test

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/surge"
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
	if len(o.Waiting) != 0 {
		t.Error("the patient has bed 1, and is waiting for a bed")
	}
}
