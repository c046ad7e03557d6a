package clinic

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// weighedKinds are those that can draw a warning from the chart.
var weighedKinds = []string{record.KindOrder, record.KindDose, record.KindAllergy, record.KindMove}

// Warnings lists the reasons to think again before making a write, by its patient's chart as it stands now, which is a
// time in Unix milliseconds. They are advice: a record of care is always kept.
func (s Site) Warnings(w event.Write, now int64) ([]string, error) {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Time: now, Kind: w.Kind, Entities: w.Entities, Body: w.Body}})
	draft.Zone = s.Zone
	var warnings []string
	if key := draft.Key(record.PatientType); key != "" && slices.Contains(weighedKinds, draft.Kind) {
		who, err := s.person(key)
		if err != nil {
			return nil, err
		}
		warnings, err = s.drugWarnings(who, draft)
		if err != nil {
			return nil, err
		}
		warnings = append(warnings, s.readmission(who, draft), s.beforeArrival(who, draft))
	}
	for _, doubt := range doubtsOf(draft) {
		warnings = append(warnings, "Check: "+doubt+".")
	}
	if draft.At() > now+record.AtTheTime.Milliseconds() {
		warnings = append(warnings, record.Site(s).Date(draft.At())+" is in the future.")
	}
	return append([]string{}, slices.DeleteFunc(warnings, func(text string) bool { return text == "" })...), nil
}

// ending gives the discharge or the death that had ended the patient's stay by the time of a draft, or nil.
func (p person) ending(draft *record.Record) *record.Record {
	end := p.passage().death
	if end == nil {
		if current := p.whereabouts(p.passage().Knowledge); len(current.Of(record.KindDischarge)) == len(current) {
			end = current.Last()
		}
	}
	if end == nil || draft.DoneEarlier() && draft.At() < end.At() {
		return nil
	}
	return end
}

// readmission warns of a move that would begin a stay, since it may only be meant to undo a discharge.
func (s Site) readmission(who person, draft *record.Record) string {
	if draft.Kind != record.KindMove {
		return ""
	}
	end := who.ending(draft)
	switch {
	case end == nil || Died(end) && !s.suggestsLife(draft):
		return ""
	case Died(end):
		return s.ended(end) + " A move does not undo that. If it is wrong, correct it."
	}
	return s.ended(end) + " A move begins a new stay, without the last one's triage and orders. If they never left, correct the discharge."
}

func (s Site) ended(end *record.Record) string {
	if Died(end) {
		return "This patient is recorded as having died, at " + record.Site(s).Date(end.At()) + "."
	}
	return "This patient was " + whereabouts(end) + " at " + record.Site(s).Date(end.At()) + "."
}

// beforeArrival warns of a dose that is dated so long before the patient first came that its month or year may be a slip.
func (s Site) beforeArrival(who person, draft *record.Record) string {
	const margin = 7 * 24 * time.Hour
	registrations := who.passage().ordered.Of(record.KindRegister)
	if draft.Kind != record.KindDose || len(registrations) == 0 || draft.At() > registrations[0].At()-margin.Milliseconds() {
		return ""
	}
	return record.Site(s).Date(draft.At()) + " is long before this patient was registered, at " + record.Site(s).Date(registrations[0].At()) + "."
}

// A drugCheck weighs one draft against a patient's drugs and allergies. Its methods give a warning, or nothing.
type drugCheck struct {
	site    Site
	who     person
	chart   *drugChart
	classes DrugClasses
	draft   *record.Record
}

func (s Site) drugWarnings(who person, draft *record.Record) ([]string, error) {
	classes, err := ParseDrugClasses(cmp.Or(s.DrugClasses, DefaultDrugClasses))
	if err != nil {
		return nil, err
	}
	c := drugCheck{site: s, who: who, chart: who.drugChart(), classes: classes, draft: draft}
	switch {
	case draft.Kind == record.KindAllergy:
		return c.ordersAgainst(AllergyOf(draft)), nil
	case draft.Kind == record.KindOrder && draft.Field("stop") == "":
		return append(c.allergies(DrugOf(draft)), c.gone(), c.alreadyOrdered()), nil
	case draft.Kind == record.KindDose && Given(draft):
		dose := doseOf(draft)
		order := c.chart.orderOf(&dose)
		drug := c.chart.drugOf(&dose)
		return append(c.allergies(drug), c.gone(), c.notToBeGiven(drug, order), cmp.Or(c.tooSoon(drug, order), c.notBegun(order))), nil
	}
	return nil, nil
}

