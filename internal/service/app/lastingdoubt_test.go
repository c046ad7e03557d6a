package app

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/model/event"
)

const cefazolinOrder = `"body":{"drug":"cefazolin","dose":"1 g","route":"IV","shape":"once"}`

// wantToAsk checks a patient's last order on bea's chart, board and form, and on the server. With no name, it must be plainly due.
func (w *darkWard) wantToAsk(key string, names ...string) {
	w.t.Helper()
	state := drugs.DueYes
	if len(names) > 0 {
		state = drugs.DueUnknown
	}
	for where, orders := range map[string][]drugs.Order{"chart": w.bea.chartOf(key).Orders, "server": w.ordersOnServer(key)} {
		i := slices.IndexFunc(orders, func(o drugs.Order) bool { return o.Drug == "cefazolin" && o.Open() })
		if i < 0 || orders[i].DueState != state || !slices.Equal(orders[i].Ask, names) {
			w.t.Fatalf("the %s has %+v, want %q with %v to ask", where, orders, state, names)
		}
	}
	for _, row := range ask[[]Row](w.bea, "board", "null") {
		if due := slices.ContainsFunc(row.Due, func(d drugs.Due) bool { return d.Drug == "cefazolin" }); row.Key == key && due != (len(names) == 0) {
			w.t.Errorf("on the board, it is plainly due: %v", due)
		}
	}
	if got := w.bea.warningsOn(key, cefazolinDose); len(got) == 0 != (len(names) == 0) {
		w.t.Errorf("a dose draws %v", got)
	}
}

// idleFor lets a long time pass with bea's phone in her pocket.
func (w *darkWard) idleFor(d time.Duration) {
	w.bea.use(time.Second, inPocket)
	time.Sleep(d)
	w.bea.use(time.Minute, onScreen)
}

func TestAnOrderThatIsMadeAfterAPhoneFellSilentMayHaveReachedIt(t *testing.T) {
	for name, c := range map[string]struct {
		silentFor time.Duration
		away      bool
		toAsk     []string
	}{
		"soon after":                        {5 * time.Minute, false, []string{"amal"}},
		"long after, with no server":        {5 * time.Hour, true, []string{"amal"}},
		"but not long after, with a server": {5 * time.Hour, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWard(t, func(_ *testing.T, w *darkWard) {
				beasRadio := w.fitRadio(&w.bea)
				w.fitRadio(&w.amal).setReach(false)
				w.amal.Close()
				w.idleFor(c.silentFor)
				beasRadio.setReach(!c.away)
				w.bea.use(20*time.Second, onScreen)
				w.bea.write("P-1", "drug_order", cefazolinOrder)
				beasRadio.setReach(true)
				w.bea.use(time.Minute, onScreen)
				w.wantToAsk("P-1", c.toAsk...)
			})
		})
	}
}

func TestADoubtLastsUntilThePhoneIsHeard(t *testing.T) {
	for name, c := range map[string]struct {
		register string
		then     func(w *darkWard, order event.ID)
	}{
		"if the order is struck and typed again": {`{"ward":"A"}`, func(w *darkWard, order event.ID) {
			w.idleFor(5 * time.Hour)
			w.bea.write("P-2", "correction", fmt.Sprintf(`"body":{"target":%q}`, order))
			w.bea.write("P-2", "drug_order", cefazolinOrder)
		}},
		"if the patient leaves a ward that no record named": {`{}`, func(w *darkWard, _ event.ID) {
			w.write(patient("P-2"), "move", `{"ward":"office"}`)
		}},
		"if the patient leaves a ward that has no phone": {`{"ward":"X-ray"}`, func(w *darkWard, _ event.ID) {
			w.write(patient("P-2"), "move", `{"ward":"office"}`)
		}},
		"through a later gap in the watch": {`{"ward":"A"}`, func(w *darkWard, _ event.ID) {
			w.write(patient("P-2"), "move", `{"ward":"office"}`)
			w.idleFor(20 * time.Minute)
			w.hub.Close()
			w.bea.Close()
			w.stop()
			time.Sleep(time.Minute)
			w.start()
			w.restartHub(w.hub)
			w.reopen(&w.bea)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWard(t, func(_ *testing.T, w *darkWard) {
				w.bea.write("P-2", "register", `"body":`+c.register)
				order := w.bea.write("P-2", "drug_order", cefazolinOrder)
				w.fitRadio(&w.amal).setReach(false)
				w.amal.Close()
				w.bea.use(time.Minute, onScreen)
				w.wantToAsk("P-2", "amal")
				c.then(w, order)
				w.bea.use(time.Minute, onScreen)
				w.wantToAsk("P-2", "amal")
			})
		})
	}
}

