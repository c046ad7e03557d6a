package app

import (
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

func TestAFormThatIsSentAgainToARestoredPhoneCountsOnce(t *testing.T) {
	var doses int
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.amal.Close()
		records, cache := w.amal.records.Clone(), w.amal.cache.Clone()
		for range 2 {
			w.reopen(&w.amal)
			w.work(time.Minute)
			w.amal.write("P-1", "drug_dose", morphineDose+`,"form":"one"`)
			w.work(time.Minute)
			w.amal.Close()
			w.amal.records, w.amal.cache = records, cache
		}
		for _, kind := range kindsOf(w.bea.chartOf("P-1")) {
			if kind == "drug_dose" {
				doses++
			}
		}
	})
	if doses == 0 {
		t.Fatal("the form was not recorded")
	}
	knownbug.Expect(t, "L51", doses == 1, "one form has made %d doses", doses)
}
