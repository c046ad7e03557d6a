package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
)

// A visitedWard also has chen, of another ward.
type visitedWard struct {
	*darkWard
	chen  offline
	chens *radio
}

func withVisitor(t *testing.T, name string, test func(*visitedWard)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		inWard(t, func(_ *testing.T, ward *darkWard) {
			w := &visitedWard{darkWard: ward, chen: ward.enrol("chen", "theatre")}
			w.chens = w.fitWiFi(&w.chen)
			w.workAll(time.Minute)
			test(w)
		})
	})
}

func (w *visitedWard) workAll(d time.Duration) { useAll(d, w.amal, w.bea, w.chen) }

func (w *visitedWard) beginOutage() {
	w.stop()
	w.workAll(time.Minute)
}

func (w *visitedWard) visit() {
	w.chen.chartOf("P-1")
	w.chen.use(2*time.Second, onScreen)
}

func (w *visitedWard) giveOutOfReach() {
	w.chens.setReach(false)
	w.chen.write("P-1", "drug_dose", morphineDose)
}

func (w *visitedWard) wantDoubt(doubted bool) {
	w.t.Helper()
	w.work(40 * time.Second)
	state, warning := w.bea.chartOf("P-1").Orders[0].DueState, w.bea.warningsOf(morphineDose)
	if (state == drugs.DueUnknown) != doubted || strings.Contains(warning, "Ask before you give it") != doubted {
		w.t.Fatalf("due is %q, and a dose draws %q", state, warning)
	}
}

// A phone of another ward matters to a patient once it has written on their chart, and not for having opened it.
func TestAVisitorWhoOnlyLookedLeavesNoDoubt(t *testing.T) {
	withVisitor(t, "it vanishes in use", func(w *visitedWard) {
		w.visit()
		w.chens.setReach(false)
		w.wantDoubt(false)
		w.stop()
		w.wantDoubt(false)
	})
	withVisitor(t, "it restarts often between two outages", func(w *visitedWard) {
		w.beginOutage()
		w.visit()
		w.start()
		w.workAll(time.Minute)
		for range 4 {
			w.reopen(&w.chen)
			w.workAll(3 * time.Second)
		}
		w.beginOutage()
		w.chen.Close()
		w.wantDoubt(false)
	})
}

func TestAVisitorWhoHasWrittenOnTheChartMustBeHeard(t *testing.T) {
	for _, server := range []string{"stays", "is lost first", "is lost last", "is replaced"} {
		withVisitor(t, "the server "+server, func(w *visitedWard) {
			if server == "is lost first" {
				w.beginOutage()
			}
			w.chen.write("P-1", "triage", `"body":{"category":"red"}`)
			w.workAll(20 * time.Second)
			w.bea.wantDue(drugs.DueYes)
			w.giveOutOfReach()
			switch server {
			case "is lost last":
				w.stop()
			case "is replaced":
				w.replace()
			}
			w.wantDoubt(true)
			w.bea.wantDue(drugs.DueUnknown, "chen")
		})
	}
}
