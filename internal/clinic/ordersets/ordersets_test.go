package ordersets_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/clinic/ordersets"
)

func TestATableIsReadOrItsFaultyLineIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		ordersets.EmptyTable:                            "[] <nil>",
		"A | x | 1 g | IV | now\nA|y||IM|Every 8 hours": "[{A x 1 g IV  0} {A y  IM scheduled 8}] <nil>",
		"A | x | 1 g":                                   "line 1: give the set",
		"A | x | 1 | IV | now":                          `the amount "1"`,
		"A | x | 1 mg/kg | IV | now":                    `the amount "1 mg/kg"`,
		"A | x | 1 g | IV | every 8 days":               `"every 8 days" must be`,
		"A | x | 1 g | IV | now\nA | X | | IV | once":   "line 2: the set has that drug",
	} {
		if got := fmt.Sprint(ordersets.ParseTable(text)); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %q", text, got, want)
		}
	}
}
