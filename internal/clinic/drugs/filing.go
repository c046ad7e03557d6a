package drugs

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// fileDoses puts each dose under its order, earliest first, since a dose that completes an order closes it to later ones.
func (l *List) fileDoses() {
	namesNoOrder := func(r *record.Record) bool { return r.Field("order") != NoOrder && r.Ref("order") == event.ID{} }
	filed := l.chart.Knowledge.AgreedFilings(slices.DeleteFunc(l.chart.History.Of(record.KindFiling), namesNoOrder), "order")
	lastUnnamed := map[string]int64{}
	similar := map[*name][]*order{}
	for _, d := range l.doses {
		filing := filed[d.ID]
		for _, r := range slices.Backward(d.record.Replaced) {
			filing = cmp.Or(filing, filed[r.ID])
		}
		if filing != nil && !d.named {
			d.Order, d.named = filing.Ref("order"), true
		}
		candidates := l.findOrder(d, similar)
		d.named = d.named || d.order == nil && len(candidates) == 0 && d.wasUnscheduled()
		for _, o := range candidates {
			d.CouldBe = append(d.CouldBe, o.ID)
			o = o.lastSending()
			o.unfiled = append(o.unfiled, d)
		}
		if o := d.order; o != nil {
			o.doses = append(o.doses, d)
			o.Completed = o.Completed || d.Given && o.Shape == Once
			o.hasUnnamed = o.hasUnnamed || !d.named
		}
		if !d.named {
			lastUnnamed[d.name.key] = d.At
		}
		for _, key := range d.drugKeys() {
			if d.Given && key != "" {
				l.given[key] = append(l.given[key], d)
			}
		}
	}
	l.inheritDoses()
	for _, o := range l.orders {
		o.lastUnnamed = lastUnnamed[o.drugKey]
		if o.Shape == Infusion {
			o.keepOwnRates()
			o.doses = withReportedChanges(withReplaced(o.doses))
			if len(o.doses) > 0 {
				l.infusions = append(l.infusions, o)
			}
		}
	}
}

// Filed gives the order of each dose whose own record does not name it.
func (l *List) Filed() map[event.ID]event.ID {
	filed := map[event.ID]event.ID{}
	for _, d := range l.doses {
		if d.Order != OrderOf(d.record) {
			filed[d.ID] = d.Order
		}
	}
	return filed
}

// drugKeys gives the drugs that a dose counts as: its order's, and the one that it names if that is another.
func (d *dose) drugKeys() []string {
	if d.order != nil && d.order.drugKey != d.name.key {
		return []string{d.order.drugKey, d.name.key}
	}
	return []string{d.name.key}
}

// findOrder gives a dose its order. If the dose names none, that is the one order which fits it best. If it cannot tell,
// it leaves the dose unfiled and returns the candidates. It remembers in similar which orders have a name like each drug's.
func (l *List) findOrder(d *dose, similar map[*name][]*order) (candidates []*order) {
	d.order = l.byID[d.Order]
	d.name = l.drug(d.asOrdered().Drug)
	if d.named {
		return nil
	}
	if o := l.requested(d); o != nil {
		d.order, d.Order, d.name, d.named = o, o.ID, o.name, true
		return nil
	}
	if d.name.key == "" {
		return nil
	}
	if o := l.continuing(d); o != nil {
		d.order, d.Order = o, o.ID
		return nil
	}
	if _, known := similar[d.name]; !known {
		similar[d.name] = l.ordersLike(d.name)
	}
	// A very long chart is searched only near the dose's time.
	orders, reach := similar[d.name], record.Reach(len(l.doses))
	next, _ := slices.BinarySearchFunc(orders, d.At, func(o *order, at int64) int { return cmp.Compare(o.Time, at) })
	candidates = l.bestFits(d, orders[max(next-reach, 0):min(next+reach, len(orders))])
	// A dose that was given delays all orders that say the same, so it does not matter which of them has it. It starts only one infusion,
	// and must not be spent on a single dose's order that may have ended.
	matters := func(o *order) bool {
		spent := o.Shape == Once && (l.mayHaveEnded(o) || l.mayHaveEnded(candidates[0]))
		return !d.Given || o.Shape == Infusion || spent || !o.sameRegimen(&candidates[0].Prescription)
	}
	near := func(o *order) bool { return l.fitOf(d, o) == nearFit }
	if len(candidates) == 0 || slices.ContainsFunc(candidates, near) || slices.ContainsFunc(candidates[1:], matters) {
		return record.Tail(candidates, record.LeastReach)
	}
	d.order, d.Order = candidates[0], candidates[0].ID
	return nil
}

