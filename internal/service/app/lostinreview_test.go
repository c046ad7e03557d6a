package app

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/english"
)

// loseWhatIsHeld has amal's phone revoked and then write. The server dies before any other phone has a copy, and hers is written off.
func (w *darkWard) loseWhatIsHeld(write func()) {
	w.cfg.Dealer = unlock.NewDealer([32]byte{1})
	w.replace()
	w.work(time.Minute)
	w.bea.write("P-9", "register", `"body":{"name":"Other","ward":"A"}`)
	w.work(time.Minute)
	w.do(func(srv *server.Server) { must(0, srv.Revoke("amal")) })
	w.work(10 * time.Second)
	w.delay(func(m wire.Message) bool { _, copies := m.(*wire.Runs); return copies })
	write()
	w.work(20 * time.Second)
	w.amal.Close()
	w.stop()
	w.delays, w.delayed = nil, nil
	w.replace()
	w.bea.use(2*time.Minute, onScreen)
	w.do(func(srv *server.Server) {
		if n := srv.HeldForReview().Count(); n != 0 {
			w.t.Fatalf("%d held records have outlived their server", n)
		}
		must(0, srv.WriteOffPhone("amal", true))
	})
	w.bea.use(time.Minute, onScreen)
}

func (a offline) wantLostInReview(key string, want bool) {
	a.t.Helper()
	chart := a.chartOf(key)
	if said := english.Of(chart.Lacks); strings.Contains(said, "awaited review") != want || strings.Contains(said, "await review") || want && chart.Complete {
		a.t.Errorf("%s says %q", key, said)
	}
}

func TestAChartKeepsACautionOnceWhatAwaitedReviewIsLost(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseWhatIsHeld(func() { w.amal.write("P-1", "drug_dose", morphineDose) })
		for range 2 {
			w.bea.wantLostInReview("P-1", true)
			w.bea.wantLostInReview("P-9", false)
			w.bea.wantDue(drugs.DueUnknown)
			if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "awaited review") {
				t.Errorf("a dose draws %q", got)
			}
			w.replace()
			w.bea.use(2*time.Minute, onScreen)
		}
		w.bea.write("P-1", "drug_dose", morphineDose)
		w.bea.use(time.Minute, onScreen)
		if state := w.dueOnServer("P-1"); state == drugs.DueUnknown {
			t.Error("a later dose has not ended the doubt of when the next is due")
		}
	})
}

func TestLostRecordsOfTooManyChartsToNameCautionOnlyTheChartsOfTheirTime(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseWhatIsHeld(func() {
			for i := range 70 {
				w.amal.write(fmt.Sprint("T-", i), "note", `"body":{"text":"x"}`)
			}
		})
		w.bea.write("P-10", "register", `"body":{"name":"Later","ward":"A"}`)
		w.bea.use(time.Minute, onScreen)
		w.bea.wantLostInReview("P-9", true)
		w.bea.wantLostInReview("P-10", false)
		if got := w.bea.warningsOf(morphineDose); strings.Contains(got, "review") {
			t.Errorf("a dose draws %q", got)
		}
	})
}
