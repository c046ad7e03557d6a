package drugs

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A form stops at a maximum, but a record can come by the API, from a phone that lacked a colleague's dose, or before the
// patient is weighed. So the chart holds every order and dose to the maximums too. It allows a little more than a form does,
// since it judges records that nobody can still change.
const (
	// shortDay is the span in which doses count towards a daily maximum. A late dose and a punctual one a day later are no overdose.
	shortDay = 22 * hour
	// weightVaries is how much heavier the patient may have been when an order was worked out. A newborn loses up to a tenth.
	weightVaries = 1.15
)

// An overdoseCheck is one pass over a list. Each method has its own copy, and so its own kg.
type overdoseCheck struct {
	*List
	weight  func(at int64) float64
	kg      float64 // at the time of the record that is being checked
	partial bool    // see mayLackDrugs
	limits  map[nameAndRoute][]limit
	reasons map[*order]finding.Answers
	dangers map[*order]finding.List // see ofOrder
	totals  map[totalKey]*runningTotal
}

type nameAndRoute struct {
	name  *name
	route string
}

type totalKey struct{ drug, row, route, unit string }

// An overdose is a record that passes a maximum, with the dangers that its form had or would have had.
type overdose struct {
	record  *record.Record
	dangers finding.List
}

// RaiseOverdoses raises a hazard for each open order and given dose of a stay that passes a maximum, unless a form was
// given a reason for that. A dose goes by the weight of its time, and an open order by the latest. A weight is zero if it is not known.
func (l *List) RaiseOverdoses(in *record.Inbox, inStay func(*record.Record) bool, weights func() func(at int64) float64) {
	if !l.table.HasMaximums() && !slices.ContainsFunc(l.orders, func(o *order) bool { return o.MaxDaily != "" }) {
		return
	}
	c := overdoseCheck{
		List: l, weight: weights(), partial: l.mayLackDrugs(), limits: map[nameAndRoute][]limit{},
		reasons: map[*order]finding.Answers{}, dangers: map[*order]finding.List{}, totals: map[totalKey]*runningTotal{},
	}
	var found []overdose
	for _, o := range l.orders {
		dangers := c.ofOrder(o)
		if len(dangers) == 0 || !inStay(o.record) {
			continue
		}
		answers := o.answers()
		unanswered := slices.DeleteFunc(slices.Clone(dangers), func(danger finding.Finding) bool { return answered(answers, danger) })
		if len(unanswered) > 0 {
			found = append(found, overdose{o.record, unanswered})
		}
	}
	for _, d := range l.doses {
		if d.Given && d.record.Origin() == "" && inStay(d.record) && !c.mayLackOrderOf(d) {
			if dangers := c.ofDose(d); len(dangers) > 0 {
				found = append(found, overdose{d.record, dangers})
			}
		}
	}
	for _, over := range found {
		worst := slices.MaxFunc(over.dangers, func(a, b finding.Finding) int { return cmp.Compare(excessIn(a.Cause), excessIn(b.Cause)) })
		headline := phrase.Join(" ", worst.Text, phrase.Say("alert.overdose"))
		in.RaiseSizedHazard(record.AlertOverdose, excessIn(worst.Cause), weightVaries, headline, record.History{over.record}, l.chart.Describe)
	}
}

// mayLackDrugs reports whether the holder may have only some of the chart's orders and doses.
func (l *List) mayLackDrugs() bool {
	site := l.chart.Site
	return slices.ContainsFunc(l.chart.Chains, func(chain event.Entity) bool {
		return site.InBrief != nil && site.InBrief(chain) || site.MayLack != nil && site.MayLack(chain)
	})
}

// mayLackOrderOf reports whether the holder may have dropped a dose's order, and with it any reason that was given there.
// A phone's summary of another ward's chart keeps the last dose of an order that has ended, and not the order.
func (c overdoseCheck) mayLackOrderOf(d *dose) bool {
	return c.partial && d.Order != event.ID{} && d.order == nil
}

// answered reports whether a reason was given for passing a maximum of the same sort, and by about as many times.
func answered(answers finding.Answers, danger finding.Finding) bool {
	return slices.ContainsFunc(answers, func(a finding.Answer) bool {
		allowed := excessIn(a.Cause) * weightVaries
		return a.Level == finding.LevelDanger && a.Code == danger.Code && (allowed == 0 || excessIn(danger.Cause) <= allowed)
	})
}

// excessIn gives how many times its maximum the amount in a danger's cause is. It is zero if the cause has no such pair.
func excessIn(cause string) float64 {
	most, given := parseAmount(strings.Join(record.Head(strings.Fields(cause), 2), " ")), parseAmount(finding.LastPart(cause))
	if !given.comparableTo(most) || most.value == 0 {
		return 0
	}
	return given.value / most.value
}

