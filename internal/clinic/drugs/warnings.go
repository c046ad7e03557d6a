package drugs

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// onTime is how early a dose may be without a warning.
const onTime = 30 * minute

// Warnings gives the reasons to think again before recording a draft, for a patient of a weight in kg, which is zero if
// it is not known. They are advice: a record of care is always kept.
func (l *List) Warnings(draft *record.Record, kg float64) (warnings []string) {
	switch {
	case draft.Kind == record.KindAllergy:
		warnings = l.warnOfAllergy(ReadAllergy(draft))
	case draft.Kind == record.KindOrder && !draft.Stops():
		warnings = l.warnOfOrder(l.newOrder(draft), kg)
	case draft.Kind == record.KindDose && Given(draft):
		warnings = l.warnOfDose(newDose(draft), kg)
	}
	return slices.DeleteFunc(warnings, func(text string) bool { return text == "" })
}

func (l *List) warnOfAllergy(a Allergy) (warnings []string) {
	if a.IsDenial() && len(l.allergies) > 0 {
		return []string{"An allergy to " + l.allergies[0].Substance + " is recorded, and this does not remove it. If it is wrong, correct it."}
	}
	for _, o := range l.orders {
		if _, harmful := harms(o.name, l.table.name(a.Substance)); harmful && o.Open() {
			warnings = append(warnings, "There is an open order for "+o.Drug+". Record this allergy, and then have that order reviewed.")
		}
	}
	return warnings
}

func (l *List) warnOfOrder(o *order, kg float64) []string {
	warnings := l.allergyWarnings(o.Drug)
	one := parseAmount(o.Dose)
	daily := one
	if o.Shape == Scheduled {
		daily.value *= math.Ceil(24 / o.EveryH)
	} else if o.MaxDaily != "" {
		daily = parseAmount(o.MaxDaily)
	}
	if one.exceeds(parseAmount(o.MaxDaily)) {
		warnings = append(warnings, "One dose is more than the maximum for 24 hours.")
	}
	warnings = append(warnings, checkLimits(l.table.limitsOf(o.name, o.Route), o, kg, one, func(string) amount { return daily })...)
	if i := slices.IndexFunc(l.byDrug[o.drugKey], func(other *order) bool { return other.Current(o.Time) }); i >= 0 {
		warnings = append(warnings, "There is already an open order for "+l.byDrug[o.drugKey][i].Text+".")
	}
	return warnings
}

func (l *List) warnOfDose(d *dose, kg float64) []string {
	candidates := l.findOrder(d, map[*name][]*order{})
	full := d.asOrdered()
	warnings := append(l.allergyWarnings(full.Drug), l.notToBeGiven(d), cmp.Or(l.tooSoon(d), l.notBegun(d)))
	limits := l.table.limitsOf(d.name, full.Route)
	if o := d.order; o != nil {
		warnings = append(warnings, cmp.Or(notAsOrdered(full.Dose, o.Dose), notAsOrdered(d.Rate, o.Rate)))
		if most := parseAmount(o.MaxDaily); most.unit != "" {
			limits = append(limits, limit{most: most, daily: true, source: "the order's maximum of " + o.MaxDaily})
		} else if o.MaxDaily != "" {
			warnings = append(warnings, "The order's maximum of “"+o.MaxDaily+"” was not understood, so this was not checked against it.")
		}
	}
	inADay := func(route string) amount { return l.busiestDay(d, route) }
	warnings = append(warnings, checkLimits(limits, d.order, kg, parseAmount(full.Dose), inADay)...)
	if i := slices.IndexFunc(candidates, func(o *order) bool { return o.DueState != DueNo }); i >= 0 {
		warnings = append(warnings, "This may be a dose of the order for "+candidates[i].Text+". If so, go back and press Give beside that order.")
	}
	return warnings
}

func notAsOrdered(given, ordered string) string {
	if compareAmounts(given, ordered) == agree {
		return ""
	}
	return "The order is for " + ordered + ", and this is " + given + "."
}

