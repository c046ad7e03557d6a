package drugs

import (
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Each function here reads one fact of an order or a dose. A version of a FHIR dose takes what it leaves out from earlier ones.

// DrugOf gives the drug that an order or a dose names.
func DrugOf(r *record.Record) string { return codedDrugOf(r).drug }

// OrderOf gives the order that a dose names, or zero.
func OrderOf(r *record.Record) event.ID {
	return record.Inherited(r, func(r *record.Record) event.ID { return r.Ref("order") })
}

// AmountOf gives how much an order or a dose says to give. An order in several steps has each step's amount.
func AmountOf(r *record.Record) string {
	return record.Inherited(r, func(r *record.Record) string { return r.Quantity("dose") })
}

// RateOf gives how fast an order or a dose says to infuse its drug.
func RateOf(r *record.Record) string { return record.Inherited(r, ownRate) }

func ownRate(r *record.Record) string {
	rate := r.Quantity("rate")
	if dose := r.Quantity("dose"); rate == "" && isRate(dose) {
		return dose
	}
	return rate
}

// RouteOf gives the route of an order or a dose.
func RouteOf(r *record.Record) string {
	return record.Inherited(r, func(r *record.Record) string { return r.Field("route") })
}

// IntentOf gives a MedicationRequest's intent, if that does not authorise giving the drug.
func IntentOf(r *record.Record) string {
	if intent := r.Field("intent"); intent == "proposal" || intent == "plan" || intent == "option" {
		return intent
	}
	return ""
}

// requestStatus gives what a MedicationRequest says of itself, unless that is simply to give the drug.
func requestStatus(r *record.Record) phrase.Phrase {
	if r.Field("doNotPerform") == "true" {
		return phrase.Say("order.notToBeGiven")
	}
	return phrase.Join(phrase.Comma, strings.TrimPrefix(r.Field("status"), "active"), IntentOf(r))
}
