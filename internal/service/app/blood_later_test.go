package app

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/service/english"
)

func TestBloodThatIsWrittenUpLaterIsJudgedByItsOwnTime(t *testing.T) {
	a := newOffline(t)
	left := now() - (6 * time.Hour).Milliseconds()
	a.write("P", "register", `"body":{"blood_group":"O-"}`)
	a.writeUnit(donation, "blood_receive", fmt.Sprintf(`{"expires":"2999-01-01","group":"O-","at":%d}`, left-time.Hour.Milliseconds()))
	a.writeUnit(donation, "blood_handover", fmt.Sprintf(`{"to":"theatre","at":%d}`, left))
	for _, use := range []string{`"number":"` + donation + `","moving":"back"`, `"number":"` + donation + `H","patient":"P"`} {
		for at, want := range map[int64]int{0: 1, left + (20 * time.Minute).Milliseconds(): 0} {
			if got := a.checkUnit(fmt.Sprintf(`{%s,"at":%d}`, use, at)); len(got.Findings.Texts()) != want {
				t.Errorf("%s at %d gives %q", use, at, english.Each(got.Findings.Texts()))
			}
		}
	}
}

func TestAYearOfTwoDigitsIsRefused(t *testing.T) {
	if moments, err := momentsOf("0027-03-01T10:00", time.UTC); err == nil {
		t.Errorf("it is read as %v", moments)
	}
}
