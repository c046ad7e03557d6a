package drugs

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
)

// This file works out how much an infusion has run in, and will if nobody changes it. A new bag and a change of rate are
// the same kind of record, and a bag that runs out leaves none. So where the records can be read two ways, a danger
// goes by the less, and a form asks if the more would pass a maximum.

// A reading says which way to take a record that may be of a new bag, or of a bolus.
type reading bool

const atLeast, atMost reading = false, true

// forever is the end of a flow that nothing ends. Any span can be added to it.
const forever = int64(math.MaxInt64 / 4)

// A flow is an infusion's running from one of its records until the next, or until it ends or its bag is empty.
type flow struct {
	step        *dose
	from, until int64
	perHour     amount
	bolus       bool // its step's amount was given at once, and the infusion ran on
}

// flows gives one for each of an infusion's steps that has it run at a rate that can be read. The steps are in order.
func (o *order) flows(steps []*dose, kg func(*dose) float64, read reading) (all []flow) {
	var rate string // empty while it is paused
	var bag, left float64
	for i, d := range steps {
		if !d.Given {
			rate = ""
			continue
		}
		if o.isBolus(d) {
			continue
		}
		running := rate != ""
		sameRate := running && inAnHour(cmp.Or(d.Rate, rate), 1) == inAnHour(rate, 1)
		rate = cmp.Or(d.Rate, rate, o.Rate)
		f := flow{step: d, from: d.At, until: o.runsUntil(), perHour: inAnHour(rate, kg(d))}
		if f.perHour.value <= 0 || strings.Contains(rangeMarks.Replace(rate), "-") {
			continue
		}
		stated := bagIn(d.Dose.Dose, f.perHour.unit, kg(d))
		amountAlone := running && stated > 0 && d.Rate == "" && d.record.Field("resourceType") == "" // FHIR's status tells of a bolus
		f.bolus = amountAlone && read.tooSmallForABag(stated, bag, f.perHour.value)
		if !f.bolus && read.beginsBag(left, bag, f.perHour.value, sameRate) {
			bag = cmp.Or(stated, bagIn(o.Dose, f.perHour.unit, kg(d)), math.Inf(1))
			left = bag
		}
		if next := slices.IndexFunc(steps[i+1:], func(later *dose) bool { return !o.isBolus(later) }); next >= 0 {
			f.until = min(f.until, steps[i+1+next].At)
		}
		if hours := hoursBetween(f.from, f.until); hours*f.perHour.value < left {
			left -= hours * f.perHour.value
		} else {
			f.until, left = f.from+int64(left/f.perHour.value*float64(hour)), 0
		}
		if d.order != o && d.order != nil && !d.order.record.Struck { // an earlier order of its course has the time until this one
			f.from = max(f.from, o.record.Written())
		}
		f.until = max(f.from, f.until)
		all = append(all, f)
	}
	return all
}

// beginsBag reports whether a record that an infusion runs is of its next bag. Nobody restarts a bag, or changes its rate, for its
// last drops. A record that changes nothing is of the next bag unless most of the last is still there, and any other may be.
func (r reading) beginsBag(left, bag, perHour float64, sameRate bool) bool {
	lastDrops := min(bag/5, perHour/2)
	return left <= lastDrops || left <= bag/2 && (sameRate || r == atMost)
}

// tooSmallForABag compares an amount with the bag in use, which may be endless, and with what runs in half a day.
func (r reading) tooSmallForABag(stated, bag, perHour float64) bool {
	return stated <= min(bag/2, 12*perHour) || r == atMost && stated < bag
}

// isInfusion is false of a nil order.
func (o *order) isInfusion() bool { return o != nil && o.Shape == Infusion }

// isBolus reports whether a dose under an infusion was given beside it.
func (o *order) isBolus(d *dose) bool {
	return d.beside && d.Dose.Dose != "" && (o.Dose == "" || compareAmounts(d.Dose.Dose, o.Dose) != agree)
}

// bagIn reads how much a bag holds. It is zero if that is not written in a unit.
func bagIn(written, unit string, kg float64) float64 {
	if bag := mostOf(written, kg); bag.unit == unit {
		return bag.value
	}
	return 0
}

// runsUntil gives when an infusion's order has it end.
func (o *order) runsUntil() int64 {
	until := cmp.Or(o.EndsAt, forever)
	if o.Stopped || o.OnHold {
		until = min(until, o.stoppedAt)
	}
	return until
}

func hoursBetween(from, until int64) float64 { return float64(max(until-from, 0)) / float64(hour) }

// stepsOf gives the records that some flows account for. An amount in one that is flowing is its bag's, and is not given at once.
func stepsOf(flows []flow) (flowing, boluses map[*record.Record]bool) {
	flowing, boluses = map[*record.Record]bool{}, map[*record.Record]bool{}
	for _, f := range flows {
		flowing[f.step.record], boluses[f.step.record] = !f.bolus, f.bolus
	}
	return flowing, boluses
}

// flowsTowards gives the flows of a drug that count towards a daily maximum. A draft, if there is one, is among their steps.
func (l *List) flowsTowards(daily limit, drug *name, draft *dose, kg func(*dose) float64, read reading) (all []flow) {
	infusions := l.infusions
	if draft != nil && draft.order.isInfusion() && len(draft.order.doses) == 0 {
		infusions = append(slices.Clone(infusions), draft.order)
	}
	for _, o := range infusions {
		if !o.name.shares(drug) {
			continue
		}
		steps := o.doses
		if draft != nil && draft.order == o {
			steps = append(slices.Clone(steps), draft)
			slices.SortStableFunc(steps, func(a, b *dose) int { return cmp.Compare(a.At, b.At) })
		}
		for _, f := range o.flows(steps, kg, read) {
			if f.perHour.comparableTo(daily.most) && f.step.isOnly(drug) && l.table.countsTowards(daily, f.step) {
				all = append(all, f)
			}
		}
	}
	return all
}