func (c overdoseCheck) limitsOf(drug *name, route string) []limit {
	key := nameAndRoute{drug, route}
	limits, known := c.limits[key]
	if !known {
		limits = c.table.limitsOf(drug, route)
		c.limits[key] = limits
	}
	return limits
}

// passes gives the danger of an amount that is surely over a limit, or the zero finding.
func (c overdoseCheck) passes(l limit, given amount) finding.Finding {
	if most, _ := l.forWeight(c.kg * weightVaries); most.value > 0 && given.exceeds(most) {
		return l.check(given, c.kg).Because(l.cause(c.kg), given.String())
	}
	return finding.Finding{}
}

// read gives the least that an order's or a dose's amount can be taken for.
func (c overdoseCheck) read(written string) amount {
	plain, _ := cutManner(written)
	return cmp.Or(mostOf(plain, c.kg), product(plain))
}

// weightFor gives the weight of a dose's time or, if that is more, the one that its form had within a day.
// A patient is often weighed just after a dose, and before it is typed.
func (c overdoseCheck) weightFor(d *dose) float64 {
	return max(c.weight(d.At), c.weight(min(max(d.record.Written(), d.At), d.At+day)))
}

// readAt reads a dose at its own weight.
func (c overdoseCheck) readAt(d *dose) amount {
	c.kg = c.weightFor(d)
	return c.read(d.asOrdered().Dose)
}

// asks gives what an order asks for, in the terms of a limit.
func (c overdoseCheck) asks(o *order, l limit) amount {
	switch {
	case o.Shape == Infusion && l.daily:
		return o.infusedInADay(o.Rate, c.kg)
	case o.Shape == Infusion:
		return amount{}
	case l.daily:
		return o.dailyAt(c.read(o.Dose))
	}
	return c.read(o.Dose)
}

// ofOrder gives the dangers of an order that is open, or that had a dose which was too much. One that has ended goes by the
// weight at its last.
func (c overdoseCheck) ofOrder(o *order) finding.List {
	dangers, known := c.dangers[o]
	if known || o.record.Struck {
		return dangers
	}
	if o.Open() {
		dangers = c.askedAt(o, c.weight(math.MaxInt64))
	} else if given := slices.DeleteFunc(slices.Clone(o.doses), func(d *dose) bool { return !d.Given }); len(given) > 0 {
		dangers = c.askedAt(o, c.weightFor(given[len(given)-1]))
		if len(dangers) > 0 && !slices.ContainsFunc(given, func(d *dose) bool { return len(c.askedAt(o.asGiven(d), c.weightFor(d))) > 0 }) {
			dangers = nil
		}
	}
	c.dangers[o] = dangers
	return dangers
}

// askedAt gives the dangers of what an order asks for, at a weight.
func (c overdoseCheck) askedAt(o *order, kg float64) (dangers finding.List) {
	c.kg = kg
	for _, l := range c.limitsOf(o.name, o.Route) {
		if danger := c.passes(l, c.asks(o, l)); danger.Text != "" {
			dangers = append(dangers, danger)
		}
	}
	return dangers
}

// asGiven gives the order as it would be if it had asked for what one of its doses had. An amount that cannot be read is as ordered.
func (o *order) asGiven(d *dose) *order {
	given := *o
	if o.Shape == Infusion && inAnHour(d.Rate, 1).comparableTo(inAnHour(o.Rate, 1)) {
		given.Rate = d.Rate
	} else if o.Shape != Infusion && mostOf(d.Dose.Dose, 1).comparableTo(mostOf(o.Dose, 1)) {
		given.Dose = d.Dose.Dose
	}
	return &given
}

// ofDose gives the dangers of a dose that are neither its order's nor answered.
func (c overdoseCheck) ofDose(d *dose) (dangers finding.List) {
	c.kg = c.weightFor(d)
	full, o := d.asOrdered(), d.order
	for _, l := range slices.Concat(c.limitsOf(d.name, full.Route), c.orderedMaximums(d)) {
		given, together := c.read(full.Dose), []*dose{d}
		switch {
		case l.daily:
			given, together = c.dayUpTo(d, l)
			if alone := c.aloneInADay(d); alone.comparableTo(l.most) && !given.exceeds(alone) {
				given, together = alone, []*dose{d}
			}
		case o.isInfusion():
			continue
		}
		if danger := c.passes(l, given); danger.Text != "" && !c.accountedFor(d, together, l, given, danger) {
			dangers = append(dangers, danger)
		}
	}
	return dangers
}

// aloneInADay gives what the rate that a dose sets gives in a day. It is zero unless the dose is under an infusion.
func (c overdoseCheck) aloneInADay(d *dose) amount {
	if !d.order.isInfusion() {
		return amount{}
	}
	return d.order.infusedInADay(d.Rate, c.kg)
}

