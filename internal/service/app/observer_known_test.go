package app

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/harness/knownbug"
)

func TestAVisitorWhoHasTakenVitalSignsOrWrittenANoteMustBeHeard(t *testing.T) {
	for kind, body := range map[string]string{"vitals": `{"pulse":80}`, "note": `{"text":"In pain"}`} {
		t.Run(kind, func(t *testing.T) {
			var state, warning string
			inWard(t, func(_ *testing.T, ward *darkWard) {
				w := &visitedWard{darkWard: ward, chen: ward.enrol("chen", "theatre")}
				w.chens = w.fitWiFi(&w.chen)
				w.workAll(time.Minute)
				w.chen.write("P-1", kind, `"body":`+body)
				w.workAll(20 * time.Second)
				w.giveOutOfReach()
				w.work(40 * time.Second)
				state, warning = w.bea.chartOf("P-1").Orders[0].DueState, w.bea.warningsOf(morphineDose)
			})
			knownbug.Expect(t, "N4450", state != drugs.DueYes, "the given dose is plainly due, and its form draws %q", warning)
		})
	}
}
