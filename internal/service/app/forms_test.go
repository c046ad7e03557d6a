package app

import (
	"slices"
	"testing"
	"time"
)

func TestATypedTimeIsReadInTheSitesZone(t *testing.T) {
	kyiv, err := time.LoadLocation("Europe/Kyiv")
	if err != nil {
		t.Fatal(err)
	}
	for typed, want := range map[string][]string{
		"2025-07-01T16:36": {"13:36"},
		"2025-10-26T02:30": {"23:30"},
		"2025-10-26T03:30": {"00:30", "01:30"}, // the hour that repeats
		"2025-10-26T04:00": {"02:00"},
		"2025-03-30T03:30": nil, // the hour that is skipped
		"soon":             nil,
	} {
		moments, err := momentsOf(typed, kyiv)
		var got []string
		for _, ms := range moments {
			got = append(got, time.UnixMilli(ms).UTC().Format("15:04"))
		}
		if !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%s: got %v in UTC, %v; want %v", typed, got, err, want)
		}
	}
}
