package app

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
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

func TestWritesThatARestoredPhoneLostAreListedBeforeItsLaterOnes(t *testing.T) {
	for range 4 { // boots are random, and holders bring them in order
		inWard(t, func(t *testing.T, w *darkWard) {
			w.loseServer()
			w.amal.Close()
			records, cache := w.amal.records.Clone(), w.amal.cache.Clone()
			var written []event.ID
			for _, key := range []string{"P-2", "P-3"} {
				w.amal.records, w.amal.cache = records.Clone(), cache.Clone()
				w.reopen(&w.amal)
				written = append(written, w.amal.write(key, "register", `"body":{"ward":"A"}`), w.amal.write(key, "note", `"body":{"text":"seen"}`))
				w.work(20 * time.Second)
			}
			w.start()
			w.work(10 * time.Minute)
			w.wantHistory(written)
		})
	}
}

func TestAnAppLearnsThatAnEdgeOnAnotherChartHasMovedARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		a := s.enrol("amal", "A")
		look := func() Chart {
			for range 3 {
				a.chartOf("P-1")
				a.use(20*time.Second, onScreen)
			}
			return a.chartOf("P-1")
		}
		first := event.Event{ID: event.ID{Phone: 77, Boot: 1, Counter: 1}, Time: now()}
		named := event.Event{ID: event.ID{Phone: 77, Boot: 1, Counter: 2}, Time: now()}
		look()
		s.stamp(event.Event{ID: event.ID{Phone: 78, Boot: 1, Counter: 1}, Time: now(), Fields: event.Write{Shown: []event.ID{named.ID}}.Fields()}, "P-2", "note", `{}`)
		s.stamp(event.Event{ID: event.ID{Phone: 78, Boot: 1, Counter: 2}, Time: now()}, "P-1", "note", `{}`)
		s.stamp(first, "P-1", "note", `{}`)
		s.stamp(named, "P-2", "note", `{}`)
		if timeline := look().Timeline; timeline[1].ID != first.ID {
			t.Errorf("the app lists %v first", timeline[1].ID)
		}
	})
}

func TestAnAppSaysThatAChartMayLackAWriteUntilThatArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		a := s.enrol("amal", "A")
		doubted := func() bool {
			for range 3 {
				a.chartOf("P-1")
				a.use(20*time.Second, onScreen)
			}
			return strings.Contains(english.Of(a.chartOf("P-1").Lacks), "may belong to this chart")
		}
		before := doubted()
		named := event.Event{ID: event.ID{Phone: 77, Boot: 1, Counter: 1}, Time: now()}
		s.stamp(event.Event{ID: event.ID{Phone: 78, Boot: 1, Counter: 1}, Time: now(), Fields: event.Write{Shown: []event.ID{named.ID}}.Fields()}, "P-1", "note", `{}`)
		meanwhile := doubted()
		s.stamp(named, "P-1", "note", `{}`)
		if after := doubted(); before || !meanwhile || after {
			t.Errorf("in doubt before: %v; meanwhile: %v; afterwards: %v", before, meanwhile, after)
		}
	})
}
