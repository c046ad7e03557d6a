package app

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/english"
)

func (a offline) warningsOfDraft(kind, body, more string) string {
	draft := fmt.Sprintf(`{"write":{"type":"patient","key":"P-1","kind":%q,"body":%s},%s"now":%d}`, kind, body, more, a.siteNow())
	return strings.Join(english.Each(a.warnings(draft)), " | ")
}

func (a offline) warningsOfTransfusion() string {
	return a.warningsOfDraft("transfusion", `{}`, fmt.Sprintf(`"label":{"number":%q},`, usedUnit))
}

func (w *darkWard) stockAUnit() {
	w.write(patient("P-1"), "register", `{"blood_group":"O+","age":"30"}`)
	w.write(unit(usedUnit), "blood_receive", `{"group":"O+","product":"red_cells","expires":"2100-01-01"}`)
	w.work(time.Minute)
	if got := w.bea.warningsOfTransfusion(); got != "" {
		w.t.Fatalf("a sound unit draws %q", got)
	}
}

func TestAnAppGetsOrDoubtsWhatAServerSavedInItsLastSeconds(t *testing.T) {
	const lacks = "lacks records that were saved"
	for _, what := range []string{"a recall", "an allergy", "a patient"} {
		for _, author := range []string{"the API", "a phone that is then closed"} {
			withAndWithoutHelp(t, what+" from "+author, func(t *testing.T, helped bool) {
				inWard(t, func(t *testing.T, w *darkWard) {
					chen := w.enrol("chen", "B")
					w.stockAUnit()
					useAll(time.Minute, w.amal, w.bea, chen)
					w.hubs.stingy.Store(!helped)
					w.bea.Close()
					entity, kind, body := unit(usedUnit), "blood_discard", `{"reason":"recalled"}`
					switch what {
					case "an allergy":
						entity, kind, body = patient("P-1"), "allergy", `{"substance":"penicillin"}`
					case "a patient":
						entity, kind, body = patient("P-2"), "register", `{"name":"Zainab","ward":"A"}`
					}
					if author == "the API" {
						w.write(entity, kind, body)
					} else {
						ask[any](chen, "write", fmt.Sprintf(`{"type":%q,"key":%q,"kind":%q,"body":%s}`, entity.Type, entity.Key, kind, body))
					}
					useAll(time.Second, w.amal, chen)
					chen.Close()
					w.stop()
					w.reopen(&w.bea)
					w.work(time.Minute)

					var got, shown, doubted string
					switch what {
					case "a recall":
						got, shown, doubted = w.bea.warningsOfTransfusion(), "discarded", "may lack records of this unit"
					case "an allergy":
						got = w.bea.warningsOfDraft("drug_order", `{"drug":"amoxicillin","dose":"500 mg","route":"oral","shape":"once"}`, "")
						shown, doubted = "penicillin", lacks
					case "a patient":
						check := ask[WristbandCheck](w.bea, "checkWristband", `"P-2"`)
						got, shown, doubted = check.Wearer+strings.Join(english.Each(check.Doubts), " "), "P-2", "could not check"
					}
					if helped && (!strings.Contains(got, shown) || strings.Contains(got, doubted)) || !helped && !strings.Contains(got, doubted) {
						t.Errorf("the form says %q", got)
					}
					if banner := w.bea.banner(); strings.Contains(banner, lacks) == helped {
						t.Errorf("the board says %q", banner)
					}
				})
			})
		}
	}
}

func (a offline) banner() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return english.Of(a.boardLacks(a.host.Status()))
}

func TestAPhoneThatReachesNobodyAsksBeforeBloodIsGiven(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		radio := w.fitWiFi(&w.bea)
		w.stockAUnit()
		radio.setReach(false)
		w.work(time.Minute)
		if got := w.bea.warningsOfTransfusion(); !strings.Contains(got, "has not been able to check") {
			t.Errorf("the form says %q", got)
		}
	})
}

func TestAPhoneWhoseHubIsNotEnoughAsksBeforeBloodIsGiven(t *testing.T) {
	t.Run("colleagues are unheard", func(t *testing.T) {
		inWard(t, func(t *testing.T, w *darkWard) {
			amals := w.fitWiFi(&w.amal)
			w.stockAUnit()
			w.loseServer()
			w.work(time.Minute)
			if got := w.bea.warningsOfTransfusion(); got != "" {
				t.Errorf("in an ordinary outage the form says %q", got)
			}
			amals.setReach(false)
			w.work(time.Minute)
			if got := w.bea.warningsOfTransfusion(); !strings.Contains(got, "amal") {
				t.Errorf("the form says %q", got)
			}
		})
	})
	t.Run("only the hub has the server", func(t *testing.T) {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.bea.Close()
			beas := &radio{site: w.testSite}
			w.bea.App = must(Open(Config{Store: w.bea.records, Cache: w.bea.cache, Dial: beas.dial, DialHub: w.hubs.dial, Origin: "https://site.test"}))
			t.Cleanup(w.bea.Close)
			w.stockAUnit()
			beas.setReach(false)
			w.work(time.Minute)
			w.write(unit(usedUnit), "blood_discard", `{"reason":"recalled"}`)
			w.work(time.Second)
			if got := w.bea.warningsOfTransfusion(); got == "" {
				t.Error("a recalled bag passes with no question")
			}
			began := time.Now()
			got := w.bea.warningsOfDraft("drug_order", `{"drug":"amoxicillin","dose":"500 mg","route":"oral","shape":"once"}`, "")
			if got != english.Of(notYetHeard) || time.Since(began) >= patience {
				t.Errorf("after %v an order draws %q", time.Since(began), got)
			}
		})
	})
}

