package app

import (
	"context"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/post"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// fitWiFi is fitRadio, for a phone that reaches hubs by the same radio.
func (s *testSite) fitWiFi(a *offline) *radio {
	a.Close()
	r := &radio{site: s}
	a.App = must(Open(Config{Store: a.records, Cache: a.cache, Dial: r.dial, DialHub: r.dialHub, Origin: "https://site.test"}))
	s.t.Cleanup(a.Close)
	a.use(10*time.Second, onScreen)
	return r
}

func (r *radio) dialHub(ctx context.Context, url string) (transport.Link, error) {
	return r.through(ctx, r.site.hubs.dial, url)
}

// withAndWithoutServer runs a test twice, with a radio in amal's phone.
func withAndWithoutServer(t *testing.T, test func(*testing.T, *darkWard, *radio)) {
	for _, name := range []string{"served", "no server"} {
		t.Run(name, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *darkWard) {
				radio := w.fitWiFi(&w.amal)
				if w.work(30 * time.Second); name != "served" {
					w.loseServer()
					w.work(30 * time.Second)
				}
				test(t, w, radio)
			})
		})
	}
}

func TestADoseFormKnowsAtOnceThatAPhoneHasLeftReach(t *testing.T) {
	withAndWithoutServer(t, func(t *testing.T, w *darkWard, amals *radio) {
		began := time.Now()
		if got := w.bea.warningsOf(morphineDose); got != "" || time.Since(began) > time.Second/2 {
			t.Errorf("with all in reach, the dose draws %q after %v", got, time.Since(began))
		}
		amals.setReach(false)
		w.amal.write("P-1", "drug_dose", morphineDose)
		for began = time.Now(); time.Since(began) < time.Minute; w.work(time.Second) {
			if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "Ask before you give it") {
				t.Fatalf("after %v, a second dose draws %q", time.Since(began), got)
			}
		}
	})
}

func TestADoseFormKnowsOfADoseThatWasRecordedAMomentAgo(t *testing.T) {
	withAndWithoutServer(t, func(t *testing.T, w *darkWard, _ *radio) {
		w.bea.wantDue(drugs.DueYes)
		w.work(time.Second)
		w.amal.write("P-1", "drug_dose", morphineDose)
		if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "amal") || strings.Contains(got, "No word") {
			t.Errorf("a second dose draws %q", got)
		}
	})
}

func TestADoseFormDoesNotWaitForAPhoneThatWasPutAway(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		radio := w.fitRadio(&w.amal)
		w.work(10 * time.Second)
		w.amal.use(time.Second, inPocket)
		radio.setReach(false)
		if got := w.bea.warningsOf(morphineDose); got != "" {
			t.Errorf("the dose draws %q", got)
		}
	})
}

// A phone in use names the dose when it is called. One that was put away named it in its row, so the chart knows too.
func TestAHubThatWithholdsADoseCannotHaveItGivenAgain(t *testing.T) {
	for _, then := range []string{onScreen, inPocket} {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
			w.amal.write("P-2", "drug_order", morphineOrder)
			w.hubWithholds("morphine")
			w.work(time.Minute)
			w.loseServer()
			w.amal.write("P-1", "drug_dose", morphineDose)
			w.amal.write("P-1", "drug_dose", cefazolinDose) // which is passed on
			for _, opensLate := range []bool{false, true} {
				if w.amal.use(time.Second, then); opensLate {
					w.reopen(&w.bea)
					w.bea.use(time.Minute, onScreen)
				}
				if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "may lack some earlier records") {
					t.Errorf("a second dose draws %q", got)
				}
				if then == inPocket {
					w.bea.wantDue(drugs.DueUnknown)
				}
				if got := w.bea.warningsOn("P-2", morphineDose); len(got) > 0 {
					t.Errorf("on another chart, a dose draws %q", english.Each(got))
				}
			}
		})
	}
}

func TestADoseThatTheAPISavedAsTheServerDiedIsNotPlainlyDue(t *testing.T) {
	loseServerAfterAnOutsideDose(t, 0)
	loseServerAfterAnOutsideDose(t, 8*time.Second)
	loseServerAfterAnOutsideDose(t, time.Minute)
}

