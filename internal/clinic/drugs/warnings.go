package drugs

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// onTime is how early a dose may be without a warning.
const onTime = int64(record.OnTime / time.Millisecond)

// A Patient is what a dose's size is judged by.
type Patient struct {
	Kg    float64 // zero if it is not known
	Child bool
}

// Check weighs an order, a dose or an allergy that is about to be recorded.
func (l *List) Check(draft *record.Record, who Patient) finding.List {
	switch {
	case draft.Kind == record.KindAllergy:
		return finding.Of(l.checkAllergy(ReadAllergy(draft))...)
	case draft.Kind == record.KindOrder && !draft.Stops():
		return finding.Of(l.checkOrder(l.newOrder(draft), who)...)
	case draft.Kind == record.KindDose && Given(draft):
		return finding.Of(l.checkDose(newDose(draft), who)...)
	}
	return nil
}

func (l *List) checkOrder(o *order, who Patient) finding.List {
	found := l.checkDrug(o.Drug, nil)
	one := mostOf(o.Dose, who.Kg)
	if one.exceeds(parseAmount(o.MaxDaily)) {
		found = append(found, finding.Question(phrase.Say("warning.doseOverDaily")))
	}
	limits := l.table.limitsOf(o.name, o.Route)
	if o.Shape == Infusion {
		found = append(found, checkRate(limits, o, o.Rate, who.Kg, func(limit) amount { return amount{} })...)
	} else {
		found = append(found, checkLimits(limits, o, who.Kg, one, func(limit) amount { return o.inADay(who.Kg) })...)
	}
	var unusual finding.Finding
	if needsFormulary(limits, o) {
		unusual = l.table.unusual(o.name, o.Route, o.amount(o.Dose, o.Rate), o, who)
		found = append(found, unusual)
	}
	// A dose that is too large makes its day too large, which is not asked about as well.
	if unusual.Level != finding.LevelQuestion && !slices.ContainsFunc(limits, func(l limit) bool { return l.daily }) {
		found = append(found, cmp.Or(l.table.unusualDay(o, who.Kg), l.table.tooOften(o)))
	}
	if i := slices.IndexFunc(l.orders, func(other *order) bool { return other.Current(o.Time) && other.name.shares(o.name) }); i >= 0 {
		found = append(found, finding.Question(phrase.Say("warning.alreadyOrdered", "order", l.orders[i].Text)))
	}
	return found
}

// needsFormulary reports whether none of a site's maximums is for what is given at one time. The order may be nil.
func needsFormulary(limits []limit, o *order) bool {
	return o.isInfusion() || !slices.ContainsFunc(limits, func(l limit) bool { return !l.daily })
}

// amount picks the rate for an infusion, and otherwise the dose. The order may be nil.
func (o *order) amount(dose, rate string) string {
	if o.isInfusion() {
		return cmp.Or(rate, o.Rate)
	}
	return dose
}

// inADay gives the most that an order asks for in 24 hours.
func (o *order) inADay(kg float64) amount { return o.dailyAt(mostOf(o.Dose, kg)) }

// dailyAt is inADay for an order whose one dose is some amount.
func (o *order) dailyAt(one amount) amount {
	daily := one
	if o.Shape == Scheduled {
		daily.value *= math.Ceil(24 / o.EveryH)
	} else if o.MaxDaily != "" {
		daily = parseAmount(o.MaxDaily)
	}
	return daily
}

// infusedInADay gives what an infusion runs in at a rate in 24 hours, or until it ends or its amount is used up.
func (o *order) infusedInADay(rate string, kg float64) amount {
	total, hours := inAnHour(rate, kg), 24.0
	if o.EndsAt > o.StartsAt {
		hours = min(hours, float64(o.EndsAt-o.StartsAt)/float64(hour))
	}
	total.value *= hours
	if bag := mostOf(o.Dose, kg); total.exceeds(bag) {
		return bag
	}
	return total
}

// orderedMaximum reads an order's daily maximum. Its amount is zero if it was not understood.
func orderedMaximum(written string) limit {
	return limit{most: parseAmount(written), daily: true, source: phrase.Label("limit.order", written)}
}

func (l *List) checkDose(d *dose, who Patient) finding.List {
	candidates := l.findOrder(d, map[*name][]*order{})
	full, o := d.asOrdered(), d.order
	covering := o // the order whose answers and decisions hold for the dose
	if o != nil && l.beyondItsOrder(d) {
		covering = nil
	}
	found := append(l.checkDrug(full.Drug, covering), finding.Danger(l.notToBeGiven(d)), cmp.Or(l.beforeConfirmed(d), l.tooSoon(d), finding.Question(l.notBegun(d))))
	if o != nil {
		found = append(found, cmp.Or(notAsOrdered(full.Dose, o.Dose, who.Kg), notAsOrdered(d.Rate, o.Rate, who.Kg)))
	}
	found = append(found, finding.Question(l.lastDoseUnknown(d)))
	found = append(found, covering.answers().Settle(l.checkAmount(d, who)...)...)
	if i := slices.IndexFunc(candidates, func(o *order) bool { return o.DueState != DueNo }); i >= 0 {
		found = append(found, finding.Question(phrase.Say("warning.mayBeOrdered", "order", candidates[i].Text)))
	}
	return found
}

