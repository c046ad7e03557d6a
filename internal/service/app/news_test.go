package app

import (
	"encoding/json"
	"testing"
	"time"
)

func TestOnlyADrawingThatReachedTheScreenCountsAsSeen(t *testing.T) {
	for _, reached := range []bool{false, true} {
		withCrew(t, func(t *testing.T, c *crew) {
			c.amal.chartOf("P-1")
			c.others[0].write("P-1", "triage", `"body":{"category":"red"}`)
			c.work(10 * time.Second)
			ask[Chart](c.amal, "chart", `{"key":"P-1","lines":0}`)
			drawing := ask[map[string]json.RawMessage](c.amal, "chart", `{"key":"P-1","lines":30,"tentative":true}`)["drawing"]
			if reached {
				ask[any](c.amal, "shown", string(drawing))
			}
			c.amal.write("P-1", "triage", `"body":{"category":"green"}`)
			c.work(10 * time.Second)
			if triage := must(c.truth().Summary("P-1")).Triage; (triage.Category == "green") != reached {
				t.Errorf("when it is %t that the red was on the screen, the triage is %+v", reached, triage)
			}
		})
	}
}

func TestAFormHearsOfVitalSignsOnlyIfTheyFlagThePatient(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		c.amal.write("P-1", "register", `"body":{"age":"40"}`)
		c.amal.chartOf("P-1")
		for want, signs := range []string{`{"pulse":70,"systolic":120}`, `{"pulse":150,"systolic":70,"gcs":7}`} {
			c.write(patient("P-1"), "vitals", signs)
			c.work(10 * time.Second)
			if news := ask[Status](c.amal, "work", underAForm).News; len(news) != want {
				t.Errorf("of %s, the form hears %v", signs, news)
			}
		}
	})
}