func loseServerAfterAnOutsideDose(t *testing.T, replacementLasts time.Duration) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.hubs.stingy.Store(true)
		w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
		w.amal.write("P-2", "drug_order", morphineOrder)
		radio := w.fitWiFi(&w.bea)
		w.work(time.Minute)
		radio.setReach(false)
		w.write(patient("P-1"), "drug_dose", `{"drug":"morphine","dose":"5 mg","route":"IV"}`)
		if w.work(time.Second); replacementLasts != 0 {
			w.replace()
			w.work(replacementLasts)
		}
		w.stop()
		radio.setReach(true)
		w.work(time.Minute)
		w.bea.wantDue(drugs.DueUnknown)
		w.bea.wantOnBoard(0, 1)
		if w.amal.wantDue(drugs.DueYes).Orders[0].LastDose == 0 {
			t.Error("the phone that has the dose does not show it")
		}
		// An app that has been behind for a minute may lack a record on any chart.
		if got := w.bea.chartOf("P-2").Orders[0].DueState; (got == drugs.DueYes) != (replacementLasts < time.Minute) {
			t.Errorf("with a replacement that lasted %v, another chart's dose is %q", replacementLasts, got)
		}
	})
}

func TestADoseUnderNoOrderIsAskedAboutWhileAPhoneHasJustBeenLost(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.fitRadio(&w.amal).setReach(false)
		w.amal.write("P-1", "drug_dose", cefazolinDose)
		for _, doubted := range []bool{true, false} {
			w.bea.use(time.Minute, onScreen)
			if got := w.bea.warningsOf(cefazolinDose); strings.Contains(got, "Ask before you give it") != doubted {
				t.Errorf("a second dose draws %q", got)
			}
			if doubted {
				w.amal.Close()
				time.Sleep(4 * time.Hour)
			}
		}
	})
}

// The order's next dose is due nearly four hours after the outage. Amal's phone is not heard again.
func TestAPhoneThatLeftInAnOutageMayHoldADoseThatWasFarTooEarly(t *testing.T) {
	for _, left := range []string{"put away, with no hub", "put away, as a hub heard", "in use"} {
		inWard(t, func(t *testing.T, w *darkWard) {
			t.Log("it left", left)
			radio := w.fitWiFi(&w.amal)
			w.startHub("store", "office")
			w.bea.write("P-1", "drug_dose", morphineDose)
			w.work(3 * time.Minute)
			if left == "put away, with no hub" {
				for _, hub := range w.hubs.byPort {
					hub.Close()
				}
			}
			w.loseServer()
			if left != "in use" {
				w.amal.use(time.Second, inPocket)
			}
			radio.setReach(false)
			time.Sleep(time.Minute)
			w.start()
			time.Sleep(130 * time.Minute)
			if w.bea.use(time.Minute, onScreen); left == "put away, as a hub heard" {
				w.wantEverywhere(drugs.DueYes)
			} else {
				w.wantEverywhere(drugs.DueUnknown, "amal")
			}
		})
	}
}

func (w *darkWard) hubWithholds(drug string) {
	w.hub.Do(func(p *phone.Phone, _ clock.Now) {
		p.Mesh().View().Topics = func(e *event.Event) []post.Topic {
			if strings.Contains(string(e.Body), drug) {
				return nil
			}
			return topics.Of(e)
		}
	})
}

func TestADoseFormFindsAWithheldDoseHoweverMuchItsAuthorHasWrittenSince(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.hubWithholds("morphine")
		w.loseServer()
		w.bea.Close()
		w.amal.write("P-1", "drug_dose", morphineDose)
		for range post.MaxListed {
			w.amal.write("P-2", "drug_dose", cefazolinDose)
		}
		w.amal.use(time.Minute, onScreen)
		w.reopen(&w.bea)
		w.work(time.Minute)
		if got := w.bea.warningsOf(morphineDose); !strings.Contains(got, "may lack some earlier records") {
			t.Errorf("a second dose draws %q", got)
		}
	})
}

func TestACallCrossesHubs(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.startHub("store", "office")
		w.startHub("trolley", "A")
		w.work(time.Minute)
		w.loseServer()
		for range 10 {
			w.work(17 * time.Second)
			began := time.Now()
			if got := w.bea.warningsOf(morphineDose); got != "" || time.Since(began) > time.Second/2 {
				t.Fatalf("the dose draws %q after %v", got, time.Since(began))
			}
			w.hub.Close()
		}
	})
}

func TestAListedDoseThatCameFromTheServerIsNotWaitedFor(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.hubWithholds("morphine")
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.work(6 * time.Second)
		w.loseServer()
		w.work(time.Minute)
		w.bea.wantDue(drugs.DueYes)
	})
}