func TestAMoveThatNamesOnlyABedReachesOtherWards(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		chen := w.enrol("chen", "B")
		w.write(patient("B-1"), "register", `{"ward":"B","bed":"1"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		w.stop()
		useAll(10*time.Second, w.amal, w.bea, chen)
		chen.write("B-1", "move", `"body":{"bed":"2"}`)
		useAll(10*time.Second, w.amal, w.bea, chen)
		if got := w.bea.warningsOfMove("2"); !strings.Contains(got, "already in bed 2") {
			t.Errorf("the move draws %q", got)
		}
	})
}

func TestADoseIsNotPassedUnderADailyMaximumOnASummaryAlone(t *testing.T) {
	t.Run("the site's", func(t *testing.T) { passesNoDoseOnASummary(t, true) })
	t.Run("a later order's", func(t *testing.T) { passesNoDoseOnASummary(t, false) })
}

func passesNoDoseOnASummary(t *testing.T, bySite bool) {
	withLateSyncs(t, func(t *testing.T, w *darkWard, chen offline) {
		if bySite {
			w.do(func(srv *server.Server) { must(0, srv.Set(roster.SettingDrugs, "morphine | 10 mg | 40 mg/day\n")) })
		}
		for _, hours := range []int64{20, 15, 10, 5} {
			at := w.bea.siteNow() - hours*time.Hour.Milliseconds()
			w.write(patient("B-3"), "drug_dose", fmt.Sprintf(`{"drug":"morphine","dose":"10 mg","route":"IV","at":%d}`, at))
		}
		useAll(time.Minute, w.amal, w.bea, chen)
		ask[Places](w.bea, "places", `"B"`) // which fetches the summary
		useAll(10*time.Second, w.amal, w.bea, chen)
		w.stop()
		chen.write("B-3", "move", `"body":{"ward":"A"}`)
		if !bySite {
			chen.write("B-3", "drug_order", `"body":{"drug":"morphine","dose":"10 mg","route":"IV","shape":"as_needed","max_daily":"40 mg"}`)
		}
		useAll(time.Minute, w.amal, w.bea, chen)
		got := strings.Join(english.Each(w.bea.warningsOn("B-3", `"body":{"drug":"morphine","dose":"10 mg","route":"IV"}`)), " | ")
		if !strings.Contains(got, "only a summary") {
			t.Errorf("the form says %q", got)
		}
	})
}

// The hub still has the order's post from the first outage, and bea's summary has omitted the order with its stop.
func TestAnOrderThatWasStoppedBetweenTwoOutagesIsNotDueAgain(t *testing.T) {
	withLateSyncs(t, func(t *testing.T, w *darkWard, chen offline) {
		work := func(d time.Duration) { useAll(d, w.amal, w.bea, chen) }
		w.stop()
		work(10 * time.Second)
		chen.write("B-3", "drug_order", `"body":{"drug":"gentamicin","dose":"200 mg","route":"IV","every_h":24}`)
		work(10 * time.Second)
		w.start()
		work(time.Minute)
		w.write(patient("B-3"), "drug_order", fmt.Sprintf(`{"stop":%q}`, chen.chartOf("B-3").Orders[0].ID))
		work(30 * time.Second)
		ask[Places](w.bea, "places", `"B"`) // which fetches the summary
		work(30 * time.Second)
		w.stop()
		work(10 * time.Second)
		chen.write("B-3", "move", `"body":{"ward":"A"}`)
		work(time.Minute)
		for _, order := range w.bea.chartOf("B-3").Orders {
			if order.DueState == drugs.DueYes {
				t.Errorf("the order is %+v", order)
			}
		}
	})
}

func TestAWorklistFetchesTheSummaryThatACorrectionHasPutInDoubt(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.write(patient("B-1"), "register", `{"ward":"B","name":"Idris"}`)
		for round := range 4 {
			note := w.write(patient("B-1"), "note", `{"text":"wrong patient"}`)
			w.work(5 * time.Second)
			w.write(patient("B-1"), "correction", fmt.Sprintf(`{"target":%q,"reason":"wrong patient"}`, note))
			for range 4 {
				w.work(3 * time.Second)
				ask[Overview](w.bea, "overview", "10")
			}
			w.work(2 * time.Second)
			if o := ask[Overview](w.bea, "overview", "10"); o.Uncounted > 0 {
				t.Errorf("after correction %d, %d charts are unread", round, o.Uncounted)
			}
		}
	})
}

func TestALateAppAsksBeforeBloodIsGivenIfItsHubHasDroppedRecordsOfBlood(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.stockAUnit()
		w.bea.Close()
		w.stop()
		w.amal.use(10*time.Second, onScreen)
		w.amal.writeUnit(usedUnit, "blood_discard", `{"reason":"recalled"}`)
		w.amal.use(2*time.Second, onScreen)
		for n := range topics.Blood.Limit() + 1 {
			w.amal.writeUnit(fmt.Sprint("OTHER-", n), "blood_discard", `{}`)
		}
		w.amal.use(time.Minute, onScreen)
		w.amal.Close()
		w.reopen(&w.bea)
		w.bea.use(time.Minute, onScreen)
		if got := w.bea.warningsOfTransfusion(); got == "" {
			t.Error("a recalled bag passes with no question")
		}
	})
}
