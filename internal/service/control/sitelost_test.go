package control

import (
	"strings"
	"testing"
	"time"
)

func TestTheTimeOfARaidIsReadInTheSitesZoneAndIsNeverToCome(t *testing.T) {
	now := time.Date(2027, 3, 2, 1, 0, 0, 0, time.FixedZone("EAT", 3*3600))
	for text, want := range map[string]string{
		"00:30":                "2027-03-01T21:30:00Z",
		"23:30":                "2027-03-01T20:30:00Z",
		"9:05":                 "2027-03-01T06:05:00Z",
		"2027-03-01 14:30":     "2027-03-01T11:30:00Z",
		"2027-03-01T14:30:07":  "2027-03-01T11:30:07Z",
		"2027-03-01T14:30:00Z": "2027-03-01T14:30:00Z",
		"2027-03-02 14:30":     "still to come",
		"01/03/2027 14:30":     "not a time",
		"":                     "not a time",
	} {
		at, err := ReadPastTime(text, now)
		got := at.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %s", text, got)
		}
	}
}
