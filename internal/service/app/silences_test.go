package app

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/english"
)

const inPocket = `{"visible":false}`

// A radio is one phone's way to the server, which can be cut with no word to either side.
type radio struct {
	site  *testSite
	mu    sync.Mutex
	off   bool
	links []transport.Link
}

func (r *radio) dial(ctx context.Context, url string) (transport.Link, error) {
	return r.through(ctx, r.site.dial, url)
}

func (r *radio) through(ctx context.Context, dial transport.Dialer, url string) (link transport.Link, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.off {
		return nil, errors.New("out of reach")
	}
	if link, err = dial(ctx, url); err == nil {
		r.links = append(r.links, link)
	}
	return link, err
}

func (r *radio) setReach(inReach bool) {
	defer synctest.Wait() // or a write could still slip through a link that is closing
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.off = !inReach; r.off {
		for _, link := range r.links {
			link.Close()
		}
		r.links = nil
	}
}

// fitRadio reopens an app with a radio, and no way to a hub.
func (s *testSite) fitRadio(a *offline) *radio {
	a.Close()
	r := &radio{site: s}
	a.App = must(Open(Config{Store: a.records, Cache: a.cache, Dial: r.dial, Origin: "https://site.test"}))
	s.t.Cleanup(a.Close)
	a.use(10*time.Second, onScreen)
	return r
}

// dueOnServer says how a patient's first order stands for the server's own readers.
func (s *testSite) dueOnServer(key string) string {
	return s.ordersOnServer(key)[0].DueState
}

// wantEverywhere checks the morphine on bea's chart, board and form, and on the server.
func (w *darkWard) wantEverywhere(state string, unheard ...string) {
	w.t.Helper()
	doubted := state == drugs.DueUnknown
	if chart := w.bea.wantDue(state, unheard...); doubted && chart.Complete {
		w.t.Errorf("the chart says: %s", english.Of(chart.Lacks))
	}
	if doubted {
		w.bea.wantOnBoard(0, 1)
	} else {
		w.bea.wantOnBoard(1, 0)
	}
	if got := w.bea.warningsOf(morphineDose); strings.Contains(got, english.Of(mayHaveGiven)) != doubted || !strings.Contains(got, strings.Join(unheard, "")) {
		w.t.Errorf("a dose draws %q", got)
	}
	if got := w.ordersOnServer("P-1")[0]; got.DueState != state || !slices.Equal(got.Ask, unheard) {
		w.t.Errorf("on the server, due is %q with %v to ask, want %q with %v", got.DueState, got.Ask, state, unheard)
	}
}

func TestAPhoneThatVanishesInUsePutsItsWardsDosesInDoubt(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		radio := w.fitRadio(&w.amal)
		radio.setReach(false)
		w.work(30 * time.Second)
		w.wantEverywhere(drugs.DueUnknown, "amal")
		radio.setReach(true)
		w.work(30 * time.Second)
		w.wantEverywhere(drugs.DueYes)
	})
}

func TestADoseThatFallsDueLongAfterAPhoneVanishedIsInDoubtByThen(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		radio := w.fitRadio(&w.amal)
		w.amal.write("P-1", "drug_dose", fmt.Sprintf(`"body":{"drug":"morphine","dose":"5 mg","route":"IV","at":%d}`, now()-(90*time.Minute).Milliseconds()))
		w.work(10 * time.Second)
		radio.setReach(false)
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueYes)
		time.Sleep(40 * time.Minute)
		w.bea.use(time.Minute, onScreen)
		w.wantEverywhere(drugs.DueUnknown, "amal")
	})
}

func TestAPhoneThatIsPutAwayOrClosedCastsNoDoubt(t *testing.T) {
	for _, closed := range []bool{false, true} {
		inWard(t, func(_ *testing.T, w *darkWard) {
			radio := w.fitRadio(&w.amal)
			if closed {
				w.amal.Close()
			} else {
				w.amal.use(time.Second, inPocket)
			}
			radio.setReach(false)
			w.bea.use(2*time.Minute, onScreen)
			w.wantEverywhere(drugs.DueYes)
		})
	}
}

func TestAnotherWardsVanishedPhoneMattersOnlyIfItHadThePatient(t *testing.T) {
	for _, how := range []string{"never", "wrote on the chart", "the patient passed through"} {
		inWard(t, func(t *testing.T, w *darkWard) {
			t.Log(how)
			chen := w.enrol("chen", "theatre")
			radio, want, unheard := w.fitRadio(&chen), drugs.DueUnknown, []string{"chen"}
			switch how {
			case "never":
				want, unheard = drugs.DueYes, nil
			case "wrote on the chart":
				chen.write("P-1", "triage", `"body":{"category":"red"}`)
			default:
				w.amal.write("P-1", "move", `"body":{"ward":"theatre"}`)
				w.amal.write("P-1", "move", `"body":{"ward":"A"}`)
			}
			useAll(10*time.Second, w.amal, w.bea, chen)
			radio.setReach(false)
			w.work(time.Minute)
			w.wantEverywhere(want, unheard...)
		})
	}
}

