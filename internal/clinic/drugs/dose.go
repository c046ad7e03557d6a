package drugs

import (
	"cmp"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// NoOrder is what a dose, or a filing, gives as its order to say that the dose is under none.
const NoOrder = "none"

// NamesOrder reports whether a dose's order field is understood.
func NamesOrder(v gjson.Result) bool {
	_, isID := record.RefOf(v)
	return isID || v.Str == NoOrder
}

// A Dose is a drug that was given or withheld. For an infusion, giving starts it or changes its rate, and withholding pauses it.
type Dose struct {
	ID      event.ID   `json:"id"`
	Order   event.ID   `json:"order,omitzero"`     // the order that it names, or that it was filed under
	CouldBe []event.ID `json:"could_be,omitempty"` // the orders that it may be under, while it is unfiled
	Drug    string     `json:"drug"`
	Dose    string     `json:"dose,omitempty"`
	Route   string     `json:"route,omitempty"`
	Rate    string     `json:"rate,omitempty"`
	Given   bool       `json:"given"`
	Reason  string     `json:"reason,omitempty"` // why it was not given
	At      int64      `json:"at"`
}

// ReadDose reads a dose's record.
func ReadDose(r *record.Record) Dose {
	d := Dose{ID: r.ID, Order: OrderOf(r), Drug: DrugOf(r), Dose: AmountOf(r), Route: RouteOf(r), Rate: RateOf(r), Given: Given(r)}
	d.At = At(r)
	if !d.Given {
		d.Reason = r.Field("reason")
	}
	return d
}

// At is a record's time of care as the chart counts it. That of a dose or an order may not be the one that it states.
func At(r *record.Record) int64 {
	r = cmp.Or(record.Inherited(r, ifTimed), r)
	switch {
	case GivenAhead(r):
		return r.Written()
	case r.Kind == record.KindDose || r.Kind == record.KindOrder && !r.Stops():
		return r.NoLaterThanStamp(r.At())
	}
	return r.At()
}

func ifTimed(r *record.Record) *record.Record {
	if r.Untimed() {
		return nil
	}
	return r
}

// Given reports whether a dose was given, as it was unless it says otherwise.
func Given(r *record.Record) bool { return r.Field("given") != "false" && !r.NotDone() }

// GivenAhead reports whether a dose says that it was given well after it was recorded. That must be a slip, so the
// dose counts from its writing. A dose can be withheld beforehand.
func GivenAhead(r *record.Record) bool {
	return r.Kind == record.KindDose && r.DatedAhead() && Given(r)
}

// DoseInWords gives words such as "morphine 5 mg IV".
func DoseInWords(r *record.Record) phrase.Phrase {
	dose, rate := AmountOf(r), RateOf(r)
	if rate == dose {
		rate = ""
	}
	return phrase.Join(" ", DrugOf(r), dose, phrase.Term("route", RouteOf(r)), phrase.Label("order.rate", rate))
}

// DescribeDose puts a dose's record in one line.
func DescribeDose(r *record.Record) phrase.Phrase {
	title, remark := phrase.Say("dose.given"), ""
	switch {
	case r.EnteredInError():
		title = phrase.Say("dose.inError")
	case !Given(r):
		title, remark = phrase.Say("dose.notGiven"), r.Field("reason")
	default:
		remark = r.Unfinished()
	}
	return phrase.Join(phrase.Colon, title, phrase.Join(" ", DoseInWords(r), phrase.Bracketed(remark)))
}
