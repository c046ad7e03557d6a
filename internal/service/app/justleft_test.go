package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
)

// A board cannot know at once that a phone has left reach, since one in reach is silent between its messages too.
// Its form does not wait for that.
func TestABoardDoubtsADoseSoonAfterItsPhoneLeavesReach(t *testing.T) {
	withAndWithoutServer(t, func(t *testing.T, w *darkWard, amals *radio) {
		amals.setReach(false)
		w.amal.write("P-1", "drug_dose", morphineDose)
		began := time.Now()
		for w.bea.chartOf("P-1").Orders[0].DueState == drugs.DueYes {
			if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "No word from amal") {
				t.Fatalf("while the dose is plainly due, its form draws %q", got)
			}
			if w.work(time.Second); time.Since(began) > 30*time.Second {
				t.Fatal("it is still plainly due")
			}
		}
	})
}
