package drugs

import "testing"

func TestAmountsAreReadInEachOfTheAppsLanguages(t *testing.T) {
	for written, same := range map[string]string{
		"٥ ملغ": "5 mg", "٠٫٥ غرام": "500 mg", "0,5 г": "500 mg", "100 МКГ": "0.1 mg", "10 од.": "10 units",
		"10 UI": "10 units", "10 unidades": "10 units", "10 unités": "10 units", "2 gramos": "2 g",
	} {
		if compareAmounts(written, same) != agree {
			t.Errorf("%s is read as %v", written, parseAmount(written))
		}
	}
}
