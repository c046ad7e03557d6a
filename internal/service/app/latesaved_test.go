package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/knownbug"
)

// orderAfterALateAllergy has an allergy miss a rebuild, and come back at its old position while bea's app is closed. That
// server opens some terms first. It gives what her form says of an order in the next outage.
func (w *darkWard) orderAfterALateAllergy(terms int) string {
	var late []run.Run
	w.delay(func(m wire.Message) bool {
		copies, held := m.(*wire.Runs)
		if held && copies.Keep {
			late = append(late, copies.Runs...)
		}
		return held
	})
	w.write(patient("P-1"), "allergy", `{"substance":"penicillin"}`)
	w.work(400 * time.Millisecond)
	w.stop()
	w.delays, w.delayed = nil, nil
	for range terms {
		w.replace()
		w.amal.write("P-1", "note", `"body":{"text":"seen"}`)
		w.work(2 * time.Minute)
	}
	w.bea.Close()
	w.do(func(srv *server.Server) {
		for _, r := range late {
			must(srv.ReceiveRun(r))
		}
	})
	w.amal.use(time.Minute, onScreen)
	w.stop()
	w.reopen(&w.bea)
	w.work(time.Minute)
	return w.bea.warningsOfDraft("drug_order", `{"drug":"amoxicillin","dose":"500 mg","route":"oral","shape":"once"}`, "")
}

func TestAnAppGetsOrDoubtsWhatCameBackAtAnOldPosition(t *testing.T) {
	const lacks = "lacks records that were saved"
	withAndWithoutHelp(t, "an allergy", func(t *testing.T, helped bool) {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.hubs.stingy.Store(!helped)
			got := w.orderAfterALateAllergy(1)
			if strings.Contains(got, "penicillin") != helped || strings.Contains(got, lacks) == helped {
				t.Errorf("the form says %q", got)
			}
		})
	})
}

func TestAnAppGetsOrDoubtsWhatCameBackManyTermsLate(t *testing.T) {
	var got string
	inWard(t, func(_ *testing.T, w *darkWard) { got = w.orderAfterALateAllergy(5) })
	knownbug.Expect(t, "N4543", got != "", "the form says nothing")
}