func TestAnOrderThatIsDatedAheadIsInDoubtFromWhenItWasWritten(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		radio := w.fitRadio(&w.amal)
		w.write(patient("P-1"), "drug_order", fmt.Sprintf(`{"drug":"cefazolin","dose":"1 g","route":"IV","shape":"once","at":%d}`, now()+(4*time.Minute).Milliseconds()))
		w.work(10 * time.Second)
		radio.setReach(false)
		w.bea.use(time.Minute, onScreen)
		w.wantToAsk("P-1", "amal")
	})
}

func TestAnotherWardsPhoneIsRememberedHoweverManyCareAfterIt(t *testing.T) {
	for _, carers := range []int{9, 50} {
		inWard(t, func(_ *testing.T, w *darkWard) {
			chen := w.enrol("chen", "theatre")
			radio := w.fitRadio(&chen)
			chen.write("P-1", "drug_order", cefazolinOrder)
			chen.use(5*time.Second, onScreen)
			radio.setReach(false)
			for i := range carers {
				carer := w.enrol(fmt.Sprint("carer ", i), "A")
				carer.write("P-1", "drug_dose", `"body":{"drug":"saline flush"}`)
				carer.use(2*time.Second, onScreen)
				carer.Close()
			}
			w.work(time.Minute)
			w.wantToAsk("P-1", "chen")
		})
	}
}

func TestAPhoneThatHasChangedWardIsMissedInTheNextOutage(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		radio := w.fitWiFi(&w.amal)
		w.amal.use(5*time.Second, inPocket)
		w.stop()
		w.bea.use(20*time.Second, onScreen)
		w.start()
		w.bea.use(20*time.Second, onScreen)
		w.do(func(srv *server.Server) {
			must(0, srv.ChangeWard("amal", "B"))
			must(0, srv.ChangeWard("bea", "B"))
		})
		w.write(patient("P-2"), "register", `{"ward":"B"}`)
		w.write(patient("P-2"), "drug_order", `{"drug":"cefazolin","dose":"1 g","route":"IV","shape":"once"}`)
		w.write(patient("P-1"), "discharge", `{"outcome":"home"}`)
		w.work(time.Minute)
		w.bea.chartOf("P-2")
		w.loseServer()
		w.work(20 * time.Second)
		radio.setReach(false)
		w.bea.use(time.Minute, onScreen)
		if order := w.bea.chartOf("P-2").Orders[0]; !slices.Equal(order.Ask, []string{"amal"}) {
			w.t.Errorf("due is %q, with %v to ask", order.DueState, order.Ask)
		}
	})
}

func TestAHubThatWasCutOffDoesNotExcuseAPhoneThatWasTakenOutSince(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inWard(t, func(_ *testing.T, w *darkWard) {
			w.hub.Close()
			cable, records := &radio{site: w.testSite}, w.hubs.disks[0]
			hub := phonehost.Start(must(phone.Open(records, phone.Config{})), phonehost.Config{
				Store: records, Dial: cable.dial, DialPeer: w.hubs.dial, PeerURLs: direct.URLs, Topics: topics.Of,
			})
			w.t.Cleanup(hub.Close)
			w.hubs.mu.Lock()
			w.hubs.byPort[firstHubPort] = hub
			w.hubs.mu.Unlock()
			hub.Listening([]string{fmt.Sprint("127.0.0.1:", firstHubPort), fmt.Sprintf("webrtc=%d/%043d", firstHubPort, 0)}, true)
			radio := w.fitRadio(&w.amal)
			w.amal.use(time.Second, inPocket)
			w.bea.use(time.Minute, onScreen)
			cable.setReach(false)
			w.work(10 * time.Second)
			radio.setReach(false)
			w.bea.use(time.Minute, onScreen)
			w.bea.wantDue(drugs.DueUnknown, "amal")

			w.bea.saveNow()
			if w.stop(); restarts {
				w.reopen(&w.bea)
			}
			w.bea.use(time.Minute, onScreen)
			w.bea.wantDue(drugs.DueUnknown, "amal")
			cable.setReach(true)
			w.replace()
			w.bea.use(2*time.Minute, onScreen)
			if order := w.ordersOnServer("P-1")[0]; !slices.Equal(order.Ask, []string{"amal"}) {
				w.t.Errorf("on a replacement, due is %q, with %v to ask", order.DueState, order.Ask)
			}
			radio.setReach(true)
			w.work(time.Minute)
			w.amal.use(time.Second, inPocket)
			w.bea.use(time.Minute, onScreen)
			w.wantEverywhere(drugs.DueYes)
		})
	}
}
