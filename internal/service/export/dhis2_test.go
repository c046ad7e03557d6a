package export_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/service/export"
)

var dayOfCounts = daily.Report{
	Day: "2027-03-01", AgeBands: daily.AgeBands,
	Rows: []daily.Row{
		{Code: "4", Counts: []int{1, 2, 0, 3, 0, 0}, Total: 6},
		{Code: "5", Counts: []int{0, 1, 0, 0, 0, 1}, Total: 2},
		{Code: "C", Counts: []int{0, 0, 0, 9, 0, 0}, Total: 9},
	},
}

// inDHIS2 gives each value, and then the codes that were left out.
func inDHIS2(table string) string {
	mapping, err := export.ParseDHIS2Mapping(table)
	if err != nil {
		return err.Error()
	}
	set, left, err := export.AsDataValueSet("Ridgeback", dayOfCounts, "whole", mapping)
	if err != nil {
		return err.Error()
	}
	got := fmt.Sprint(set.IDScheme, " ", set.OrgUnit, " ", set.DataValues)
	for _, row := range left {
		got += " less " + row.Code
	}
	return got
}

func TestAMappingAddsUpWhatSharesAnIDAndSaysWhatItLeavesOut(t *testing.T) {
	const (
		unit   = "Org unit | hospital001\n"
		trauma = unit + "item 4 | trauma00001\nitem 5,trauma00001\n"
		young  = "age Under 1 | under000005\nage 1 to 4 | under000005\n"
		older  = "age 5 to 17 | older000005\nage 18 to 64 | older000005\nage 65 and over | older000005\nage Age not known | older000005\n"
	)
	for table, want := range map[string]string{
		trauma:                          "UID hospital001 [{trauma00001  8 whole}] less C",
		trauma + young + older:          "[{trauma00001 under000005 4 whole} {trauma00001 older000005 4 whole}] less C",
		trauma + young:                  "map all of the ages",
		trauma + "item 4 | trauma00002": "line 4: an earlier line",
		unit + "item 99 | trauma00001":  `"item 99", which the site's report lacks`,
		unit + "item 4 | short":         "line 2: give what is mapped",
		unit + "ward | trauma00001":     `line 2: "ward" must be`,
		unit:                            "no item",
		"":                              "org unit",
	} {
		if got := inDHIS2(table); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", table, got, want)
		}
	}
}

func TestWithNoMappingEveryCountGoesByItsCode(t *testing.T) {
	set, left, err := export.AsDataValueSet("Ridgeback", dayOfCounts, "whole", nil)
	got := fmt.Sprint(set.IDScheme, set.OrgUnit, set.Period, len(set.DataValues), set.DataValues[1], left, err)
	if want := "CODERidgeback2027030118 {MDS_4 MDS_1_TO_4 2 whole} [] <nil>"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
