package app

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/harness/knownbug"
)

// A board cannot know at once that a phone has left reach, since one in reach is silent between its messages too.
// It could know sooner than it does, if phones spoke more often.
func TestABoardDoubtsADoseSoonAfterItsPhoneLeavesReach(t *testing.T) {
	withAndWithoutServer(t, func(t *testing.T, w *darkWard, amals *radio) {
		amals.setReach(false)
		w.amal.write("P-1", "drug_dose", morphineDose)
		began := time.Now()
		for w.bea.chartOf("P-1").Orders[0].DueState == drugs.DueYes {
			if w.work(time.Second); time.Since(began) > 30*time.Second {
				t.Fatal("it is still plainly due")
			}
		}
		knownbug.Expect(t, "R4", time.Since(began) <= 2*time.Second, "the dose was plainly due for %v", time.Since(began))
	})
}
