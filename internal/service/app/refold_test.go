package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func (a offline) hasAlert(kind string) bool {
	return slices.ContainsFunc(ask[[]Notice](a, "inbox", "null"), func(n Notice) bool { return n.Alert != nil && n.Alert.Kind == kind })
}

func TestAPatientComesBackToTheBoardWhenTheirNewWardLosesItsLastPhone(t *testing.T) {
	for _, closed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 64)
			s.enrol("other", "B")
			a := s.enrol("nurse", "A")
			a.write("P-1", "register", `"body":{"ward":"A"}`)
			a.write("P-1", "move", `"body":{"ward":"B"}`)
			a.chartOf("P-1")
			a.use(3*saveEvery, onScreen)
			if closed {
				a.Close()
			}
			s.do(func(srv *server.Server) { must(0, srv.ChangeWard("other", "C")) })
			if closed {
				a = s.open(Config{Store: a.records, Cache: a.cache})
			}
			a.use(listHolds, onScreen)
			if len(a.boardKeys()) != 1 {
				t.Errorf("closed meanwhile: %v; the board is %q", closed, a.boardKeys())
			}
		})
	}
}

func TestVitalSignsThatRaiseAnAlertReachTheInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		note := s.write(patient("P-1"), "note", `{}`)
		away, a := s.enrol("away", "A"), s.enrol("nurse", "A")
		away.Close()
		away = openOffline(t, away.records, away.cache)
		away.write("P-1", "vitals", `"body":{"pulse":150}`)
		away.Close()
		s.write(patient("P-1"), "split", fmt.Sprintf(`{"into":"P-2","records":["%s"]}`, note), patient("P-2"))
		a.use(listHolds, onScreen)
		s.open(Config{Store: away.records, Cache: away.cache})
		a.use(listHolds, onScreen)
		if !a.hasAlert(record.AlertUnsorted) {
			t.Error("vital signs that were written without knowing of a split raise nothing")
		}
	})
}

func TestAPulseAfterADeathReachesAnInboxThatHasThePatientAlready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("nurse", "A")
		s.write(patient("P-1"), "register", `{"ward":"A","blood_group":"O-"}`)
		s.write(unit(donation), "blood_receive", `{"group":"A+","product":"red_cells"}`)
		s.write(patient("P-1"), "transfusion", `{}`, unit(donation))
		s.write(patient("P-1"), "discharge", `{"outcome":"died"}`)
		a.use(listHolds, onScreen)
		s.write(patient("P-1"), "vitals", `{"pulse":80}`)
		a.use(listHolds, onScreen)
		if !a.hasAlert(record.AlertMismatch) || !a.hasAlert(record.AlertDeath) {
			t.Errorf("the inbox is %s", asJSON(ask[[]Notice](a, "inbox", "null")))
		}
	})
}

func TestAnUnreadableBoardIsFoldedAgainOnAPhoneOfNoWard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		a := s.enrol("nurse", "")
		a.use(3*saveEvery, onScreen)
		a.Close()
		a.cache.Put(boardKey, []byte("rubbish"))
		if a = a.idle(0); len(a.boardKeys()) != 1 {
			t.Errorf("the board is %q", a.boardKeys())
		}
	})
}

// oneUnitOnTwoWristbands writes that, and then merges them.
func oneUnitOnTwoWristbands(write func(keys, kind, body string) event.ID) (merge event.ID) {
	write(redCells, "blood_receive", `{"group":"O-"}`)
	write("P-1 "+redCells, "transfusion", `{}`)
	write("P-2 "+redCells, "transfusion", `{}`)
	return write("P-1 P-2", "merge", `{"into":"P-2"}`)
}

func TestAUnitsAlertFollowsTheMergeOfItsPatientsAndItsUndoing(t *testing.T) {
	a := newOffline(t)
	merge := oneUnitOnTwoWristbands(a.writeDrawn)
	if a.hasAlert(record.AlertUnit) {
		t.Error("a merged patient is taken for two")
	}
	if a.writeDrawn("P-1 P-2", "correction", fmt.Sprintf(`{"target":"%s"}`, merge)); !a.hasAlert(record.AlertUnit) {
		t.Error("the unit went to two patients, and nothing says so")
	}
}

func TestFoldingEndsThoughOnlyOneWristbandHasItsMerge(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	oneUnitOnTwoWristbands(func(keys, kind, body string) event.ID { return others.Write(1, keys, kind, "%s", body) })
	for entity, have := range map[event.Entity]int{unit(redCells): 3, patient("P-1"): 1, patient("P-2"): 2} {
		entries := must(others.Read(entity))[:have]
		a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: entity, Recent: 1}, Entries: entries}}})
	}
	for turn := 0; ask[Status](a, "work", `{}`).Busy; turn++ {
		if turn == 100 {
			t.Fatal("the app is busy for ever, and so fetches nothing")
		}
	}
}

