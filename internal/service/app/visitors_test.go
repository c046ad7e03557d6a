package app

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/live"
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

func TestAVisitIsNotForgotten(t *testing.T) {
	opens := func(n int) func(*visitedWard) {
		return func(w *visitedWard) {
			for i := range n {
				w.chen.chartOf(fmt.Sprint("Q-", i))
			}
		}
	}
	for name, then := range map[string]func(*visitedWard){
		"four more charts": opens(4),
		"300 more charts":  opens(300),
		"a restart":        func(w *visitedWard) { w.chens = w.fitWiFi(&w.chen) },
	} {
		for _, server := range []string{"stays", "is lost first", "is lost last"} {
			withVisitor(t, name+"; the server "+server, func(w *visitedWard) {
				if server == "is lost first" {
					w.beginOutage()
				}
				w.visit()
				then(w)
				w.workAll(20 * time.Second)
				w.bea.wantDue(drugs.DueYes)
				if w.giveOutOfReach(); server == "is lost last" {
					w.stop()
				}
				w.wantDoubt(true)
			})
		}
	}
}

func TestAVisitOutlivesTheServerThatHeardOfIt(t *testing.T) {
	withVisitor(t, "only one phone was told, and all restart", func(w *visitedWard) {
		w.bea.Close()
		w.hub.Close()
		w.visit()
		w.giveOutOfReach()
		w.stop()
		w.restartHub(w.hub)
		w.reopen(&w.amal)
		w.reopen(&w.bea)
		w.wantDoubt(true)
		w.bea.wantDue(drugs.DueUnknown, "chen")
	})
	withVisitor(t, "its replacement dies at once", func(w *visitedWard) {
		w.visit()
		w.giveOutOfReach()
		w.replace()
		time.Sleep(10 * time.Second)
		w.stop()
		w.wantDoubt(true)
	})
}

func TestAVisitInAnOutageOutlivesARestartOfTheHub(t *testing.T) {
	withVisitor(t, "the app was closed", func(w *visitedWard) {
		w.beginOutage()
		w.bea.Close()
		w.visit()
		w.giveOutOfReach()
		w.restartHub(w.hub)
		w.reopen(&w.bea)
		w.work(time.Minute)
		w.wantDoubt(true)
		w.bea.wantDue(drugs.DueUnknown, "chen")
	})
}

func TestAVisitorWhoOnlyLookedLeavesNoLastingDoubt(t *testing.T) {
	withVisitor(t, "put away before the outage", func(w *visitedWard) {
		w.visit()
		w.chen.use(2*time.Second, inPocket)
		w.chens.setReach(false)
		w.stop()
		w.wantDoubt(false)
	})
	withVisitor(t, "shut in the outage", func(w *visitedWard) {
		w.visit()
		w.beginOutage()
		w.chen.Close()
		w.wantDoubt(false)
	})
	withVisitor(t, "put away in the outage", func(w *visitedWard) {
		w.visit()
		w.beginOutage()
		w.chen.use(time.Second, inPocket)
		w.chens.setReach(false)
		w.wantDoubt(true) // she may be on her way to the bed
		time.Sleep(15 * time.Minute)
		w.wantDoubt(false)
	})
	for _, when := range []string{"with the server", "in the outage"} {
		withVisitor(t, "vanished in use, "+when, func(w *visitedWard) {
			if w.visit(); when == "in the outage" {
				w.beginOutage()
			}
			w.chens.setReach(false)
			w.stop()
			w.chen.Close()
			w.amal.Close() // which makes the wait quicker
			w.hub.Close()
			time.Sleep(270 * time.Minute)
			w.restartHub(w.hub)
			w.reopen(&w.amal)
			w.work(time.Minute)
			w.wantDoubt(true)
			w.bea.write("P-1", "drug_dose", morphineDose)
			w.work(time.Minute)
			w.bea.wantDue(drugs.DueYes)
		})
	}
}

func TestAHubPassesOnAVisitAtOnce(t *testing.T) {
	withVisitor(t, "and its end", func(w *visitedWard) {
		known := func() (n int) {
			w.bea.view(func(v *live.View) { n = len(v.Visitors()) })
			return n
		}
		w.beginOutage()
		if w.visit(); known() != 1 {
			w.t.Error("the ward has not heard of the visit")
		}
		w.workAll(time.Minute)
		if w.chen.Close(); known() != 0 {
			w.t.Error("the ward has not heard of its end")
		}
	})
}