// checkAmount compares a dose with the maximums of the site and of the orders, or else with the formulary.
func (l *List) checkAmount(d *dose, who Patient) (found finding.List) {
	full, o := d.asOrdered(), d.order
	limits := l.table.limitsOf(d.name, full.Route)
	if needsFormulary(limits, o) {
		found = append(found, l.table.unusual(d.name, full.Route, o.amount(full.Dose, d.Rate), o, who))
	}
	for _, written := range l.dailyMaximums(d) {
		if daily := orderedMaximum(written); daily.most.unit != "" {
			limits = append(limits, daily)
		} else {
			found = append(found, finding.Question(phrase.Label("limit.unread", written)).Because(written))
		}
	}
	inADay := func(daily limit) amount { return l.busiestDay(d, daily, who.Kg) }
	if o.isInfusion() {
		return append(found, checkRate(limits, o, cmp.Or(d.Rate, o.Rate), who.Kg, inADay)...)
	}
	return append(found, checkLimits(limits, o, who.Kg, mostOf(full.Dose, who.Kg), inADay)...)
}

// lastDoseUnknown warns if the chart itself leaves in doubt when a drug was last given.
func (l *List) lastDoseUnknown(d *dose) phrase.Phrase {
	lead := l.chart.Site.Doubt.Lead
	misdated := func(other *dose) bool {
		recent := lead != 0 && d.At-other.At >= d.leastApart() && d.At-lead-other.At < d.leastApart() // tooSoon has the nearer ones
		return other.Given && other.name.mayRepeat(d.name) && (recent || record.InFuture(other.record.Written(), d.record.Time))
	}
	lost := func(r *record.Record) bool {
		return r.Kind == record.KindDose && r.Missing && !r.Struck && max(d.At-r.Time, r.Time-d.At) < d.leastApart()
	}
	why := ""
	if d.order != nil {
		why = d.order.UnknownWhy
	}
	switch {
	case why == WhyReferred || why == WhyClock:
		return phrase.Label("warning.lastDoseUnknown", why)
	case why == WhyUnfiled || why == WhyParted || why == WhyLost || d.order == nil && slices.ContainsFunc(l.chart.History, lost):
		return phrase.Say("warning.mayHaveGiven")
	case slices.ContainsFunc(l.doses, misdated):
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

// notAsOrdered has a danger if more is given than was ordered, and a question about any other difference.
// An amount that was worked out from a weight is often rounded up, so a tenth more is only asked about.
func notAsOrdered(given, ordered string, kg float64) finding.Finding {
	const rounding = 1.1
	taken, most := mostOf(given, kg), mostOf(ordered, kg)
	byWeight := most != mostOf(ordered, 0)
	if compareAmounts(given, ordered) == agree || inRange(given, ordered) || byWeight && compareAmounts(given, most.String()) == agree {
		return finding.Finding{}
	}
	text := phrase.Say("warning.notAsOrdered", "ordered", ordered, "given", given)
	if byWeight && taken == mostOf(given, 0) {
		most.value *= rounding
	}
	if taken.exceeds(most) {
		return finding.Danger(text)
	}
	return finding.Question(text)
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
// It is a danger only inside an interval that was ordered, since many drugs are given a little at a time.
func (l *List) tooSoon(d *dose) finding.Finding {
	if d.order != nil && d.order.Shape == Infusion {
		return finding.Finding{} // it often follows a loading dose, and its rate is changed at any time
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
		return finding.Finding{}
	}
	given := phrase.Join(" ", words.Capital(nearest.asOrdered().Drug), nearest.Dose.Dose, phrase.Label("warning.wasGiven", l.chart.Site.Attribution(nearest.record)))
	apart := words.Duration(time.Duration(least) * time.Millisecond)
	switch {
	case nearest.At > d.At+minute:
		return finding.Question(phrase.Say("warning.givenAfter", "given", given, "apart", apart))
	case d.order != nil && d.order.interval() > 0:
		return finding.Danger(phrase.Say("warning.early", "given", given, "apart", apart))
	}
	return finding.Question(phrase.Say("warning.givenBefore", "given", given, "apart", apart))
}

// notBegun warns of the first dose of an order that is for later.
func (l *List) notBegun(d *dose) phrase.Phrase {
	if o := d.order; o != nil && o.Due == 1 && o.StartsAt > max(d.At, d.record.Time)+onTime {
		return phrase.Say("warning.notBegun", "time", l.chart.Site.Date(o.StartsAt))
	}
	return ""
}