func TestAMergeInAnotherWardEndsAUnitsAlert(t *testing.T) {
	for _, away := range []string{"never", "throughout", "for a day afterwards"} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 1024)
			s.enrol("other", "B")
			a := s.enrol("nurse", "A")
			if away == "throughout" {
				a.Close()
			}
			s.write(unit(redCells), "blood_receive", `{"group":"O-"}`)
			for _, key := range []string{"P-1", "P-2"} {
				s.write(patient(key), "register", `{"ward":"B"}`)
				s.write(patient(key), "transfusion", `{}`, unit(redCells))
			}
			if away != "throughout" {
				if a.use(listHolds, onScreen); !a.hasAlert(record.AlertUnit) {
					t.Fatal("the unit went to two wristbands, and nothing says so")
				}
			}
			s.write(patient("P-1"), "merge", `{"into":"P-3"}`, patient("P-3"))
			s.write(patient("P-2"), "merge", `{"into":"P-3"}`, patient("P-3"))
			if away != "never" {
				s.write(patient("P-3"), "discharge", `{"outcome":"died"}`)
			}
			if away == "throughout" {
				s.writeAll(2*smallItem, func(int) event.Write { // so that the list comes before these are read
					return event.Write{Entities: []event.Entity{patient("B-1")}, Kind: "vitals", Body: []byte(`{}`)}
				})
				a = s.open(Config{Store: a.records, Cache: a.cache})
			}
			if a.use(2*listHolds, onScreen); a.hasAlert(record.AlertUnit) {
				t.Errorf("away %s: the inbox keeps the alert", away)
			}
			if away == "for a day afterwards" {
				a.mu.Lock()
				a.saving.abandon()
				for range a.files().Tidy(now()+(48*time.Hour).Milliseconds(), a.need()) {
					continue
				}
				a.mu.Unlock()
			}
			var chart UnitChart
			for range 3 * listHolds / time.Second {
				if chart = ask[UnitChart](a, "unit", fmt.Sprintf(`{"key":%q}`, redCells)); chart.Complete && len(chart.Alerts) > 0 {
					t.Fatalf("away %s: the unit's chart has the alert, and says %q", away, english.Of(chart.Lacks))
				}
				a.use(time.Second, onScreen)
			}
			if !chart.Complete || a.hasAlert(record.AlertUnit) {
				t.Errorf("away %s: in the end it says %q, with %v", away, english.Of(chart.Lacks), chart.Alerts)
			}
		})
	}
}

func TestAUnitsAlertSaysIfThePhoneLacksTheChartsThatMayHaveEndedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		s.enrol("other", "B")
		a := s.enrol("nurse", "A")
		s.write(unit(redCells), "blood_receive", `{"group":"O-"}`)
		for _, key := range []string{"P-1", "P-2"} {
			s.write(patient(key), "register", `{"ward":"B"}`)
			s.write(patient(key), "transfusion", `{}`, unit(redCells))
		}
		expect := func(when string, unchecked bool) {
			for _, n := range ask[[]Notice](a, "inbox", "null") {
				if strings.Contains(english.Of(n.Text), "has not checked") != unchecked {
					t.Errorf("%s, the inbox says %q", when, english.Of(n.Text))
				}
			}
		}
		a.use(2*listHolds, onScreen)
		expect("before the merge", false)
		s.write(patient("P-1"), "merge", `{"into":"P-2"}`, patient("P-2"))
		s.write(patient("P-2"), "discharge", `{"outcome":"died"}`)
		a.use(2*listHolds, onScreen)
		s.stop()
		a.mu.Lock()
		a.saving.abandon()
		for range a.files().Tidy(now()+(48*time.Hour).Milliseconds(), a.need()) {
			continue
		}
		a.mu.Unlock()
		a.use(listHolds, onScreen)
		ask[UnitChart](a, "unit", fmt.Sprintf(`{"key":%q}`, redCells))
		a.use(listHolds, onScreen)
		expect("two days later, with no server", true)
	})
}

func TestTheStampOfAPostedDoseHasNoLineFoldedAtOnce(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.mu.Lock()
		defer w.bea.mu.Unlock()
		files := w.bea.files()
		dose := event.Event{ID: event.ID{Phone: 99, Boot: 1, Counter: 1}}
		dose.Entities, dose.Kind, dose.Body = []event.Entity{patient("P-1")}, "drug_dose", []byte(`{"drug":"cefazolin"}`)
		files.FilePost(dose, now(), func(*event.Entry, int) bool { return true })
		clear(w.bea.board.stale)
		stamped := event.Entry{Event: dose, Position: event.Position{Term: w.bea.pace.term + 1, Seq: 1}, Counts: []uint32{1}}
		files.FileNews([]event.Entry{stamped}, now(), func(event.Entity) bool { return true })
		if _, later := w.bea.board.later[patient("P-1")]; len(w.bea.board.stale) > 0 || !later {
			t.Errorf("%v is to be folded at once, and the line later: %t", w.bea.board.stale, later)
		}
	})
}
