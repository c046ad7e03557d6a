package surge_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/clinic/surge"
)

func TestBedsAreReadAsTheyWereMeant(t *testing.T) {
	for list, want := range map[string]string{
		"1 to 3": "[1 2 3]", "1 à 3": "[1 2 3]", "1—3": "[1 2 3]", "1..3": "[1 2 3]", "A-01 - A-03": "[A-01 A-02 A-03]", "20 to 20": "[20]", "1": "[1]",
		"1 left, 1 upper, 12 ter, Bed 1 (O2)": "[1 left 1 upper 12 ter Bed 1 (O2)]",
		"1a, 1-b, 2 bis, 3.1-3.2, side room":  "[1a 1-b 2 bis 3.1 3.2 side room]", "tent 3 bed 1-2": "[tent 3 bed 1 tent 3 bed 2]",
	} {
		if wards, err := surge.ParseBeds("A: " + list); err != nil || fmt.Sprint(wards[0].Beds) != want {
			t.Errorf("%q is read as %v: %v", list, wards, err)
		}
	}
}

func TestUnclearBedsAreRefusedAndAStoredTableKeepsItsOtherWards(t *testing.T) {
	for _, list := range []string{
		"20 beds", "twenty beds", "beds 1-20", "20", "20-1", "1-20 (men)", "1-20 men", "1 2 3", "1-10 11-20", "1 and 2", "1a-1d", "1, A-D", "1-4 B: 1-4",
		"1-20 # men", "20 (men)", "1-", "B1 B2", "1 through 20",
	} {
		if wards, err := surge.ParseBeds("ICU: 1-4\nA: " + list); !strings.HasPrefix(fmt.Sprint(err), "line 2: ") || len(wards) != 2 {
			t.Errorf("%q is read as %v: %v", list, wards, err)
		}
	}
}