func TestAfterAnOutageOfTheNetworkAloneEvenAPocketedPhoneMustBeHeard(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.do(func(s *server.Server) { must(0, s.WriteOffPhone("desk", true)) })
		w.hub.Close()
		chen := w.enrol("chen", "theatre")
		amals, beas, chens := w.fitRadio(&w.amal), w.fitRadio(&w.bea), w.fitRadio(&chen)
		w.amal.use(time.Minute, inPocket)
		for _, r := range []*radio{amals, beas, chens} {
			r.setReach(false)
		}
		time.Sleep(time.Minute)
		if got := w.dueOnServer("P-1"); got != drugs.DueUnknown {
			t.Errorf("on the server that is cut off, due is %q", got)
		}
		beas.setReach(true)
		chens.setReach(true)
		w.bea.use(time.Minute, onScreen)
		w.wantEverywhere(drugs.DueUnknown, "amal")
		amals.setReach(true)
		w.bea.use(time.Minute, onScreen)
		w.wantEverywhere(drugs.DueYes)
	})
}

// With no hub, nobody would have heard amal take her phone out.
func TestASecondOutageKeepsTheDoubtOfTheFirst(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.restartWithoutAmal()
		w.hub = w.restartHub(w.hub)
		w.bea.use(time.Minute, onScreen)
		w.stop()
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueUnknown, "amal")
	})
}

func TestAnAppThatLacksALeaversDoseSaysSo(t *testing.T) {
	for name, act := range map[string]func(*server.Server) error{
		"revoked":     func(s *server.Server) error { return s.Revoke("amal") },
		"written off": func(s *server.Server) error { return s.WriteOffPhone("amal", true) },
		"moved":       func(s *server.Server) error { return s.ChangeWard("amal", "B") },
	} {
		inWard(t, func(t *testing.T, w *darkWard) {
			t.Log(name)
			w.hubs.stingy.Store(true)
			w.startHub("store", "office")
			w.work(time.Minute)
			w.bea.Close()
			w.amal.write("P-1", "drug_dose", morphineDose)
			w.amal.use(time.Minute, onScreen)
			w.amal.Close()
			w.do(func(s *server.Server) { must(0, act(s)) })
			time.Sleep(10 * time.Second)
			w.stop()
			w.reopen(&w.bea)
			w.bea.use(30*time.Second, onScreen)
			w.bea.wantOnBoard(0, 1)
			if said := english.Of(w.bea.chartOf("P-1").Lacks); !strings.Contains(said, "lacks records that were saved between") {
				t.Errorf("the chart says: %s", said)
			}
		})
	}
}

func TestAnAppThatIsBackInReachCallsNoGivenDoseDue(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		radio := w.fitRadio(&w.bea)
		radio.setReach(false)
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.work(time.Minute)
		radio.setReach(true)
		time.Sleep(10 * time.Second) // it has a link, and has yet to look at what came
		for range 100 {
			if due := ask[[]Row](w.bea, "board", "null")[0].Due; len(due) > 0 && due[0].At <= now() {
				t.Fatal("the dose is plainly due")
			}
			w.bea.use(time.Millisecond, onScreen)
		}
		w.bea.wantOnBoard(1, 0)
	})
}

func TestAServersSlowClockDoesNotEndTheDoubt(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.startHub("store", "office")
		w.fitWiFi(&w.amal).setReach(false)
		w.stop()
		right := w.clock
		w.mu.Lock()
		w.clock = func() clock.Now {
			now := right()
			now.Wall -= (3 * time.Hour).Milliseconds()
			return now
		}
		w.mu.Unlock()
		w.start()
		w.bea.use(time.Minute, onScreen)
		w.wantEverywhere(drugs.DueUnknown, "amal")
	})
}

func TestWithNoServerAPhoneThatHasWrittenOnTheChartMustBeHeard(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		chen := w.enrol("chen", "theatre")
		radio := w.fitWiFi(&chen)
		chen.write("P-1", "triage", `"body":{"category":"red"}`)
		useAll(time.Minute, w.amal, w.bea, chen)
		w.stop()
		useAll(30*time.Second, w.amal, w.bea, chen)
		w.bea.wantDue(drugs.DueYes)
		radio.setReach(false)
		w.work(30 * time.Second)
		w.bea.wantDue(drugs.DueUnknown, "chen")
	})
}

func TestAnAppThatWasClosedSaysThatItLacksADoseFromTheAPI(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.hubs.stingy.Store(true)
		w.bea.Close()
		w.write(patient("P-1"), "drug_dose", `{"drug":"morphine","dose":"5 mg","route":"IV"}`)
		w.amal.use(time.Minute, onScreen)
		w.stop()
		w.reopen(&w.bea)
		w.work(30 * time.Second)
		w.amal.wantDue(drugs.DueYes)
		w.bea.wantDue(drugs.DueUnknown)
		w.hubs.stingy.Store(false)
		w.work(time.Minute)
		w.bea.wantDoseShown()
	})
}

