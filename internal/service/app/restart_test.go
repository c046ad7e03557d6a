package app

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Dina's app keeps no copies, so it has each order only because it asked the server for the chart.
func TestARestartWithNoServerKeepsTheOrdersThatWereShown(t *testing.T) {
	for _, end := range []string{"closed", "killed"} {
		t.Run(end, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *darkWard) {
				dina := w.enrol("dina", "A")
				for i := range 8 {
					w.startHub(fmt.Sprint("store ", i), "office")
				}
				dina.use(30*time.Second, onScreen)
				keys := []string{"P-2", "P-3", "P-4", "P-5"}
				for _, key := range keys {
					w.write(patient(key), "register", `{"ward":"A"}`)
					w.write(patient(key), "drug_order", `{"drug":"morphine","dose":"5 mg","shape":"once"}`)
					for len(dina.chartOf(key).Orders) == 0 {
						dina.use(time.Millisecond, inPocket)
					}
				}
				if w.stop(); end == "killed" {
					dina.records, dina.cache = dina.records.Clone(), dina.cache.Clone()
				}
				for range 2 {
					w.reopen(&dina)
					dina.use(time.Second, onScreen)
					for _, key := range keys {
						if !slices.Contains(dina.boardKeys(), key) || len(dina.chartOf(key).Orders) != 1 {
							t.Errorf("the order of %s has gone, and the board has %v", key, dina.boardKeys())
						}
					}
				}
			})
		})
	}
}

func TestTheFirstChartAfterARestartHasWhatCameSinceTheLastSave(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		for i := range 3 { // a save may follow one of them at once
			w.write(patient("P-1"), "drug_order", fmt.Sprintf(`{"drug":"drug %d","dose":"1 g","shape":"once"}`, i))
			w.work(5 * time.Second)
		}
		w.stop()
		w.reopen(&w.bea)
		if got := len(w.bea.chartOf("P-1").Orders); got != 4 {
			t.Errorf("it has %d of 4 orders", got)
		}
	})
}
