package identity

import (
	"math"
	"testing"
)

func TestRoughAges(t *testing.T) {
	for written, want := range map[string]float64{
		"سنتان": 2, "شهرين": 0, "سنة ونصف": 1, "رضيع": 0, "nouveau-né": 0, "Infant": 0, "bébé": 0, "новонароджений": 0,
		"6/12": 0, "18/12": 1, "2/52": 0, "3/7": 0, "3-4": 3, "6-9 months": 0, "1y 6m": 1, "2 ans et demi": 2, "30–40": 30,
	} {
		if years, ok := RoughYearsOf(written); !ok || math.Floor(years) != want {
			t.Errorf("%s is read as %v years, %v", written, years, ok)
		}
	}
	for _, written := range []string{"", "child", "34 M", "30-40 M", "3/4", "01-02-1980", "over 5", "1980-81"} {
		if years, ok := RoughYearsOf(written); ok {
			t.Errorf("%s is read as %v years", written, years)
		}
	}
}

func TestARoughAgeIsReadInEachOfTheAppsLanguages(t *testing.T) {
	for _, age := range []string{"حوالي ٣٠", "٣٠ سنة تقريباً", "environ 30 ans", "30 ans environ", "unos 30 años", "aprox. 30", "близько 30 років", "approximately 30"} {
		if years, ok := YearsOf(age); !ok || years != 30 {
			t.Errorf("%q is read as %v, %v", age, years, ok)
		}
	}
}
