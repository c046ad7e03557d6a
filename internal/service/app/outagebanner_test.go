package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

func TestAPatientWhoMovesInDuringAnOutageLeavesTheBoardCalm(t *testing.T) {
	for _, registered := range []string{"with a server", "in the outage"} {
		t.Run(registered, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *darkWard) {
				chen := w.enrol("chen", "B")
				if registered == "in the outage" {
					useAll(time.Minute, w.amal, w.bea, chen)
					w.stop()
					useAll(10*time.Second, w.amal, w.bea, chen)
				}
				chen.write("B-1", "register", `"body":{"ward":"B","name":"Idris"}`)
				chen.write("B-1", "note", `"body":{"text":"comfortable"}`)
				chen.write("B-1", "vitals", `"body":{"pulse":70}`)
				useAll(time.Minute, w.amal, w.bea, chen)
				if registered == "with a server" {
					w.stop()
				}
				chen.write("B-1", "move", `"body":{"ward":"A"}`)
				useAll(time.Minute, w.amal, w.bea, chen)
				if got := w.bea.banner(); strings.Contains(got, "behind") || len(w.bea.boardKeys()) != 2 {
					t.Errorf("the board has %v, and says %q", w.bea.boardKeys(), got)
				}
			})
		})
	}
}

func TestBeingBehindOnAChartHidesNoOtherCautionOfAnOutage(t *testing.T) {
	withLateSyncs(t, func(t *testing.T, w *darkWard, chen offline) {
		w.hubs.stingy.Store(true)
		w.stop()
		chen.write("B-1", "move", `"body":{"ward":"A"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		if got := w.bea.banner(); !strings.Contains(got, "behind on one chart") || strings.Contains(got, "has what the phones in touch") {
			t.Errorf("with a hub, the board says %q", got)
		}
		w.hub.Close()
		useAll(time.Minute, w.amal, w.bea, chen)
		if got := w.bea.banner(); !strings.Contains(got, "behind on one chart") || !strings.Contains(got, "anything written on other phones") {
			t.Errorf("with none, the board says %q", got)
		}
	})
}

// A phone with no app says what it had seen only by positions, and Bea's app has the move only as a post.
func TestAMoveFromAServersLastSecondsDisputesNoDischargeThatFollowedIt(t *testing.T) {
	for _, ward := range []string{"A", "C"} {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.bea.Close()
			w.amal.write("P-1", "move", `"body":{"ward":"`+ward+`","bed":"2"}`)
			useAll(2*time.Second, w.amal)
			w.hub.SyncNow()
			useAll(2*time.Second, w.amal)
			w.stop()
			w.reopen(&w.bea)
			w.work(10 * time.Second)
			must(w.hub.Write(event.Write{Entities: []event.Entity{patient("P-1")}, Kind: "discharge", Body: []byte(`{"outcome":"home"}`)}))
			w.work(time.Minute)
			if got := w.bea.boardKeys(); len(got) > 0 {
				t.Errorf("after a move to ward %s, the board has %v", ward, got)
			}
			ask[Chart](w.bea, "chart", `{"key":"P-1"}`)
			w.work(5 * time.Second)
			if chart := ask[Chart](w.bea, "chart", `{"key":"P-1"}`); chart.Discharged != "home" {
				t.Errorf("after a move to ward %s, the chart has them in care", ward)
			}
		})
	}
}
