package export

import (
	"testing"
)

func TestARemarkAfterAResultIsNotItsUnit(t *testing.T) {
	for want, results := range map[string][]string{
		"valueString":   {"6.1 high", "6.1 H", "2.9 L", "6.1 haemolysed", "6.1 élevé", "6.1 high/repeat", "6.1 mmol/L(H)"},
		"valueQuantity": {"6.1", "6.1 mmol/L", "5.1 g/dl", "85 fL", "14 s", "90 mmHg", "6,1 ммоль/л", "30 U/L"},
	} {
		for _, written := range results {
			if got := resultValue(written, false); got.name != want {
				t.Errorf("%s: got %v, want %s", written, got, want)
			}
		}
	}
}