// bestFits gives those of some orders that fit a dose best. An order that may have ended rules out no other.
func (l *List) bestFits(d *dose, orders []*order) (candidates []*order) {
	least := nearFit
	for _, o := range orders {
		quality := l.fitOf(d, o)
		if quality > least && !l.mayHaveEnded(o) {
			least = quality
			candidates = slices.DeleteFunc(candidates, func(earlier *order) bool { return l.fitOf(d, earlier) < least })
		}
		if quality >= least {
			candidates = append(candidates, o)
		}
	}
	return candidates
}

// mayHaveEnded reports whether an order that counts as open may belong to a stay that is over.
func (l *List) mayHaveEnded(o *order) bool { return l.chart.MayHaveEnded || l.chart.Unfiled(o.record) }

// ordersLike gives the orders of a drug, and of any drug whose name includes or is part of its name, in order of time.
func (l *List) ordersLike(drug *name) []*order {
	found := slices.Clone(l.byDrug[drug.key])
	if len(l.byDrug) <= record.Reach(len(l.doses)) {
		for orders := range maps.Values(l.byDrug) {
			if other := orders[0].name; drug.mayBe(other) {
				found = append(found, orders...)
			}
		}
	}
	slices.SortFunc(found, func(a, b *order) int { return cmp.Or(cmp.Compare(a.Time, b.Time), byWriting(a.record, b.record)) })
	return found
}

// A fit says how well a dose that names no order suits one.
type fit int

const (
	noFit       fit = iota
	nearFit         // it could be that order's, but only staff can say
	otherAmount     // it is a dose of that repeating order, of another amount than was ordered
	exactFit
)

func (l *List) fitOf(d *dose, o *order) fit {
	ended := o.Completed || o.Stopped && o.stoppedAt <= d.At || o.EndsAt != 0 && o.EndsAt+o.interval() <= d.At
	tooEarly := o.Time >= d.At+minute
	if ended || tooEarly && !l.clocksMayMislead(d.record, o.record) {
		return noFit
	}
	route := l.routes.between(d.Route, o.Route, compareRoutes)
	outsidePeriod := o.StartsAt > d.At+max(o.interval()/2, onTime) || o.EndsAt != 0 && o.EndsAt <= d.At
	otherManner := d.Rate != "" && o.Rate == "" || d.Rate == "" && o.Shape == Infusion // one is a bolus, and the other is not
	switch {
	case route == differ || d.ofAnotherCourse(o):
		return noFit
	case route == mayAgree || tooEarly || outsidePeriod || d.name.key != o.drugKey || otherManner:
		return nearFit
	case l.amounts.between(d.Dose.Dose, o.Dose, compareAmounts) == agree:
		return exactFit
	case o.Shape == Once:
		return nearFit
	}
	return otherAmount
}

// clocksMayMislead reports whether a dose may have followed an order that is dated later: one of their clocks is in doubt,
// or must have been wrong, since the dose's author had seen an order that it says was not yet written.
func (l *List) clocksMayMislead(dose, order *record.Record) bool {
	k := l.chart.Knowledge
	jumped := order.At()-dose.At() > record.CloseCare.Milliseconds() && k.MayBeLater(dose, order)
	return jumped || order.Time >= dose.Time+minute && k.WroteAfter(dose, order)
}
