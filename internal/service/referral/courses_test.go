package referral

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/service/english"
)

const transferred = `{"outcome":"transferred"}`

// losePhone has a phone that knows the whole chart fall silent.
func (h *hospital) losePhone() {
	h.doubt.Silences = []silence.Silence{{Phone: 7, Knew: h.Now.UnixMilli(), Until: h.Now.Add(time.Hour).UnixMilli()}}
}

func (r region) continueAll(h *hospital) {
	for len(ReceivedBy(h.chart("P")).Offers) > 0 {
		r.continueOffer(h, "P")
	}
}

// standing gives how each open order stands.
func (h *hospital) standing() (all [][]any) {
	for _, o := range openOrders(h.chart("P")) {
		all = append(all, []any{o.Drug, o.Dose, o.DueState, o.DueAt, o.RunningSince, o.Withheld != nil})
	}
	return all
}

func TestOrdersComeHomeAsTheyLeft(t *testing.T) {
	r, _ := newRegion(t)
	for order, doses := range map[string][]bool{`{"drug":"insulin","rate":"4 units/h"}`: {true, false}, `{"drug":"heparin","rate":"900 units/h"}`: {true}, gentamicin: {false}} {
		id := r.write(r.a, "P", "drug_order", "%s", order)
		for _, given := range doses {
			r.write(r.a, "P", "drug_dose", `{"order":"%s","given":%t}`, id, given)
		}
	}
	want, route := r.a.standing(), []*hospital{r.a, r.b, r.a, r.b, r.a, r.c}
	for i, to := range route[1:] {
		r.write(route[i], "P", "discharge", transferred)
		r.send(route[i], "P", to)
		r.continueAll(to)
		to.expect("the orders and alerts", []any{to.standing(), to.alerts("P")}, []any{want, "[]"})
	}
}

func TestOrdersOfOneDrugKeepTheirOwnTimes(t *testing.T) {
	r, _ := newRegion(t)
	morning := r.write(r.a, "P", "drug_order", `{"drug":"insulin","dose":"20 units","every_h":24}`)
	evening := r.write(r.a, "P", "drug_order", `{"drug":"insulin","dose":"10 units","every_h":24}`)
	for _, order := range []any{morning, evening, "none"} {
		r.write(r.a, "P", "drug_dose", `{"drug":"insulin","order":"%s"}`, order)
		r.wait(6 * time.Hour)
	}
	want, route := r.a.standing(), []*hospital{r.a, r.b, r.c, r.a}
	for i, to := range route[1:] {
		r.write(route[i], "P", "discharge", transferred)
		r.send(route[i], "P", to)
		r.continueOffer(to, "P")
		to.expect("the first alone", to.standing(), want[:1])
		r.continueAll(to)
		to.expect("both", to.standing(), want)
	}
}

func TestADrugThatWasSwitchedToAnotherRouteStillWaits(t *testing.T) {
	for _, fileAhead := range []bool{false, true} {
		r, _ := newRegion(t)
		old := r.write(r.a, "P", "drug_order", gentamicin)
		r.write(r.a, "P", "drug_dose", `{"order":"%s"}`, old)
		if fileAhead {
			r.send(r.a, "P", r.b)
		}
		r.write(r.a, "P", "drug_order", `{"stop":"%s"}`, old)
		r.write(r.a, "P", "drug_order", "%s", strings.Replace(gentamicin, "IV", "IM", 1))
		r.send(r.a, "P", r.b)
		r.continueAll(r.b)
		r.b.expect("the order and alerts", []any{r.b.standing(), r.b.alerts("P")}, []any{r.a.standing(), "[]"})
	}
}

