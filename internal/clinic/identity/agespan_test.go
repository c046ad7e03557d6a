package identity

import (
	"testing"
	"time"
)

var tenthOfJanuary = time.Date(2027, time.January, 10, 9, 0, 0, 0, time.UTC)

func TestAYearOfBirthIsAnyDayOfThatYear(t *testing.T) {
	for birth, want := range map[string][3]int{"2026": {0, 1, 0}, "2026-01": {0, 1, 0}, "2026-01-10": {1, 1, 1}, "2026-01-11": {0, 0, 0}, "2011": {15, 16, 15}} {
		age, _ := AgeOn(tenthOfJanuary, "", birth)
		years, known := Identity{Born: birth}.YearsOn(tenthOfJanuary.UnixMilli())
		if got := [3]int{int(age.Least), int(age.Most), int(years)}; got != want || !known {
			t.Errorf("%s gives the least, most and likeliest years %v", birth, got)
		}
	}
}

func TestWhichAgesFitABirth(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"6 months", "2026-06-20"}: true, {"6 months", "2026"}: true, {"2 days", "2027-01-01"}: true, {"40", "1980"}: true, {"4", "2021-06-01"}: true,
		{"6 months", "2024-07-10"}: false, {"6 months", "2025-11-01"}: false, {"2 days", "2026-02-10"}: false, {"37", "2019"}: false,
	} {
		if got := FitsBirth(pair[0], tenthOfJanuary, pair[1]); got != want {
			t.Errorf("%v: %v", pair, got)
		}
	}
}
