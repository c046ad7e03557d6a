package app

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/referral"
	"lifeboat/internal/storage/store/memstore"
)

// takesIn refers a patient from another site's phone, and gives their wristband here.
func (a offline) takesIn(from offline, key string) string {
	made := ask[referral.Made](from, "refer", asJSON(ReferralToMake{Key: key, Site: "Alpha"}))
	return ask[string](a, "admit", asJSON(ReferralToAdmit{File: made.File, Code: made.Code}))
}

func TestAReferralKeepsItsWristbandOnlyIfThatIsKnownToBeUnused(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		sender := newOffline(t)
		sender.write("P-7", "register", `"body":{"alias":"Unknown man"}`)
		sender.write("P-8", "register", `"body":{"alias":"Unknown woman"}`)
		if key := w.amal.takesIn(sender, "P-7"); key != "P-7" {
			t.Errorf("with a server, he is %s", key)
		}
		w.loseServer()
		if key := w.amal.takesIn(sender, "P-8"); key != "P-8" {
			t.Errorf("on a phone that has met every wristband, she is %s", key)
		}
		w.bea.cache = memstore.New()
		w.reopen(&w.bea)
		sender.write("P-9", "register", `"body":{"alias":"Unknown child"}`)
		if key := w.bea.takesIn(sender, "P-9"); !strings.HasPrefix(key, "P-9-R") {
			t.Errorf("on one that cannot tell, the child is %s", key)
		}
	})
}

func TestAChartWithPartOfAReferralSaysSoOnEveryApp(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.amal.write("P-7", "register", `"body":{"name":"Kofi","admit":true,"referred_record":"0a:1/arrival@7"}`)
		w.work(10 * time.Second)
		for _, a := range []offline{w.amal, w.bea} {
			if chart := a.chartOf("P-7"); chart.Complete || !strings.Contains(string(chart.Lacks), "cutReferral") || len(chart.Alerts) != 1 {
				t.Errorf("the chart says %q, and has the alerts %v", chart.Lacks, chart.Alerts)
			}
		}
	})
}

func TestTakingInAFileIsNotDecidingItsTriage(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		sender := newOffline(t)
		sender.write("P-7", "register", `"body":{"name":"Kofi"}`)
		w.amal.takesIn(sender, "P-7")
		w.amal.write("P-7", "triage", `"body":{"category":"red"}`)
		w.work(10 * time.Second)
		sender.write("P-7", "triage", `"body":{"category":"green"}`)
		w.amal.takesIn(sender, "P-7")
		w.work(10 * time.Second)
		if got := w.bea.chartOf("P-7").Triage; got.Category != "red" || !got.Disputed {
			t.Errorf("the triage is %+v", got)
		}
	})
}

func TestAPhonesReferralsAllowForRecordsUnderReview(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		radio, other := w.fitRadio(&w.amal), newOffline(t)
		radio.setReach(false)
		w.amal.write("P-1", "drug_dose", `"body":{"drug":"morphine"}`)
		w.amal.write("P-7", "register", `"body":{"name":"Sara"}`)
		w.do(func(srv *server.Server) { must(0, srv.ChangeRole("amal", roster.RoleReader)) })
		radio.setReach(true)
		w.work(30 * time.Second)

		received := other.chartOf(other.takesIn(w.bea, "P-1"))
		offer := received.Received.Offers[0]
		other.write(received.Key, "drug_order", `"body":{"continues":"`+offer.Origin+`",`+string(offer.Body[1:]))
		if why := other.chartOf(received.Key).Orders[0].UnknownWhy; why != drugs.WhyReferred || received.Received.Complete {
			t.Errorf("the order's doubt is %q, and the file is complete: %t", why, received.Received.Complete)
		}
		other.write("P-7", "register", `"body":{"name":"Kofi"}`)
		if key := w.bea.takesIn(other, "P-7"); key == "P-7" {
			t.Error("he has the wristband of a registration that awaits review")
		}
	})
}

func TestASilentPhoneDoesNotHideThatAReferralIsIncomplete(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		sender := newOffline(t)
		sender.write("P-7", "register", `"body":{"name":"Kofi"}`)
		key := w.amal.takesIn(sender, "P-7")
		radio := w.fitRadio(&w.amal)
		w.work(10 * time.Second)
		want := func(when string, phrases ...string) {
			t.Helper()
			said := english.Of(w.bea.chartOf(key).Lacks)
			for _, part := range phrases {
				if !strings.Contains(said, part) {
					t.Errorf("%s, the chart says %q, and not %q", when, said, part)
				}
			}
		}
		want("with every phone in touch", "referral may be incomplete")
		radio.setReach(false)
		w.work(time.Minute)
		want("with one silent", "referral may be incomplete", "amal")
	})
}
