package control

import (
	"strings"
	"testing"

	"lifeboat/internal/format/roster"
)

func TestEachGapInASitesTablesIsNamedUntilItIsFilled(t *testing.T) {
	for _, c := range []struct {
		setUp         SetUp
		setting, want string
	}{
		{SetUp{}, roster.SettingDrugs, "no maximum dose"},
		{SetUp{Drugs: "morphine | 10 mg\nwondercure"}, roster.SettingDrugs, "by hand: wondercure."},
		{SetUp{Drugs: "wondercure | 1 g", Classes: "cures: wondercure"}, roster.SettingDrugs, ""},
		{SetUp{Wards: []string{"A"}}, roster.SettingBeds, "No beds are listed"},
		{SetUp{Wards: []string{"A", "B"}, Beds: "Ward A: 1-4"}, roster.SettingBeds, "no beds listed: B."},
		{SetUp{Wards: []string{"A"}, Beds: "A: 1-4"}, roster.SettingBeds, ""},
	} {
		if got := strings.Join(c.setUp.Gaps(c.setting), " "); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v gives %q, want %q", c.setUp, got, c.want)
		}
	}
}