func (l *List) allergyWarnings(drug string) (warnings []string) {
	name := l.table.drug(drug)
	for _, a := range l.allergies {
		if class, harmful := harms(name, a.name); harmful {
			warnings = append(warnings, words.Joined(" ", "Allergic to "+words.Joined(" ", a.Substance, words.Bracketed(a.Reaction))+".",
				words.Around(words.Capital(drug)+" is in the same class: ", class, ".")))
		}
	}
	if len(warnings) == 0 && len(l.allergies) > 0 && !name.listed && len(name.classes) == 0 {
		return []string{"“" + drug + "” was not recognised, and this patient has allergies. Check them yourself."}
	}
	return warnings
}

// notToBeGiven warns of an order that has ended or moved on, perhaps while the form was open.
func (l *List) notToBeGiven(d *dose) string {
	o := d.order
	if d.named && !d.isExtra() && (o == nil || o.record.Struck) {
		return "The order" + words.Around(" for ", d.asOrdered().Drug, "") + " is no longer on this chart. Look at what has been corrected."
	}
	if o == nil {
		last := record.Tail(l.byDrug[d.name.key], 1)
		if len(last) == 0 || last[0].Lapsed || !last[0].Stopped && (last[0].EndsAt == 0 || last[0].EndsAt > d.At) {
			return ""
		}
		o = last[0]
	}
	slot, err := strconv.Atoi(d.record.Field("due"))
	slotTaken := err == nil && slot < o.Due
	switch {
	case o.Lapsed && (!d.record.DoneEarlier() || o.stoppedAt <= d.At):
		return "The order for " + o.Drug + " ended with the stay."
	case o.Stopped && (!d.record.DoneEarlier() || o.stoppedAt <= d.At):
		return "The order for " + o.Drug + " has been stopped."
	case o.OnHold:
		return "The order for " + o.Drug + " is on hold."
	case o.Completed && o.Shape == Once:
		return "This order was for one dose, which has been given."
	case o.EndsAt != 0 && o.EndsAt <= d.At:
		return "The order for " + o.Drug + " ended at " + l.chart.Site.Date(o.EndsAt) + "."
	case slotTaken && o.Withheld != nil:
		return "This dose has just been recorded as not given" + words.Around(": ", o.Withheld.Reason, "") + "."
	case slotTaken:
		return "Someone has recorded a dose of this order since this form was opened."
	}
	return ""
}

// tooSoon warns of the nearest dose of the same drug, under any order or none. For a dose from paper that may be a later one.
func (l *List) tooSoon(d *dose) string {
	if d.order != nil && d.order.Shape == Infusion {
		return "" // it often follows a loading dose, and its rate is changed at any time
	}
	least := d.leastApart()
	var nearest *dose
	for _, other := range l.doses {
		apart := max(d.At-other.At, other.At-d.At)
		if other.Given && apart < least && (d.order != nil && other.order == d.order || other.name.resembles(d.name)) {
			nearest, least = other, apart
		}
	}
	if nearest == nil {
		return ""
	}
	given := words.Joined(" ", words.Capital(nearest.asOrdered().Drug), nearest.Dose.Dose, "was given", l.chart.Site.Attribution(nearest.record)) +
		", " + words.Duration(time.Duration(least)*time.Millisecond)
	switch {
	case nearest.At > d.At+minute:
		return given + " after this dose."
	case d.order != nil && d.order.interval() > 0:
		return "This dose is early. " + given + " before."
	}
	return given + " before this dose."
}

// notBegun warns of the first dose of an order that is for later.
func (l *List) notBegun(d *dose) string {
	if o := d.order; o != nil && o.Due == 1 && o.StartsAt > max(d.At, d.record.Time)+onTime {
		return "This dose is early. The first is due at " + l.chart.Site.Date(o.StartsAt) + "."
	}
	return ""
}
