package app

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

const (
	morphineOrder = `"body":{"drug":"morphine","dose":"5 mg","route":"IV","every_h":4}`
	morphineDose  = `"body":{"drug":"morphine","dose":"5 mg","route":"IV","given":true}`
	cefazolinDose = `"body":{"drug":"cefazolin","dose":"1 g","route":"IV","given":true}`
)

// A darkWard is two nurses of ward A, whose patient P-1 is due morphine. Its hub belongs to another ward.
type darkWard struct {
	*testSite
	hub       *phonehost.Host
	amal, bea offline
}

// inWard runs a test on a ward whose server is still there.
func inWard(t *testing.T, test func(*testing.T, *darkWard)) {
	synctest.Test(t, func(t *testing.T) {
		w := &darkWard{testSite: newTestSite(t, 1024)}
		w.hub = w.startHub("desk", "office")
		w.amal, w.bea = w.enrol("amal", "A"), w.enrol("bea", "A")
		w.amal.write("P-1", "register", `"body":{"name":"Omar","ward":"A"}`)
		w.amal.write("P-1", "drug_order", morphineOrder)
		w.work(time.Minute)
		test(t, w)
	})
}

func (w *darkWard) work(d time.Duration) { useAll(d, w.amal, w.bea) }

func (w *darkWard) loseServer() {
	w.stop()
	w.work(5 * time.Second)
}

func (w *darkWard) reopen(a *offline) {
	a.Close()
	*a = w.open(Config{Store: a.records, Cache: a.cache})
}

func (a offline) warningsOf(dose string) string {
	return strings.Join(english.Each(a.warningsOn("P-1", dose)), " | ")
}

func (a offline) warningsOn(key, dose string) []phrase.Phrase {
	draft := fmt.Sprintf(`{"write":{"type":"patient","key":%q,"kind":"drug_dose",%s},"now":%d}`, key, dose, a.siteNow())
	return a.warnings(draft)
}

// wantDue checks how the morphine stands on a phone, and whom it names as unheard.
func (a offline) wantDue(state string, unheard ...string) Chart {
	a.t.Helper()
	chart := a.chartOf("P-1")
	var names []string
	for _, u := range chart.Unheard {
		names = append(names, u.Name)
	}
	if got := chart.Orders[0].DueState; got != state || !slices.Equal(names, unheard) {
		a.t.Fatalf("due is %q with %v unheard, want %q with %v: %s", got, names, state, unheard, english.Of(chart.Lacks))
	}
	return chart
}

func TestADoseFormAsksTheHubBeforeItWarns(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.bea.wantDue(drugs.DueYes)
		if got := w.bea.warningsOf(morphineDose); got != "" {
			t.Errorf("with everyone heard, the dose that is due draws: %s", got)
		}
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.amal.write("P-1", "allergy", `"body":{"substance":"cefazolin"}`)
		synctest.Wait()
		if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "amal") {
			t.Errorf("a second dose draws: %s", got)
		}
		if got := w.bea.warningsOf(cefazolinDose); !strings.Contains(got, "llerg") {
			t.Errorf("cefazolin draws: %s", got)
		}
		w.hub.Close()
		if got := w.bea.warningsOf(cefazolinDose); !strings.Contains(got, english.Of(colleaguesUnheard)) {
			t.Errorf("with no hub, a dose draws: %s", got)
		}
	})
}

func TestADoseIsNotPlainlyDueWhileAPhoneOfTheWardIsUnheard(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		radio := w.fitWiFi(&w.amal)
		w.loseServer()
		w.work(10 * time.Minute)
		radio.setReach(false)
		left := now()
		w.bea.use(30*time.Second, onScreen)
		if since := w.bea.wantDue(drugs.DueUnknown, "amal").Unheard[0].Since; since > left || since < left-12_000 {
			t.Errorf("amal is said to be unheard from %d ms after she left", since-left)
		}
		if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "No word from amal since") {
			t.Errorf("a dose draws: %s", got)
		}
		w.reopen(&w.amal)
		w.work(3 * time.Second)
		w.bea.wantDue(drugs.DueYes)
	})
}