func (c drugCheck) allergies(drug string) (warnings []string) {
	for _, a := range c.who.allergies() {
		if class, clashes := c.classes.clash(drug, a.Substance); clashes {
			warnings = append(warnings, words.Joined(" ", "Allergic to "+words.Joined(" ", a.Substance, words.Bracketed(a.Reaction))+".",
				words.Around(words.Capital(drug)+" is in the same class: ", class, ".")))
		}
	}
	return warnings
}

func (c drugCheck) ordersAgainst(a Allergy) (warnings []string) {
	for _, o := range c.chart.orders {
		if _, clashes := c.classes.clash(o.Drug, a.Substance); clashes && o.Open() {
			warnings = append(warnings, "There is an open order for "+o.Drug+". Record this allergy, and then have that order reviewed.")
		}
	}
	return warnings
}

// gone warns of a patient whose stay had ended by the time of the draft.
func (c drugCheck) gone() string {
	if end := c.who.ending(c.draft); end != nil {
		return c.site.ended(end)
	}
	return ""
}

func (c drugCheck) alreadyOrdered() string {
	for _, o := range c.chart.orders {
		if o.Open() && drugKey(o.Drug) == drugKey(DrugOf(c.draft)) {
			return "There is already an open order for " + words.Joined(" ", o.Drug, o.Dose, o.Route) + "."
		}
	}
	return ""
}

// notToBeGiven warns of an order that has ended or moved on, perhaps while the form was open.
func (c drugCheck) notToBeGiven(drug string, o *Order) string {
	if o == nil && c.draft.Ref("order") != (event.ID{}) {
		return "The order" + words.Around(" for ", drug, "") + " is no longer on this chart. Look at what has been corrected."
	}
	if o == nil {
		o = c.lastOrderOf(drug)
		if o == nil || !o.Stopped || o.Lapsed {
			return ""
		}
	}
	due, err := strconv.Atoi(c.draft.Field("due"))
	switch {
	case o.Lapsed && c.gone() != "":
	case o.Stopped && (!c.draft.DoneEarlier() || o.stoppedAt <= c.draft.At()):
		return "The order for " + o.Drug + " has been stopped."
	case o.OnHold:
		return "The order for " + o.Drug + " is on hold."
	case o.spent:
		return "This order was for one dose, which has been given."
	case err == nil && due < o.Due && o.Withheld != nil:
		return "This dose has just been recorded as not given" + words.Around(": ", o.Withheld.Reason, "") + "."
	case err == nil && due < o.Due:
		return "Someone has recorded a dose of this order since this form was opened."
	}
	return ""
}

func (c drugCheck) lastOrderOf(drug string) *Order {
	for i, o := range slices.Backward(c.chart.orders) {
		if drugKey(o.Drug) == drugKey(drug) {
			return &c.chart.orders[i]
		}
	}
	return nil
}

// leastApart is how soon, in milliseconds, a dose of an order or of none may follow another without a warning.
func leastApart(o *Order) int64 {
	if o != nil && o.EveryH > 0 {
		return o.every() - min(record.OnTime.Milliseconds(), o.every()/4)
	}
	return record.DoseMatters.Milliseconds()
}

// tooSoon warns of the nearest dose of the same drug, under any order or none. For a dose from paper that may be a later one.
func (c drugCheck) tooSoon(drug string, o *Order) string {
	least := leastApart(o)
	at := c.draft.At()
	var nearest *Dose
	for _, d := range c.chart.byTime {
		apart := max(at-d.At, d.At-at)
		if d.Given && apart < least && (o != nil && d.Order == o.ID || alike(c.chart.drugOf(d), drug)) {
			nearest = d
			least = apart
		}
	}
	if nearest == nil {
		return ""
	}
	given := words.Joined(" ", words.Capital(c.chart.drugOf(nearest)), nearest.Dose, "was given", record.Site(c.site).Attribution(nearest.record))
	span := words.Duration(time.Duration(least) * time.Millisecond)
	switch {
	case nearest.At > at+record.AtTheTime.Milliseconds():
		return given + ", " + span + " after this dose."
	case o != nil && o.EveryH > 0:
		return "This dose is early. " + given + ", " + span + " before."
	}
	return given + ", " + span + " before this dose."
}

// notBegun warns of the first dose of an order that is for later. One from paper that names no order was not given under it.
func (c drugCheck) notBegun(o *Order) string {
	if o == nil || o.Due > 1 || o.start <= max(c.draft.At(), c.draft.Time)+record.OnTime.Milliseconds() {
		return ""
	}
	if c.draft.DoneEarlier() && c.draft.Ref("order") != o.ID {
		return ""
	}
	return "This dose is early. The first is due at " + record.Site(c.site).Date(o.start) + "."
}
