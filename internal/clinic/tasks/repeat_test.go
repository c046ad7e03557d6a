package tasks_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
)

func TestAComaScoreAloneIsRepeatedWhenAsked(t *testing.T) {
	w := newWard(t)
	w.write("vitals", `{"pulse":70}`)
	taken := w.Now
	w.write("vitals", `{"gcs":15,"repeat_min":15}`)
	sum, err := clinic.Site{Read: w.Read}.Summary("P")
	if err != nil {
		t.Fatal(err)
	}
	wait := time.UnixMilli(sum.Tasks()[0].Due).Sub(taken)
	if wait != 15*time.Minute {
		t.Errorf("the next signs are due in %v, and not in 15 minutes", wait)
	}
}
