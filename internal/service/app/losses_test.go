package app

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

func TestAWriteOffDoubtsOnlyTheOrdersWhoseDosesItMayHaveHad(t *testing.T) { loseADosesPage(t, true) }

func TestAGapThatNothingNamesDoubtsThemBeforeItIsWrittenOff(t *testing.T) { loseADosesPage(t, false) }

// doselessSnapshots has none of them keep the dose that is to be lost.
type doselessSnapshots struct{ clinic.Care }

func (doselessSnapshots) Carry(_ event.Entity, history []event.Entry, _ bool) []bool {
	return make([]bool, len(history))
}

func loseADosesPage(t *testing.T, writeOff bool) {
	synctest.Test(t, func(t *testing.T) {
		w := &week{testSite: newTestSite(t, weekPage)}
		w.cfg.Care = doselessSnapshots{cases.Care()}
		w.stop()
		w.start()
		for n := range 4 {
			w.apps = append(w.apps, w.enrol(fmt.Sprint("nurse-", n), "A"))
		}
		for _, key := range []string{"P-dosed", "P-spared"} {
			w.write(patient(key), "register", `{"ward":"A"}`)
			w.write(patient(key), "drug_order", `{"drug":"insulin","every_h":8}`)
		}
		w.shift(1)
		w.write(patient("P-dosed"), "drug_dose", `{"drug":"insulin"}`)
		w.shift(40)
		var exported []event.Entry
		w.do(func(srv *server.Server) {
			must(0, srv.Snapshot().History(func(e *event.Entry) error { exported = append(exported, *e); return nil }))
		})
		w.stop()
		lost := event.Span{From: weekPage + 1, To: 2 * weekPage}
		for _, a := range w.apps {
			a.host.Do(func(p *phone.Phone, _ clock.Now) {
				lost.Term = exported[0].Position.Term
				for _, it := range slices.Clone(p.RunStore().Items()) {
					if (event.Spans{lost}).Overlaps(it.Span) {
						p.RunStore().Remove(it)
					}
				}
			})
		}
		w.replace()
		w.useAll(time.Minute)
		a := w.enrol("newcomer", "A") // the others' charts still have the dose
		w.apps = append(w.apps, a)
		w.useAll(20 * time.Second)
		if writeOff {
			w.do(func(srv *server.Server) {
				if err := srv.WriteOffGap(event.Spans{lost}, true); err != nil {
					t.Fatal(err)
				}
			})
			w.useAll(20 * time.Second)

		}
		var view cases.View
		w.do(func(srv *server.Server) { view = cases.ViewOf(srv) })
		onServer, _ := view.Site(cases.NewKin(view.Kin).Of).Within(view.Charts, clinic.Need{})
		expect := func(where string, lineOf func(key string) clinic.Summary) {
			for key, due := range map[string]int{"P-dosed": 0, "P-spared": 1} {
				if line := lineOf(key); len(line.Due) != due || len(line.Alerts) != 1-due {
					t.Errorf("%s, %s has %v due, and the alerts %v", where, key, line.Due, line.Alerts)
				}
			}
		}
		expect("on the server", func(key string) clinic.Summary { return must(onServer.Summary(key)) })
		expect("on the board", func(key string) clinic.Summary { return *a.board.Lines[patient(key)].Patient })
		if line := w.apps[0].board.Lines[patient("P-dosed")].Patient; !writeOff && (len(line.Due) != 1 || len(line.Alerts) != 0) {
			t.Errorf("a phone that has the dose has %v due, and the alerts %v", line.Due, line.Alerts)
		}
		w.useAll(2 * saveEvery)
		a.Close()
		a = openOffline(t, a.records, a.cache)
		a.settle()
		expect("with no server", func(key string) clinic.Summary { return must(a.site().Summary(key)) })
		a.Close()
		w.apps[len(w.apps)-1] = w.open(Config{Store: a.records, Cache: a.cache})
		w.useAll(20 * time.Second)
		w.importLostDose(exported[lost.From-1 : lost.To])
	})
}

// importLostDose imports a lost page as new, and expects the order to be due on the last app, and after the server restarts.
func (w *week) importLostDose(page []event.Entry) {
	w.do(func(srv *server.Server) {
		for _, e := range page {
			e.After = event.FormerlyAt(e.Position)
			must(srv.Import(e.Event, e.Stamped))
		}
	})
	for _, when := range []string{"after the import", "after a restart"} {
		w.shift(2)
		var view cases.View
		w.do(func(srv *server.Server) { view = cases.ViewOf(srv) })
		onServer, _ := view.Site(cases.NewKin(view.Kin).Of).Within(view.Charts, clinic.Need{})
		for _, line := range []clinic.Summary{must(onServer.Summary("P-dosed")), *w.apps[len(w.apps)-1].board.Lines[patient("P-dosed")].Patient} {
			if len(line.Due) != 1 || len(line.Alerts) != 0 {
				w.t.Errorf("%s, it has %v due, and the alerts %v", when, line.Due, line.Alerts)
			}
		}
		w.stop()
		w.start()
		w.useAll(time.Minute)
	}
}
