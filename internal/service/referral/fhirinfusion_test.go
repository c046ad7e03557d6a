package referral

import (
	"testing"
	"time"
)

func TestAnInfusionThatFHIRHaltedArrivesPaused(t *testing.T) {
	r, _ := newRegion(t)
	order := r.write(r.a, "P", "drug_order", `{"drug":"insulin","rate":"6 units/h"}`)
	for _, status := range []string{"in-progress", "on-hold"} {
		r.write(r.a, "P", "drug_dose", `{"resourceType":"MedicationAdministration","status":"%s","request":{"reference":"MedicationRequest/%s"}}`, status, order)
	}
	r.wait(30 * time.Hour)
	r.send(r.a, "P", r.b)
	r.continueOffer(r.b, "P")
	got := r.b.chart("P").Orders[0]
	r.b.expect("on arrival", []any{got.RunningSince, got.Withheld != nil, r.b.alerts("P")}, "[0 true []]")
	r.send(r.b, "P", r.a)
	r.a.expect("back again", []any{r.a.chart("P").Orders[0].RunningSince, r.a.alerts("P")}, "[0 []]")
}

func TestADoseThatFHIRSendsAgainTravelsOnceOrIsRaised(t *testing.T) {
	r, _ := newRegion(t)
	const version = `{"resourceType":"MedicationAdministration","id":"a","status":%q,"drug":"cefazolin"}`
	r.write(r.a, "P", "drug_dose", version, "in-progress")
	r.send(r.a, "P", r.b)
	r.write(r.a, "P", "drug_dose", version, "completed")
	r.c.expect("doses in a first file", len(r.c.chart(r.send(r.a, "P", r.c)).Doses), 1)
	r.b.expect("alerts after a second", r.b.alerts(r.send(r.a, "P", r.b)), []string{"referral"})
}

func TestAVersionThatHasTravelledIsRaisedOnceItsDoseLeavesTheChart(t *testing.T) {
	for kind, body := range map[string]string{"correction": `{"target":%q}`, "split": `{"into":"Q","records":[%q]}`} {
		r, _ := newRegion(t)
		const version = `{"resourceType":"MedicationAdministration","id":"a","status":%q,"drug":"cefazolin"}`
		r.write(r.a, "P", "drug_dose", version, "in-progress")
		r.send(r.a, "P", r.b)
		r.write(r.a, "P Q", kind, body, r.write(r.a, "P", "drug_dose", version, "completed"))
		r.c.expect("doses in a first file after a "+kind, len(r.c.chart(r.send(r.a, "P", r.c)).Doses), 0)
		r.b.expect("alerts after a second", r.b.alerts(r.send(r.a, "P", r.b)), []string{"referral"})
	}
}

func TestAnInfusionWhoseOrderWasSentAgainArrivesRunning(t *testing.T) {
	r, _ := newRegion(t)
	const request = `{"resourceType":"MedicationRequest","id":"rx","drug":"insulin","shape":"infusion","rate":"6 units/h"}`
	r.write(r.a, "P", "drug_dose", `{"order":%q}`, r.write(r.a, "P", "drug_order", request))
	r.write(r.a, "P", "drug_order", request)
	r.wait(30 * time.Hour)
	r.continueOffer(r.b, r.send(r.a, "P", r.b))
	r.b.expect("the rate and the alerts", []any{r.b.chart("P").Orders[0].RunningRate, r.b.alerts("P")}, "[6 units/h []]")
}
