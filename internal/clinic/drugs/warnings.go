package drugs

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// onTime is how early a dose may be without a warning.
const onTime = int64(record.OnTime / time.Millisecond)

// Warnings gives the reasons to think again before recording a draft, for a patient of a weight in kg, which is zero if
// it is not known. They are advice: a record of care is always kept.
func (l *List) Warnings(draft *record.Record, kg float64) (warnings []phrase.Phrase) {
	switch {
	case draft.Kind == record.KindAllergy:
		warnings = l.warnOfAllergy(ReadAllergy(draft))
	case draft.Kind == record.KindOrder && !draft.Stops():
		warnings = l.warnOfOrder(l.newOrder(draft), kg)
	case draft.Kind == record.KindDose && Given(draft):
		warnings = l.warnOfDose(newDose(draft), kg)
	}
	return phrase.Said(warnings...)
}

func (l *List) warnOfAllergy(a Allergy) (warnings []phrase.Phrase) {
	if a.IsDenial() && len(l.allergies) > 0 {
		return []phrase.Phrase{phrase.Say("warning.allergyStays", "substance", l.allergies[0].Substance)}
	}
	for _, o := range l.orders {
		if _, harmful := harms(o.name, l.table.name(a.Substance)); harmful && o.Open() {
			warnings = append(warnings, phrase.Say("warning.orderForAllergen", "drug", o.Drug))
		}
	}
	return warnings
}

func (l *List) warnOfOrder(o *order, kg float64) []phrase.Phrase {
	warnings := append(l.allergyWarnings(o.Drug), l.unknownDrug(o.Drug))
	one := parseAmount(o.Dose)
	daily := one
	if o.Shape == Scheduled {
		daily.value *= math.Ceil(24 / o.EveryH)
	} else if o.MaxDaily != "" {
		daily = parseAmount(o.MaxDaily)
	}
	if one.exceeds(parseAmount(o.MaxDaily)) {
		warnings = append(warnings, phrase.Say("warning.doseOverDaily"))
	}
	warnings = append(warnings, checkLimits(l.table.limitsOf(o.name, o.Route), o, kg, one, func(limit) amount { return daily })...)
	if i := slices.IndexFunc(l.orders, func(other *order) bool { return other.Current(o.Time) && other.name.shares(o.name) }); i >= 0 {
		warnings = append(warnings, phrase.Say("warning.alreadyOrdered", "order", l.orders[i].Text))
	}
	return warnings
}

func (l *List) warnOfDose(d *dose, kg float64) []phrase.Phrase {
	candidates := l.findOrder(d, map[*name][]*order{})
	full := d.asOrdered()
	warnings := append(l.allergyWarnings(full.Drug), l.notToBeGiven(d), cmp.Or(l.tooSoon(d), l.notBegun(d)))
	limits := l.table.limitsOf(d.name, full.Route)
	if o := d.order; o != nil {
		warnings = append(warnings, cmp.Or(notAsOrdered(full.Dose, o.Dose), notAsOrdered(d.Rate, o.Rate)))
	} else {
		warnings = append(warnings, l.unknownDrug(full.Drug))
	}
	warnings = append(warnings, l.lastDoseUnknown(d))
	for _, written := range l.dailyMaximums(d) {
		if most := parseAmount(written); most.unit != "" {
			limits = append(limits, limit{most: most, daily: true, source: phrase.Label("limit.order", written)})
		} else {
			warnings = append(warnings, phrase.Label("limit.unread", written))
		}
	}
	inADay := func(daily limit) amount { return l.busiestDay(d, daily) }
	warnings = append(warnings, checkLimits(limits, d.order, kg, parseAmount(full.Dose), inADay)...)
	if i := slices.IndexFunc(candidates, func(o *order) bool { return o.DueState != DueNo }); i >= 0 {
		warnings = append(warnings, phrase.Say("warning.mayBeOrdered", "order", candidates[i].Text))
	}
	return warnings
}

// lastDoseUnknown warns if the chart itself leaves in doubt when a drug was last given.
func (l *List) lastDoseUnknown(d *dose) phrase.Phrase {
	inFuture := func(other *dose) bool {
		return other.Given && other.name.mayRepeat(d.name) && record.InFuture(other.record.Written(), d.record.Time)
	}
	why := ""
	if d.order != nil {
		why = d.order.UnknownWhy
	}
	switch {
	case why == WhyReferred || why == WhyClock:
		return phrase.Label("warning.lastDoseUnknown", why)
	case why == WhyUnfiled || why == WhyParted || why == WhyLost:
		return phrase.Say("warning.mayHaveGiven")
	case slices.ContainsFunc(l.doses, inFuture):
		return phrase.Label("warning.lastDoseUnknown", WhyClock)
	}
	return ""
}

// dailyMaximums gives the maximums of the orders that will count a dose: its own, and every current one for its drug.
func (l *List) dailyMaximums(d *dose) (written []string) {
	for _, o := range l.orders {
		if o.MaxDaily != "" && (o == d.order || o.Current(d.At) && o.name.shares(d.name)) && !slices.Contains(written, o.MaxDaily) {
			written = append(written, o.MaxDaily)
		}
	}
	return written
}

