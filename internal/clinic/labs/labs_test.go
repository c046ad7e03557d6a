package labs_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/labs"
)

func TestATableIsReadOrItsFaultyLineIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"# none":                     "no tests",
		"hb":                         "line 1: give the test",
		"hb | FBC | 7 | 20":          "is for the unit",
		"hb | FBC | g/dL | low":      `"low"`,
		"hb | FBC | g/dL | 20 | 7":   "lower limit",
		"hb|FBC|g/dL\nhb|FBC|G/DL|7": "line 2: an earlier line",
	} {
		if _, err := labs.ParseTable(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
	tests, err := labs.ParseTable(labs.DefaultTable)
	if last := tests[len(tests)-1]; err != nil || *tests[0].Low != 7 || !last.XRay || last.Panel != last.Name {
		t.Errorf("got %+v, %v", tests, err)
	}
}
