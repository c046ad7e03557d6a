package app

import (
	"testing"
	"time"
)

func TestWithNoServerOnlyBloodThatWasNeverReceivedIsAHazard(t *testing.T) {
	for label, hazards := range map[string]int{"WBB-014-RC": 0, "WBB-078-RC": 1} {
		withCrew(t, func(t *testing.T, c *crew) {
			if hazards == 0 { // the phone never hears of this bag
				c.whileShut(func() {
					c.write(unit(label), "blood_receive", `{"group":"O-","product":"red_cells"}`)
					c.write(unit(label), "blood_discard", `{}`)
				})
			}
			c.outOfReach(func(a offline) {
				a.write("P-1", "transfusion", `"also":[{"type":"blood_unit","key":"`+label+`"}],"body":{}`)
				if got := ask[[]Row](a, "board", "null")[0].Hazards; len(got) != hazards {
					t.Errorf("%s gives the hazards %v", label, got)
				}
			})
		})
	}
}

func TestAnAppThatMissedSavedRecordsDoesNotSayThatBloodWasNeverReceived(t *testing.T) {
	for _, story := range []string{"never received", "a colleague gives it", "she gives it before she is in reach"} {
		t.Run(story, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *darkWard) {
				const given = `"also":[{"type":"blood_unit","key":"WBB-1-RC"}],"body":{}`
				want := 1
				if story != "never received" {
					want = 0
					w.bea.Close()
					store := w.enrol("chen", "store")
					ask[any](store, "write", `{"type":"blood_unit","key":"WBB-1-RC","kind":"blood_receive","body":{"group":"O-","product":"red_cells"}}`)
					useAll(2*time.Minute, w.amal, store)
					store.Close()
				}
				w.stop()
				if story == "she gives it before she is in reach" {
					w.hub.Close()
					w.reopen(&w.bea)
					w.bea.write("P-1", "transfusion", given)
					w.work(time.Minute)
					w.bea.chartOf("P-1")
					w.restartHub(w.hub)
				} else {
					w.reopen(&w.bea)
					w.amal.write("P-1", "transfusion", given)
				}
				w.work(2 * time.Minute)
				chart, hazards := w.bea.chartOf("P-1"), ask[[]Row](w.bea, "board", "null")[0].Hazards
				if len(chart.Alerts) != want || len(hazards) != want {
					t.Errorf("%d alerts, and %d hazards on the board, want %d", len(chart.Alerts), len(hazards), want)
				}
			})
		})
	}
}

func TestAnAppThatMissedSavedRecordsRaisesUnreceivedBloodOnceItsHubHasGivenThem(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.Close()
		store := w.enrol("chen", "store")
		ask[any](store, "write", `{"type":"blood_unit","key":"WBB-1-RC","kind":"blood_receive","body":{"group":"O-","product":"red_cells"}}`)
		useAll(2*time.Minute, w.amal, store)
		store.Close()
		w.stop()
		w.reopen(&w.bea)
		w.amal.write("P-1", "transfusion", `"also":[{"type":"blood_unit","key":"WBB-2-RC"}],"body":{}`)
		w.work(2 * time.Minute)
		if hazards := ask[[]Row](w.bea, "board", "null")[0].Hazards; len(hazards) != 1 || hazards[0] != "unreceived" {
			t.Errorf("the board has the hazards %q", hazards)
		}
	})
}