func TestADoseFormFetchesAFreshListBeforeItWarns(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.use(time.Minute, inPocket)
		if got := w.bea.warningsOf(morphineDose); got != "" {
			t.Errorf("just out of a pocket, the dose that is due draws: %s", got)
		}
	})
}

func TestAChangeThatAVanishedPhoneHasNotHeardOfEndsNoDoubt(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.fitRadio(&w.amal).setReach(false)
		w.work(30 * time.Second)
		w.do(func(srv *server.Server) {
			must(0, errors.Join(srv.ChangeWard("amal", "B"), srv.ChangeRole("amal", roster.RoleReader)))
		})
		w.work(30 * time.Second)
		w.wantEverywhere(drugs.DueUnknown, "amal")
	})
}

func TestADoseThatAwaitsReviewKeepsItsChartInDoubtUntilItIsRejected(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.write("P-9", "register", `"body":{"name":"Other","ward":"A"}`)
		w.bea.write("P-9", "drug_order", `"body":{"drug":"morphine","every_h":4}`)
		radio := w.fitRadio(&w.amal)
		radio.setReach(false)
		id := w.amal.write("P-1", "drug_dose", `"body":{"drug":"morphine"}`)
		w.do(func(srv *server.Server) { must(0, srv.ChangeRole("amal", roster.RoleReader)) })
		radio.setReach(true)
		w.work(30 * time.Second)
		chart := w.bea.wantDue(drugs.DueUnknown)
		for _, said := range []string{english.Of(chart.Lacks), w.bea.warningsOf(morphineDose)} {
			if !strings.Contains(said, "await review") {
				t.Errorf("the app says %q", said)
			}
		}
		if own, other := w.dueOnServer("P-1"), w.dueOnServer("P-9"); own != drugs.DueUnknown || other != drugs.DueYes {
			t.Errorf("on the server, due is %q, and %q on another chart", own, other)
		}
		w.do(func(srv *server.Server) { must(0, srv.RejectEvents([]event.ID{id})) })
		w.work(30 * time.Second)
		w.wantEverywhere(drugs.DueYes)
	})
}

func TestAReplacementKnowsWhichChartsAwaitedReview(t *testing.T) {
	for _, writtenOffBefore := range []bool{false, true} {
		replaceWhileADoseIsHeld(t, writtenOffBefore)
	}
}

func replaceWhileADoseIsHeld(t *testing.T, writtenOffBefore bool) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.cfg.Dealer = unlock.NewDealer([32]byte{1})
		w.replace()
		w.work(time.Minute)
		w.bea.write("P-9", "register", `"body":{"name":"Other","ward":"A"}`)
		w.do(func(srv *server.Server) {
			must(0, errors.Join(srv.WriteOffPhone("amal", writtenOffBefore), srv.Revoke("amal")))
		})
		w.amal.write("P-1", "drug_dose", `"body":{"drug":"morphine"}`)
		w.work(time.Minute)
		w.amal.Close()
		w.replace()
		w.bea.use(2*time.Minute, onScreen)
		for key, awaits := range map[string]bool{"P-1": true, "P-9": false} {
			if said := english.Of(w.bea.chartOf(key).Lacks); strings.Contains(said, "await review") != awaits {
				t.Errorf("%s says %q", key, said)
			}
		}
		w.bea.wantDue(drugs.DueUnknown)
		w.do(func(srv *server.Server) {
			must(0, srv.WriteOffPhone("amal", true))
		})
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueUnknown) // the dose has outlived its phone and its server
		w.do(func(srv *server.Server) { must(0, srv.RejectEvents(srv.HeldForReview().IDs())) })
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueYes)
	})
}

func TestChangingAnOrdersAmountEndsNoDoubt(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.fitRadio(&w.amal).setReach(false)
		w.work(time.Minute)
		id := w.bea.wantDue(drugs.DueUnknown, "amal").Orders[0].ID
		for _, amount := range []string{"7.5 mg", "10 mg"} {
			w.bea.write("P-1", "drug_order", fmt.Sprintf(`"body":{"stop":%q}`, id))
			id = w.bea.write("P-1", "drug_order", fmt.Sprintf(`"body":{"drug":"morphine","dose":%q,"route":"IV","every_h":4}`, amount))
			w.work(time.Minute)
			w.bea.wantOnBoard(0, 1)
		}
		w.amal.Close()
		w.idleFor(record.DoseMatters) // until then, any new order may have reached her
		w.bea.write("P-1", "drug_order", `"body":{"drug":"cefazolin","every_h":8}`)
		w.bea.use(time.Minute, onScreen)
		w.bea.wantOnBoard(1, 1)
	})
}