// accountedFor reports whether a dose's danger needs no hazard of its own. That is so if a reason was given for this dose, or for
// the last to be written of those that count together. It is also so if its order asks for as much, and has the hazard or
// a reason, or if a reason covers that much in the order's later doses. An order covers no dose that is beyond it.
func (c overdoseCheck) accountedFor(d *dose, together []*dose, l limit, given amount, danger finding.Finding) bool {
	last := slices.MaxFunc(together, func(a, b *dose) int { return byWriting(a.record, b.record) })
	if answered(finding.AnswersIn(d.record, last.record), danger) {
		return true
	}
	o := d.order
	if o == nil || o.drugKey != d.name.key || c.beyondItsOrder(d) {
		return false
	}
	reasons := c.reasonsFor(o)
	ordered := c.asks(o, l)
	if ordered != o.asksAtNoWeight(l) { // it was worked out at some earlier weight, and rounded
		ordered.value *= weightVaries
	}
	if within(given, ordered) && (answered(finding.AnswersOnceIn(o.record), danger) || len(c.ofOrder(o)) > 0) {
		return true
	}
	return slices.ContainsFunc(reasons, func(a finding.Answer) bool {
		return answered(finding.Answers{a}, danger) && within(given, parseAmount(finding.LastPart(a.Cause)))
	})
}

func within(given, most amount) bool { return given.comparableTo(most) && !given.exceeds(most) }

// asksAtNoWeight differs from what an order asks only if that goes by weight.
func (o *order) asksAtNoWeight(l limit) amount { return overdoseCheck{}.asks(o, l) }

// reasonsFor gives the answers that have covered an order's doses. Its own did so even if it has since been corrected.
func (c overdoseCheck) reasonsFor(o *order) finding.Answers {
	reasons, known := c.reasons[o]
	if !known {
		reasons = append(o.answers(), finding.AnswersOnceIn(o.record)...)
		c.reasons[o] = reasons
	}
	return reasons
}

// orderedMaximums gives the daily maximums of the orders that stood for a dose's drug when it was given.
func (c overdoseCheck) orderedMaximums(d *dose) (limits []limit) {
	for _, o := range record.Tail(c.byDrug[d.name.key], record.LeastReach) {
		if o.MaxDaily != "" && (o == d.order || d.name.key != "" && o.Time <= d.At && o.Current(d.At)) {
			limits = append(limits, orderedMaximum(o.MaxDaily))
		}
	}
	return limits
}

// A runningTotal is the doses of a drug that count towards a maximum, in the order of their giving, and their intake.
type runningTotal struct {
	*intake
	doses            []*dose
	flowing, boluses map[*record.Record]bool // see stepsOf
}

// dayUpTo gives the most that counts towards a daily maximum in a short day whose last dose is this one, and the last of those
// doses. Such a day ends with the dose, unless an infusion runs on.
func (c overdoseCheck) dayUpTo(d *dose, daily limit) (amount, []*dose) {
	total := c.totalOf(d.name, daily)
	last, counted := slices.BinarySearchFunc(total.doses, d, byGiving)
	if !counted || d.order.isInfusion() && !total.flowing[d.record] && !total.boluses[d.record] && !d.order.isBolus(d) { // whose amount may only restate its bag's
		return amount{}, nil
	}
	at := total.times[last]
	until := at + shortDay - 1
	if last+1 < len(total.times) {
		until = min(until, total.times[last+1])
	}
	together := record.Tail(total.doses[total.dosesBy(at-shortDay):last+1], record.LeastReach)
	return amount{total.upTo(last+1).busiest(shortDay, at, until), daily.most.unit}, together
}

// totalOf leaves out the doses that add nothing that is known. A holder that may lack a pause adds up no infusion.
func (c overdoseCheck) totalOf(drug *name, daily limit) *runningTotal {
	key := totalKey{strings.Join(slices.Concat(drug.counted, drug.measured()), "+"), daily.row, daily.route, daily.most.unit}
	if total, known := c.totals[key]; known {
		return total
	}
	flows := c.flowsTowards(daily, drug, nil, c.weightFor, atLeast)
	flowing, boluses := stepsOf(flows)
	if c.partial {
		flows = nil
	}
	total, counts := &runningTotal{intake: newIntake(flows), flowing: flowing, boluses: boluses}, map[nameAndRoute]bool{}
	for _, d := range c.dosesOf(drug) {
		manner := nameAndRoute{d.name, d.asOrdered().Route}
		if _, known := counts[manner]; !known {
			counts[manner] = d.isOnly(drug) && c.table.countsTowards(daily, d)
		}
		given := c.readAt(d)
		if flowing[d.record] {
			given = amount{}
		} else if !counts[manner] || !given.comparableTo(daily.most) || given.value == 0 {
			continue
		}
		total.add(d.At+d.lag, given.value)
		total.doses = append(total.doses, d)
	}
	c.totals[key] = total
	return total
}