func TestTheSendersDoubtOfADoseTravels(t *testing.T) {
	for name, doubt := range map[string]func(region){
		"a silent phone": func(r region) { r.a.losePhone() },
		"no server":      func(r region) { r.a.doubt.Offline = true },
		"a dose to file": func(r region) { r.write(r.a, "P", "drug_dose", `{"drug":"gentamicin","dose":"200 mg"}`) },
	} {
		for _, way := range []string{"plain", "discharged", "continued before", "retyped", "undecided"} {
			const once = `{"drug":"gentamicin","dose":"240 mg"}`
			r, _ := newRegion(t)
			r.write(r.a, "P", "drug_order", once)
			if way == "continued before" {
				r.continueOffer(r.b, r.send(r.a, "P", r.b))
			}
			if doubt(r); way == "discharged" {
				r.write(r.a, "P", "discharge", transferred)
			}
			r.b.expect(name+" leaves the file complete", r.b.admit(r.file(r.a, "P")).Cover.Complete, name == "a dose to file")
			if way == "retyped" {
				r.write(r.b, "P", "drug_order", once)
			} else if way != "undecided" {
				r.continueAll(r.b)
			}
			r.b.expect(name+", "+way+": due", r.b.dueNow("P"), false)
			r.continueOffer(r.c, r.send(r.b, "P", r.c))
			r.c.expect(name+", "+way+", at a third site", r.c.chart("P").Orders[0].DueState, drugs.DueUnknown)
		}
	}
}

func TestADoseEndsTheSendersDoubt(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "drug_order", gentamicin)
	r.a.losePhone()
	given := r.a.Now
	order := r.continueOffer(r.b, r.send(r.a, "P", r.b))
	draft := record.Draft(record.KindDose, bodyOf(fields{"order": order}))
	warnings := english.Of(phrase.List(" ", must(r.b.site().DrugsOnLeaving("P")).Check(draft, drugs.Patient{Kg: 70}).Texts()))
	r.b.expect("the dose form warns", strings.Contains(warnings, "referring site"), true)
	r.write(r.b, "P", "drug_dose", `{"order":"%s","at":%d}`, order, given.UnixMilli())
	r.b.expect("due", r.b.chart("P").Orders[0].DueAt, given.Add(24*time.Hour).UnixMilli())

	r.b.doubt.Offline = true
	r.continueOffer(r.c, r.send(r.b, "P", r.c))
	r.c.expect("a dose that was far off in the outage", r.c.chart("P").Orders[0].DueState, drugs.DueYes)
}

func TestTheFirstSitesFileRevivesNothingThatTheSecondStopped(t *testing.T) {
	for _, madeAgain := range []bool{false, true} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "drug_order", gentamicin)
		r.write(r.a, "P", "drug_dose", `{"order":"%s"}`, r.write(r.a, "P", "drug_order", `{"drug":"noradrenaline","rate":"5 ml/h"}`))
		first := r.file(r.a, "P")
		r.b.admit(first)
		r.write(r.b, "P", "drug_order", `{"stop":"%s"}`, r.continueOffer(r.b, "P"))
		r.write(r.b, "P", "drug_order", `{"drug":"meropenem","dose":"1 g","every_h":8}`)
		r.send(r.b, "P", r.c)
		r.c.expect("the second site's offers", offered(r.c.chart("P")), "[meropenem noradrenaline]")
		if madeAgain {
			first = r.file(r.a, "P")
		}
		r.c.admit(first)
		r.c.expect("with the first site's file", offered(r.c.chart("P")), "[meropenem noradrenaline]")
	}
}

func TestAnOrderThatAnotherSiteEndedOrChangedIsRaised(t *testing.T) {
	stop := func(r region, order event.ID) {
		r.write(r.b, "P", "drug_order", `{"stop":"%s","reason":"deaf"}`, order)
	}
	for name, end := range map[string]func(region, Offer){
		"declined": func(r region, o Offer) {
			r.write(r.b, "P", "acknowledge", `{"alert":%q,"declined":"gentamicin","note":"deaf"}`, o.Origin)
		},
		"retyped and stopped":   func(r region, _ Offer) { stop(r, r.write(r.b, "P", "drug_order", gentamicin)) },
		"continued and stopped": func(r region, _ Offer) { stop(r, r.continueOffer(r.b, "P")) },
	} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "drug_order", gentamicin)
		r.send(r.a, "P", r.b)
		r.send(r.a, "P", r.c)
		r.write(r.c, "P", "drug_order", gentamicin)
		end(r, ReceivedBy(r.b.chart("P")).Offers[0])
		for _, to := range []*hospital{r.a, r.c} {
			r.send(r.b, "P", to)
			if alerts := to.chart("P").Alerts; len(alerts) != 1 || !strings.Contains(english.Of(alerts[0].Text), "deaf") {
				t.Errorf("%s: %s has the alerts %v", name, to.server.SiteName, alerts)
			}
		}
	}
}

