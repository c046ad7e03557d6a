package app

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/harness/knownbug"
)

func TestAVisitEndsThoughItsAppRestartedOftenBetweenOutages(t *testing.T) {
	var state string
	inWard(t, func(_ *testing.T, ward *darkWard) {
		w := &visitedWard{darkWard: ward, chen: ward.enrol("chen", "theatre")}
		w.workAll(time.Minute)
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
		w.work(time.Minute)
		state = w.bea.chartOf("P-1").Orders[0].DueState
	})
	knownbug.Expect(t, "N1198", state == drugs.DueYes, "due is %q after the visitor's app was shut", state)
}
