package app

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/harness/knownbug"
)

func TestNoOrderPassesWhenAnotherHubsPhonesAreCutOffAsTheServerIsLost(t *testing.T) {
	var said string
	synctest.Test(t, func(t *testing.T) {
		w := &darkWard{testSite: newTestSite(t, 1024)}
		w.hub = w.startHub("desk", "office")
		farHub := w.startHub("tent", "office")
		w.amal, w.bea = w.enrolAtHub("amal", "A", 0), w.enrolAtHub("bea", "A", 0)
		chen, dara := w.enrolAtHub("chen", "B", 1), w.enrolAtHub("dara", "B", 1)
		w.amal.write("P-1", "register", `"body":{"ward":"A"}`)
		useAll(time.Minute, w.amal, w.bea, chen, dara)
		farHub.Close()
		w.stop()
		chen.write("P-1", "allergy", `"body":{"substance":"penicillin"}`)
		useAll(time.Minute, w.amal, w.bea, chen, dara)
		said = w.bea.draws("P-1", "drug_order", `{"drug":"amoxicillin","dose":"500 mg","route":"oral"}`)
	})
	knownbug.Expect(t, "N4630", strings.Contains(said, "may hold more"), "an order for an allergic patient draws %q", said)
}