func TestAnOrderThatWasContinuedWithAChangeIsNotTakenForTheSame(t *testing.T) {
	for change, want := range map[string]string{`"drug":"gentamicin","dose":"120 mg"`: "[[gentamicin] [referral] false]", `"drug":"ceftriaxone","dose":"240 mg"`: "[[ceftriaxone] [] true]"} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "drug_order", gentamicin)
		r.send(r.a, "P", r.b)
		changed := r.write(r.b, "P", "drug_order", `{"continues":%q,%s,"route":"IV","every_h":24}`, ReceivedBy(r.b.chart("P")).Offers[0].Origin, change)
		r.write(r.b, "P", "drug_dose", `{"order":"%s"}`, changed)
		r.send(r.b, "P", r.a)
		r.a.expect("offers, alerts and whether it is due", []any{offered(r.a.chart("P")), r.a.alerts("P"), r.a.dueNow("P")}, want)
	}
}

func TestADoseWithheldUnderAnotherSitesSecondOrderPutsOffNothingHere(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "drug_order", `{"drug":"insulin","dose":"20 units","every_h":24}`)
	r.continueOffer(r.b, r.send(r.a, "P", r.b))
	evening := r.write(r.b, "P", "drug_order", `{"drug":"insulin","dose":"10 units","every_h":24}`)
	r.write(r.b, "P", "drug_dose", `{"order":"%s","given":false}`, evening)
	r.a.expect("due", r.a.dueNow(r.send(r.b, "P", r.a)), true)
}

func TestAnOrderThatFHIRHasSinceEndedIsRaised(t *testing.T) {
	const order = `{"resourceType":"MedicationRequest","id":"rx1","status":%q,"medicationCodeableConcept":{"text":"gentamicin"}}`
	for status, want := range map[string]string{"stopped": "[referral]", "on-hold": "[referral]", "active": "[]"} {
		r, _ := newRegion(t)
		r.write(r.a, "P", "drug_order", order, "active")
		r.continueOffer(r.b, r.send(r.a, "P", r.b))
		r.write(r.a, "P", "drug_order", order, "active")
		r.write(r.a, "P", "drug_order", order, status)
		r.b.expect(status, r.b.alerts(r.send(r.a, "P", r.b)), want)
	}
}

func TestAnOrderOnHoldIsOfferedAndStaysOnHold(t *testing.T) {
	r, _ := newRegion(t)
	version := func(status string) {
		r.write(r.a, "P", "drug_order", `{"resourceType":"MedicationRequest","id":"1","status":%q,"drug":"warfarin","dose":"5 mg","every_h":24}`, status)
		r.send(r.a, "P", r.b)
	}
	version("draft")
	r.b.expect("a draft's offer", offered(r.b.chart("P")), "[]")
	version("on-hold")
	offers := ReceivedBy(r.b.chart("P")).Offers
	if len(offers) != 1 || !strings.Contains(english.Of(offers[0].Text), "on hold") {
		t.Fatal("the offers are ", offers)
	}
	r.continueOffer(r.b, "P")
	r.send(r.a, "P", r.b)
	r.b.expect("on hold, due, and alerts", []any{r.b.chart("P").Orders[0].OnHold, r.b.dueNow("P"), r.b.alerts("P")}, "[true false []]")
	r.c.expect("a third site's offer", offered(r.c.chart(r.send(r.b, "P", r.c))), "[warfarin]")
	version("active")
	r.b.expect("once it is resumed", []any{offered(r.b.chart("P")), r.b.alerts("P")}, "[[warfarin] [referral]]")
}

func TestAnOfferSaysWhenItsOrderEnds(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "drug_order", `{"stop":%q,"at":%d}`, r.write(r.a, "P", "drug_order", gentamicin), r.a.Now.Add(48*time.Hour).UnixMilli())
	in := r.b.admit(r.file(r.a, "P"))
	for _, text := range []string{english.Of(in.Offers[0]), english.Of(ReceivedBy(r.b.chart("P")).Offers[0].Text)} {
		r.b.expect(text, strings.Contains(text, "until"), true)
	}
}
