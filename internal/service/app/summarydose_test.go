package app

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestADoseThatNamesOnlyAnEndedOrderStillWarnsOnASummary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		s.enrol("other", "B")
		a := s.enrol("nurse", "A")
		a.Close()
		records := a.records.Clone()
		s.write(patient("P-1"), "register", `{"ward":"B"}`)
		order := s.write(patient("P-1"), "drug_order", `{"drug":"morphine","every_h":4}`)
		s.write(patient("P-1"), "drug_dose", `{"order":"`+order.String()+`"}`)
		s.write(patient("P-1"), "drug_order", `{"stop":"`+order.String()+`"}`)
		a = s.open(Config{Store: a.records, Cache: a.cache})
		a.fetchBeforeFiling()
		a.use(3*saveEvery, onScreen)
		a.Close()

		a = openOffline(t, records, a.cache)
		a.settle()
		a.chartOf("P-1")
		if got := asJSON(a.doseWarnings("P-1", "morphine")); !strings.Contains(got, "before") {
			t.Errorf("a second dose of morphine draws %s", got)
		}
	})
}
