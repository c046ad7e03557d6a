package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
)

const underAForm = `{"visible":true,"focus":{"type":"patient","key":"P-1"}}`

func TestAChartThatCannotBeReadKeepsItsPatientOnTheBoard(t *testing.T) {
	isChart := func(key string) bool { return strings.HasPrefix(key, "chart/") }
	for _, damaged := range []bool{false, true} {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.loseServer()
			w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
			w.work(time.Minute)
			w.reopen(&w.bea)
			w.bea.cache.FailReads(func(key string) bool { return !damaged && isChart(key) })
			for key := range w.bea.cache.List() {
				if damaged && isChart(key) {
					w.bea.cache.Delete(key)
				}
			}
			w.amal.write("P-2", "triage", `"body":{"category":"red"}`)
			w.work(30 * time.Second)
			if keys := w.bea.boardKeys(); len(keys) != 2 {
				t.Fatalf("the board has %v", keys)
			}
			w.bea.cache.FailReads(nil)
			w.work(5 * time.Second)
			if board := ask[[]clinic.Summary](w.bea, "board", "null"); !damaged && (board[0].Name != "Noor" || board[0].Triage.Category != "red") {
				t.Errorf("once reads work, the board has %+v", board[0])
			}
		})
	}
}

func TestColleaguesRecordsThatWereShownOutliveAPowerCut(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.amal.write("P-1", "allergy", `"body":{"substance":"penicillin"}`)
		w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
		w.bea.use(3*time.Second, underAForm)
		if len(w.bea.chartOf("P-1").Allergies) != 1 || w.bea.cache.Dirty() {
			t.Fatal("the allergy has not come, or is not on the disk")
		}
		alone := openOffline(t, w.bea.records.Clone(), w.bea.cache.Clone())
		alone.settle()
		if allergies, keys := alone.chartOf("P-1").Allergies, alone.boardKeys(); len(allergies) != 1 || len(keys) != 2 {
			t.Errorf("the allergies are %v, and the board has %v", allergies, keys)
		}
	})
}

func TestAStartWhoseReadsFailDeletesNoChart(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
		w.work(time.Minute)
		w.bea.Close()
		w.bea.cache.FailReads(func(string) bool { return true })
		blind := openOffline(t, w.bea.records, w.bea.cache)
		blind.write("P-3", "register", `"body":{"name":"Sami","ward":"A"}`)
		blind.use(time.Minute, onScreen)
		blind.Close()
		w.bea.cache.FailReads(nil)
		alone := openOffline(t, w.bea.records, w.bea.cache)
		alone.settle()
		if keys := alone.boardKeys(); len(keys) != 3 {
			t.Errorf("the board has %v", keys)
		}
	})
}