func notAsOrdered(given, ordered string) phrase.Phrase {
	if compareAmounts(given, ordered) == agree || inRange(given, ordered) {
		return ""
	}
	return phrase.Say("warning.notAsOrdered", "ordered", ordered, "given", given)
}

// allergyWarnings has a warning for each allergy that a drug matches, and for each that could not be checked against it.
func (l *List) allergyWarnings(drug string) (warnings []phrase.Phrase) {
	name := l.table.drug(drug)
	var unchecked []phrase.Phrase
	for _, a := range l.allergies {
		switch class, harmful := harms(name, a.name); {
		case harmful:
			warnings = append(warnings, phrase.Join(" ", phrase.Say("warning.allergic", "substance", phrase.Join(" ", a.Substance, phrase.Bracketed(a.Reaction))),
				phrase.When(class != "", phrase.Say("warning.sameClass", "drug", words.Capital(drug), "class", phrase.Term("class", class)))))
		case !l.table.classed(name) && !name.identified():
			unchecked = append(unchecked, phrase.Say("warning.unrecognised", "drug", drug))
		case !l.table.classed(name) && len(a.name.classes)+len(a.name.drugs) > 0:
			unchecked = append(unchecked, phrase.Say("warning.unclassed", "drug", drug))
		case !l.table.canCheck(a.Substance, name):
			unchecked = append(unchecked, phrase.Say("warning.unrecognisedAllergy", "substance", a.Substance, "drug", drug))
		}
	}
	slices.Sort(unchecked)
	return append(warnings, slices.Compact(unchecked)...)
}

// unknownDrug warns of a name that could be any drug's, so that neither a maximum nor an order can be checked against it.
// Where the site has no maximum, it is enough that the drug's class is known, or that its allergies have drawn a warning.
func (l *List) unknownDrug(drug string) phrase.Phrase {
	name := l.table.drug(drug)
	excused := len(l.table.limits) == 0 && (len(l.allergies) > 0 || l.table.classed(name))
	return phrase.When(drug != "" && !name.identified() && !excused, phrase.Say("warning.unknownDrug", "drug", drug))
}

// notToBeGiven warns of an order that has ended or moved on, perhaps while the form was open.
func (l *List) notToBeGiven(d *dose) phrase.Phrase {
	o := d.order
	if d.named && !d.isExtra() && (o == nil || o.record.Struck) {
		return cmp.Or(phrase.Label("warning.namedOrderGone", d.asOrdered().Drug), phrase.Say("warning.orderGone"))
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
		return phrase.Say("warning.orderLapsed", "drug", o.Drug)
	case o.Stopped && (!d.record.DoneEarlier() || o.stoppedAt <= d.At):
		return phrase.Say("warning.orderStopped", "drug", o.Drug)
	case o.OnHold:
		return phrase.Say("warning.orderOnHold", "drug", o.Drug)
	case o.Completed && o.Shape == Once:
		return phrase.Say("warning.onceGiven")
	case o.EndsAt != 0 && o.EndsAt <= d.At:
		return phrase.Say("warning.orderEnded", "drug", o.Drug, "time", l.chart.Site.Date(o.EndsAt))
	case slotTaken && o.Withheld != nil:
		return phrase.Join(phrase.Colon, phrase.Say("warning.justWithheld"), o.Withheld.Reason) + "."
	case slotTaken:
		return phrase.Say("warning.justGiven")
	}
	return ""
}

// tooSoon warns of the nearest dose of the same drug, under any order or none. For a dose from paper that may be a later one.
func (l *List) tooSoon(d *dose) phrase.Phrase {
	if d.order != nil && d.order.Shape == Infusion {
		return "" // it often follows a loading dose, and its rate is changed at any time
	}
	least := d.leastApart()
	var nearest *dose
	for _, other := range l.doses {
		apart := max(d.At-other.At, other.At-d.At)
		if other.Given && apart < least && (d.order != nil && other.order == d.order || other.name.mayRepeat(d.name)) {
			nearest, least = other, apart
		}
	}
	if nearest == nil {
		return ""
	}
	given := phrase.Join(" ", words.Capital(nearest.asOrdered().Drug), nearest.Dose.Dose, phrase.Label("warning.wasGiven", l.chart.Site.Attribution(nearest.record)))
	apart := words.Duration(time.Duration(least) * time.Millisecond)
	switch {
	case nearest.At > d.At+minute:
		return phrase.Say("warning.givenAfter", "given", given, "apart", apart)
	case d.order != nil && d.order.interval() > 0:
		return phrase.Say("warning.early", "given", given, "apart", apart)
	}
	return phrase.Say("warning.givenBefore", "given", given, "apart", apart)
}

// notBegun warns of the first dose of an order that is for later.
func (l *List) notBegun(d *dose) phrase.Phrase {
	if o := d.order; o != nil && o.Due == 1 && o.StartsAt > max(d.At, d.record.Time)+onTime {
		return phrase.Say("warning.notBegun", "time", l.chart.Site.Date(o.StartsAt))
	}
	return ""
}
