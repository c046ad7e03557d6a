package app

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// wantHistory checks the order in which the server's whole history lists some writes.
func (w *darkWard) wantHistory(written []event.ID) {
	w.t.Helper()
	var listed []event.ID
	w.do(func(srv *server.Server) {
		must(0, srv.Snapshot().History(func(e *event.Entry) error {
			if slices.Contains(written, e.ID) {
				listed = append(listed, e.ID)
			}
			return nil
		}))
	})
	if !slices.Equal(listed, written) {
		w.t.Errorf("the history lists\n%v, and not\n%v", listed, written)
	}
}

func TestRecordsThatStaffWroteInTurnWithNoServerAreListedInTurn(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		var written []event.ID
		for turn, kind := range []string{"note", "vitals", "note", "lab", "task", "note", "triage", "triage"} {
			a := []*offline{&w.amal, &w.bea}[turn%2]
			if turn == 4 {
				w.reopen(a)
			}
			a.chartOf("P-1")
			w.work(10 * time.Second)
			a.chartOf("P-1")
			written = append(written, a.write("P-1", kind, `"body":{"text":"seen","hr":80,"category":"green"}`))
		}
		w.start()
		w.work(10 * time.Minute)
		w.wantHistory(written)
		for _, a := range []offline{w.amal, w.bea} {
			var shown []event.ID
			for _, r := range a.chartOf("P-1").Timeline {
				if slices.Contains(written, r.ID) {
					shown = append(shown, r.ID)
				}
			}
			if !slices.Equal(shown, written) {
				t.Errorf("an app shows\n%v, and not\n%v", shown, written)
			}
		}
	})
}
