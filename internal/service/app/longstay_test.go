package app

import (
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

// A long chart is folded only now and then. A dose must leave what is due at once all the same.
func TestADoseOnALongChartIsSoonNoLongerDue(t *testing.T) {
	byAnotherName := `"body":{"drug":"morphine sulfate","dose":"5 mg","route":"IV","given":true}`
	for _, dose := range []string{morphineDose, byAnotherName} {
		withAndWithoutServer(t, func(t *testing.T, w *darkWard, _ *radio) {
			w.bea.mu.Lock()
			w.bea.board.Lines[patient("P-1")].Patient.Records = int(longestWait / waitPerRecord)
			w.bea.mu.Unlock()
			w.bea.wantOnBoard(1, 0)
			id := w.amal.write("P-1", "drug_dose", dose)
			w.bea.useUntilFiled(id)
			for _, due := range ask[[]Row](w.bea, "board", "null")[0].Due {
				if due.At <= now() {
					t.Errorf("after %s, %s is still due", dose, due.Drug)
				}
			}
			if w.work(longestWait + redrawEvery); dose == morphineDose {
				w.bea.wantOnBoard(1, 0) // the next
			}
		})
	}
}

func (a offline) useUntilFiled(id event.ID) {
	a.t.Helper()
	for range 100 {
		a.mu.Lock()
		filed := a.isFiled(id, patient("P-1"))
		a.mu.Unlock()
		if a.use(250*time.Millisecond, onScreen); filed {
			return
		}
	}
	a.t.Fatal("the record never comes")
}