func TestADoseThatWasSavedAsTheServerDiedIsShown(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		id := w.amal.write("P-1", "drug_dose", morphineDose)
		w.amal.use(time.Second, onScreen)
		if state := w.amal.chartOf("P-1").States[id]; state != event.Safe {
			t.Fatalf("the dose is %s", state)
		}
		w.loseServer()
		if w.bea.wantDue(drugs.DueYes).Orders[0].LastDose == 0 {
			t.Error("the dose is not shown")
		}
	})
}

func TestAnAppThatWasClosedDoesNotVouchForWhatOnlyTheServerHad(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.hubs.stingy.Store(true)
		w.startHub("store", "office")
		w.bea.Close()
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.amal.use(time.Minute, onScreen)
		w.stop()
		w.reopen(&w.bea)
		w.reopen(&w.amal)
		w.work(20 * time.Second)
		w.bea.wantDue(drugs.DueUnknown, "amal")
		w.hubs.stingy.Store(false)
		w.work(time.Minute)
		w.bea.wantDoseShown()
	})
}

func TestAnAppThatWasClosedSaysThatItLacksAnotherWardsSavedDose(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.hubs.stingy.Store(true)
		chen := w.enrol("chen", "theatre")
		w.work(time.Minute)
		w.bea.Close()
		chen.write("P-1", "drug_dose", morphineDose)
		useAll(time.Minute, w.amal, chen)
		w.stop()
		w.reopen(&w.bea)
		useAll(20*time.Second, w.amal, w.bea, chen)
		chart := w.bea.wantDue(drugs.DueUnknown)
		for _, said := range []string{english.Of(chart.Lacks), english.Of(ask[Status](w.bea, "status", "null").Lacks), w.bea.warningsOf(morphineDose)} {
			if !strings.Contains(said, "lacks records that were saved between") {
				t.Errorf("the app says only: %s", said)
			}
		}
		if check := ask[WristbandCheck](w.bea, "checkWristband", `"P-77"`); len(check.Doubts) == 0 {
			t.Error("it calls an unknown wristband free")
		}
	})
}

