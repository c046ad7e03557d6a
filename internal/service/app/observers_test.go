package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/harness/knownbug"
)

var observations = map[string]string{"vitals": `"body":{"pulse":80}`, "note": `"body":{"text":"In pain"}`}

// observeAndGive has chen make an observation, and then give the dose out of reach. Nobody else has the chart open.
func (w *visitedWard) observeAndGive(kind, server string) {
	w.bea.chartOf("P-2")
	w.amal.chartOf("P-2")
	if server == "is lost first" {
		w.beginOutage()
	}
	w.chen.write("P-1", kind, observations[kind])
	w.workAll(20 * time.Second)
	w.bea.wantOnBoard(1, 0)
	w.giveOutOfReach()
	switch server {
	case "is lost last":
		w.stop()
	case "is replaced":
		w.replace()
	}
}

func TestAVisitorWhoHasTakenVitalSignsOrWrittenANoteMustBeHeard(t *testing.T) {
	for kind := range observations {
		for _, server := range []string{"stays", "is lost first", "is lost last", "is replaced"} {
			withVisitor(t, kind+", on the chart, and the server "+server, func(w *visitedWard) {
				w.observeAndGive(kind, server)
				w.work(40 * time.Second)
				w.bea.chartOf("P-1")
				w.work(2 * time.Second)
				w.bea.wantDue(drugs.DueUnknown, "chen")
			})
			withVisitor(t, kind+", on the form, and the server "+server, func(w *visitedWard) {
				w.observeAndGive(kind, server)
				w.work(40 * time.Second)
				if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "chen") {
					w.t.Errorf("a second dose draws %q", got)
				}
			})
			withVisitor(t, kind+", on the board, and the server "+server, func(w *visitedWard) {
				w.observeAndGive(kind, server)
				w.work(40 * time.Second)
				if server != "is lost first" {
					w.bea.wantOnBoard(0, 1)
					return
				}
				row := ask[[]Row](w.bea, "board", "null")[0]
				knownbug.Expect(w.t, "N4560", len(row.Due) == 0, "the board has the given dose as due")
			})
		}
	}
}

func TestAVisitorWhoPutsHerPhoneAwayLeavesNoDoubt(t *testing.T) {
	withVisitor(t, "after vital signs", func(w *visitedWard) {
		w.chen.write("P-1", "vitals", observations["vitals"])
		w.workAll(20 * time.Second)
		w.chen.use(time.Second, inPocket)
		w.chens.setReach(false)
		w.wantDoubt(false)
	})
}

func TestAVisitorWhoIsInReachDrawsNoWarning(t *testing.T) {
	withVisitor(t, "with no server", func(w *visitedWard) {
		w.bea.chartOf("P-2")
		w.beginOutage()
		w.chen.write("P-1", "vitals", observations["vitals"])
		w.workAll(20 * time.Second)
		if got := w.bea.warningsOf(morphineDose); got != "" {
			w.t.Errorf("a dose draws %q", got)
		}
	})
}

func TestAFormCallsTheVisitorWhoLastTookVitalSigns(t *testing.T) {
	for _, server := range []string{"stays", "is lost first"} {
		withVisitor(t, "the server "+server, func(w *visitedWard) {
			w.observeAndGive("vitals", server)
			if got := w.bea.warningsOf(morphineDose); server != "stays" {
				knownbug.Expect(w.t, "N4560", got != "", "a second dose draws no warning")
			} else if !strings.Contains(got, "chen") {
				w.t.Errorf("a second dose draws %q", got)
			}
		})
	}
}
