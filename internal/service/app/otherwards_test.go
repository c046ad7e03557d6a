package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

const usedUnit = "WBB-001-RC"

// withLateSyncs runs a test once ward B has saved some care that bea's app lacks. Her lists and her own ward's news have kept coming.
func withLateSyncs(t *testing.T, test func(t *testing.T, w *darkWard, chen offline)) {
	inWard(t, func(t *testing.T, w *darkWard) {
		chen := w.enrol("chen", "B")
		w.do(func(srv *server.Server) { must(0, srv.Set(roster.SettingBeds, "A: 1-2\nB: 1-2\n")) })
		w.write(patient("B-1"), "register", `{"ward":"B","name":"Idris"}`)
		w.write(patient("B-3"), "register", `{"ward":"B","name":"Yusuf","blood_group":"O+"}`)
		w.write(unit(usedUnit), "blood_receive", `{"group":"O+","product":"red_cells","expires":"2100-01-01"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		(&starvedPhone{darkWard: w, radio: radio{site: w.testSite}, most: wire.Everything}).open()
		useAll(30*time.Second, w.amal, w.bea, chen)
		w.write(patient("B-3"), "move", `{"ward":"B","bed":"1"}`)
		w.write(patient("B-1"), "allergy", `{"substance":"penicillin"}`)
		w.write(patient("B-1"), "register", `{"name":"Idris Haddad"}`)
		w.write(patient("B-2"), "register", `{"ward":"B","name":"Zainab"}`)
		w.write(patient("B-3"), "transfusion", `{"volume_ml":300}`, unit(usedUnit))
		useAll(time.Minute, w.amal, w.bea, chen)
		w.bea.wantBehindOn("B-1")
		test(t, w, chen)
	})
}

func (a offline) wantBehindOn(key string) {
	a.t.Helper()
	if _, behind := a.stampsOn(key); !behind {
		a.t.Fatalf("the app has all of %s", key)
	}
}

// withLateSyncsAndNoServer also checks that the server's death does not by itself have the app fetch other wards' records.
func withLateSyncsAndNoServer(t *testing.T, test func(t *testing.T, w *darkWard, chen offline)) {
	withLateSyncs(t, func(t *testing.T, w *darkWard, chen offline) {
		w.stop()
		useAll(30*time.Second, w.amal, w.bea, chen)
		w.bea.wantBehindOn("B-1")
		test(t, w, chen)
	})
}

func (a offline) warningsOfMove(bed string) string {
	draft := `{"write":{"type":"patient","key":"P-1","kind":"move","body":{"ward":"B","bed":%q}},"now":%d}`
	return strings.Join(english.Each(a.warnings(fmt.Sprintf(draft, bed, a.siteNow()))), " | ")
}

func TestAnAppWhoseSyncsAreLateFetchesWhatAScreenNeedsOfAnotherWard(t *testing.T) {
	screens := map[string]func(*testing.T, *darkWard, offline){
		"a taken bed": func(t *testing.T, w *darkWard, _ offline) {
			if got := w.bea.warningsOfMove("1"); !strings.Contains(got, "already in bed 1") || strings.Contains(got, "|") {
				t.Errorf("the move draws %q", got)
			}
		},
		"a free bed": func(t *testing.T, w *darkWard, _ offline) {
			if got := w.bea.warningsOfMove("2"); got != "" {
				t.Errorf("the move draws %q", got)
			}
		},
		"the free beds": func(t *testing.T, w *darkWard, _ offline) {
			if got := ask[Places](w.bea, "places", `"B"`).FreeBeds; !slices.Equal(got, []string{"2"}) {
				t.Errorf("it offers %q", got)
			}
		},
		"a name": func(t *testing.T, w *darkWard, _ offline) {
			if found := ask[Found](w.bea, "find", `"Zainab"`); !strings.Contains(english.Of(found.Lacks), "behind") {
				t.Errorf("it finds %d patients, and says %q", len(found.Matches), english.Of(found.Lacks))
			}
			w.work(2 * time.Second)
			if found := ask[Found](w.bea, "find", `"Zainab"`); len(found.Matches) != 1 || strings.Contains(english.Of(found.Lacks), "behind") {
				t.Errorf("later it finds %d patients, and says %q", len(found.Matches), english.Of(found.Lacks))
			}
		},
		"a name that was put right": func(t *testing.T, w *darkWard, _ offline) {
			ask[Found](w.bea, "find", `"Zainab"`)
			w.work(2 * time.Second)
			if found := ask[Found](w.bea, "find", `"Haddad"`); len(found.Matches) == 0 && !strings.Contains(english.Of(found.Lacks), "behind") {
				t.Errorf("it finds nobody, and says %q", english.Of(found.Lacks))
			}
		},
		"a new wristband": func(t *testing.T, w *darkWard, _ offline) {
			if got := ask[WristbandCheck](w.bea, "checkWristband", `"NEW-1"`); len(got.Doubts) > 0 {
				t.Errorf("it draws %q", english.Each(got.Doubts))
			}
		},
		"a used unit": func(t *testing.T, w *darkWard, _ offline) {
			draft := `{"write":{"type":"patient","key":"P-1","kind":"transfusion","body":{}},"label":{"number":%q},"now":%d}`
			got := strings.Join(english.Each(w.bea.warnings(fmt.Sprintf(draft, usedUnit, w.bea.siteNow()))), " | ")
			if !strings.Contains(got, "B-3") {
				t.Errorf("it draws %q", got)
			}
		},
		"an open chart": func(t *testing.T, w *darkWard, _ offline) {
			w.bea.chartOf("B-1")
			w.work(2 * time.Second)
			if chart := w.bea.chartOf("B-1"); len(chart.Allergies) != 1 {
				t.Errorf("it has %d allergies, and says %q", len(chart.Allergies), english.Of(chart.Lacks))
			}
		},
		"a patient who is moved in": func(t *testing.T, w *darkWard, chen offline) {
			chen.write("B-1", "move", `"body":{"ward":"A"}`)
			useAll(15*time.Second, w.amal, w.bea, chen)
			w.bea.mu.Lock()
			defer w.bea.mu.Unlock()
			if who := w.bea.board.Lines[patient("B-1")].Patient; who == nil || len(who.Allergies) != 1 {
				t.Errorf("the board has %+v", who)
			}
		},
	}
	for name, screen := range screens {
		t.Run(name+", from the server", func(t *testing.T) { withLateSyncs(t, screen) })
		t.Run(name+", from a hub", func(t *testing.T) { withLateSyncsAndNoServer(t, screen) })
	}
}

func TestAnAppFetchesAnotherWardsCareHoweverLateItsSyncsWere(t *testing.T) {
	withLateSyncs(t, func(t *testing.T, w *darkWard, chen offline) {
		w.writeAll(mostSought+100, func(int) event.Write {
			return event.Write{Entities: []event.Entity{{Type: "store", Key: "linen"}}, Kind: "count", Body: []byte("{}")}
		})
		useAll(2*time.Minute, w.amal, w.bea, chen)
		w.stop()
		useAll(30*time.Second, w.amal, w.bea, chen)
		w.bea.wantBehindOn("B-1")
		for range 10 {
			w.bea.chartOf("B-1")
			w.work(3 * time.Second)
		}
		if chart := w.bea.chartOf("B-1"); len(chart.Allergies) != 1 {
			t.Errorf("it has %d allergies, and says %q", len(chart.Allergies), english.Of(chart.Lacks))
		}
	})
}

func TestNoBedIsTakenToBeFreeWhileItsWardsChartsAreBehind(t *testing.T) {
	withLateSyncsAndNoServer(t, func(t *testing.T, w *darkWard, _ offline) {
		w.hubs.stingy.Store(true)
		if got := w.bea.warningsOfMove("1"); !strings.Contains(got, "could not check which beds") {
			t.Errorf("the move draws %q", got)
		}
		began := time.Now()
		if got := ask[Places](w.bea, "places", `"B"`).FreeBeds; len(got) > 0 || time.Since(began) > time.Second {
			t.Errorf("after %v it offers %q", time.Since(began), got)
		}
		if got := ask[Places](w.bea, "places", `"A"`).FreeBeds; len(got) != 2 {
			t.Errorf("of its own ward it offers %q", got)
		}
	})
}