func TestAnAppThatOpensLateCatchesUpWithoutTheAuthor(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.Close()
		w.stop()
		w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"office"}`)
		w.amal.write("P-2", "allergy", `"body":{"substance":"cefazolin"}`)
		w.amal.write("P-2", "move", `"body":{"ward":"A"}`)
		w.amal.write("P-3", "register", `"body":{"name":"Idris","ward":"office"}`)
		ask[event.ID](w.amal, "write", `{"type":"blood_unit","key":"B-1","kind":"blood_receive","body":{"group":"O+"}}`)
		w.amal.use(time.Minute, onScreen)
		w.amal.Close()
		w.reopen(&w.bea)
		w.bea.use(3*time.Second, onScreen)
		rows := ask[[]Row](w.bea, "board", "null")
		if i := slices.IndexFunc(rows, func(r Row) bool { return r.Key == "P-2" }); len(rows) != 2 || i < 0 || len(rows[i].Allergies) != 1 {
			t.Errorf("the board lacks the patient who was moved in, or their allergy: %+v", rows)
		}
		if found := ask[Found](w.bea, "find", `"idris"`); len(found.Matches) != 1 {
			t.Errorf("Find gives %+v", found)
		}
		if units := ask[[]Bag](w.bea, "units", "null"); len(units) != 1 {
			t.Errorf("the blood list has %+v", units)
		}
	})
}

func TestAColleaguesRecordStaysUntilItIsStamped(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
		id := w.amal.write("P-1", "drug_dose", morphineDose)
		w.work(20 * time.Second)
		w.amal.Close()
		w.hub.Close()
		w.reopen(&w.bea)
		if state := w.bea.chartOf("P-1").States[id]; state != posted {
			t.Fatalf("after a restart, the dose's state is %q", state)
		}
		w.replace()
		for step := range 400 {
			if step == 200 {
				w.reopen(&w.amal)
			}
			w.bea.use(250*time.Millisecond, onScreen)
			if chart := w.bea.chartOf("P-1"); chart.Records != 3 || len(w.bea.boardKeys()) != 2 {
				t.Fatalf("at step %d the chart has %d records, and the board %v", step, chart.Records, w.bea.boardKeys())
			}
		}
		if state := w.bea.chartOf("P-1").States[id]; state != "" || len(w.bea.files().Posted()) > 0 {
			t.Errorf("the stamped dose's state is %q, and %v still wait", state, w.bea.files().Posted())
		}
	})
}

func TestAPostThatTheServerLeavesOutDoesNotStayOnTheChart(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.startHub("store", "office")
		w.loseServer()
		w.amal.write("P-1", "vitals", `"body":{"pulse":90}`)
		id := w.amal.write("P-1", "vitals", `"body":{"pulse":150}`)
		w.bea.chartOf("P-1")
		w.work(20 * time.Second)
		if state := w.bea.chartOf("P-1").States[id]; state != posted {
			t.Fatalf("the reading's state is %q", state)
		}
		w.bea.Close()
		w.start()
		w.amal.use(time.Minute, onScreen)
		w.writeAll(3000, func(n int) event.Write {
			body := fmt.Appendf(nil, `{"pulse":80,"note":%q}`, event.Digest(fmt.Append(nil, n)).String())
			return event.Write{Entities: []event.Entity{patient("P-1")}, Kind: "vitals", Body: body}
		})
		w.amal.use(time.Minute, onScreen)
		w.bea = w.open(Config{Store: w.bea.records, Cache: w.bea.cache, Budget: 100_000}) // too little for the old pages
		w.bea.use(time.Minute, onScreen)
		if left := w.bea.files().Unstamped(patient("P-1"), 0); len(left) > 0 {
			t.Errorf("%v still have no stamp", left)
		}
	})
}

func TestOnlyWhatWasTrulyConcurrentIsDisputed(t *testing.T) {
	for _, looked := range []bool{true, false} {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.loseServer()
			w.bea.chartOf("P-1")
			w.amal.write("P-1", "triage", `"body":{"category":"red"}`)
			w.work(5 * time.Second) // it reaches her phone either way
			if looked {
				w.bea.chartOf("P-1")
			}
			w.bea.write("P-1", "triage", `"body":{"category":"green"}`)
			w.work(5 * time.Second)
			before := w.amal.chartOf("P-1").Triage
			w.replace()
			w.work(time.Minute)
			if after := must(w.truth().Summary("P-1")).Triage; before != after || after.Disputed == looked {
				t.Errorf("looked: %v; the triage was %+v, and is %+v once stamped", looked, before, after)
			}
		})
	}
}

func TestAPatientWhoLeftEarlyInAnOutageIsForgotten(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.hub.Do(func(p *phone.Phone, now clock.Now) {
			now.Wall -= (30 * time.Hour).Milliseconds()
			for _, line := range []string{
				`{"type":"patient","key":"P-2","kind":"register","body":{"name":"Noor","ward":"office"}}`,
				`{"type":"patient","key":"P-3","kind":"register","body":{"name":"Idris","ward":"office"}}`,
				`{"type":"patient","key":"P-2","kind":"discharge","body":{"outcome":"home"}}`,
			} {
				must(p.Write(now, must(event.ParseWrite([]byte(line)))))
			}
		})
		w.work(time.Minute)
		if left, inCare := ask[Found](w.bea, "find", `"noor"`), ask[Found](w.bea, "find", `"idris"`); len(left.Matches) != 0 || len(inCare.Matches) != 1 {
			t.Errorf("Find gives %v for the patient who left, and %v for the one in care", left.Matches, inCare.Matches)
		}
		if kept := w.bea.files().History(patient("P-2")); len(kept) > 0 {
			t.Errorf("the phone keeps %d of their records", len(kept))
		}
	})
}

func TestAnAppThatHasJustWokenVouchesForNobody(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		var slept atomic.Int64
		w.bea.Close()
		w.bea = w.open(Config{Store: w.bea.records, Cache: w.bea.cache, Clock: func() clock.Now {
			now := w.clock()
			now.Wall += slept.Load() // its monotonic clock stands still meanwhile
			return now
		}})
		w.work(time.Minute)
		w.loseServer()
		w.bea.wantDue(drugs.DueYes)
		synctest.Wait()
		slept.Store(time.Hour.Milliseconds())
		if w.bea.inTouch() {
			w.t.Error("it takes word from an hour ago for new")
		}
	})
}

func TestAWardThatAPatientHasPassedThroughMustBeHeardToo(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		chen := w.enrol("chen", "theatre")
		radio := w.fitWiFi(&chen)
		w.work(time.Minute)
		radio.setReach(false)
		w.loseServer()
		w.bea.wantDue(drugs.DueYes)
		w.amal.write("P-1", "move", `"body":{"ward":"theatre"}`)
		w.amal.write("P-1", "move", `"body":{"ward":"A"}`)
		w.work(5 * time.Second)
		w.bea.wantDue(drugs.DueUnknown, "chen")
	})
}

func TestADoseStaysInDoubtWhileTheServerHasNotHeardItsWard(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.hub.Close()
		w.loseServer()
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.amal.Close()
		w.bea.wantDue(drugs.DueUnknown)
		w.start()
		for range 600 {
			w.bea.use(time.Second, onScreen)
			if w.bea.chartOf("P-1").Orders[0].DueState != drugs.DueUnknown {
				t.Fatal("the dose is plainly due")
			}
		}
		if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "No word from amal") {
			t.Errorf("a second dose draws: %s", got)
		}
	})
}

// restartWithoutAmal has one of the ward's phones leave in an outage with no hub.
func (w *darkWard) restartWithoutAmal() {
	w.amal.Close()
	w.hub.Close()
	w.stop()
	w.bea.use(time.Minute, onScreen)
	w.start()
	w.bea.use(10*time.Minute, onScreen)
	w.bea.wantDue(drugs.DueUnknown, "amal")
	w.bea.wantOnBoard(0, 1)
}

// wantOnBoard checks how many of the one patient's doses are plain, and how many are in doubt.
func (a offline) wantOnBoard(plain, doubted int) {
	a.t.Helper()
	a.mu.Lock()
	defer a.mu.Unlock()
	if row := a.rows()[0]; len(row.Due) != plain || len(row.DueUnknown) != doubted {
		a.t.Errorf("the board has %v due and %v in doubt", row.Due, row.DueUnknown)
	}
}

func TestTheDoubtAfterAnOutageEndsWhenThePhoneIsHeard(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.restartWithoutAmal()
		w.reopen(&w.amal)
		w.work(time.Minute)
		w.bea.wantDue(drugs.DueYes)
		w.bea.wantOnBoard(1, 0)
	})
}

func TestAPhoneThatStaysOffCastsNoDoubtOnLaterDoses(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.restartWithoutAmal()
		w.bea.write("P-1", "drug_dose", morphineDose)
		w.bea.write("P-1", "drug_order", `"body":{"drug":"cefazolin","dose":"1 g","route":"IV","every_h":8}`)
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueYes)
		w.bea.wantOnBoard(2, 0)
		if got := w.bea.warningsOf(cefazolinDose); strings.Contains(got, english.Of(mayHaveGiven)) {
			t.Errorf("a dose that was ordered since draws: %s", got)
		}
	})
}

func TestARestoredPhoneIsShownTheDoseThatItsBackupLacks(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.amal.Close()
		records, cache := w.amal.records.Clone(), w.amal.cache.Clone()
		w.reopen(&w.amal)
		dose := w.amal.write("P-1", "drug_dose", morphineDose)
		w.work(20 * time.Second)
		w.amal.records, w.amal.cache = records, cache
		for _, when := range []string{"once restored", "after another restart"} {
			w.reopen(&w.amal)
			w.work(time.Minute)
			chart := w.amal.chartOf("P-1")
			if chart.Orders[0].LastDose == 0 || chart.States[dose] != posted || w.amal.warningsOf(morphineDose) == "" {
				t.Fatalf("%s, the dose is %q, and a second one draws %q", when, chart.States[dose], w.amal.warningsOf(morphineDose))
			}
		}
	})
}
