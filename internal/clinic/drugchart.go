package clinic

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// A drugChart is a patient's orders and doses, both in history order, with each dose counted against its order.
type drugChart struct {
	orders  []Order
	doses   []Dose
	byTime  []*Dose
	byID    map[event.ID]*Order
	ordered map[event.ID]string // the drug of every order, struck ones too
	records record.History      // of the orders
	byDrug  map[string][]*Order // by key, in order of time
	doubted []record.History    // each order whose doses may be lost, with the last that is here
	keys    drugKeys
	amounts amounts
}

// A Due is the next dose of one order.
type Due struct {
	Drug string `json:"drug"`
	At   int64  `json:"at"`
}

func (p person) drugChart() *drugChart {
	c := &drugChart{
		orders: []Order{}, doses: []Dose{}, byID: map[event.ID]*Order{}, ordered: map[event.ID]string{},
		byDrug: map[string][]*Order{}, keys: drugKeys{}, amounts: amounts{},
	}
	for _, r := range p.History {
		if r.Kind == record.KindOrder && !r.Missing {
			c.ordered[r.ID] = DrugOf(r)
		}
	}
	c.readOrders(p.Of(record.KindOrder))
	c.lapse(p)
	for _, r := range p.Of(record.KindDose) {
		if !r.EnteredInError() {
			c.doses = append(c.doses, doseOf(r))
		}
	}
	for i := range c.doses {
		c.byTime = append(c.byTime, &c.doses[i])
	}
	slices.SortStableFunc(c.byTime, func(a, b *Dose) int { return cmp.Compare(a.At, b.At) })
	for _, d := range c.byTime {
		c.count(d)
	}
	c.spreadDoses()
	for i := range c.orders {
		o := &c.orders[i]
		if o.Stopped || o.OnHold {
			o.DueAt = 0
		}
		if o.Lapsed && o.spent { // it was carried out before the stay ended
			o.Lapsed = false
			o.Stopped = false
		}
	}
	c.doubtLostDoses(p.family)
	return c
}

// lapse stops the orders of a patient who has died, and those of a stay that another has followed.
func (c *drugChart) lapse(p person) {
	w := p.passage()
	death := w.death
	if death != nil && p.mayBeSeveral() {
		death = nil
	}
	for i, r := range c.records {
		if o, end := &c.orders[i], cmp.Or(w.endOf(r), death); end != nil && !o.Stopped {
			o.Stopped = true
			o.Lapsed = true
			o.stoppedAt = end.CareTime()
		}
	}
}

// open gives the records of the orders that are open.
func (c *drugChart) open() (open record.History) {
	for i, r := range c.records {
		if c.orders[i].Open() {
			open = append(open, r)
		}
	}
	return open
}

func (c *drugChart) readOrders(events record.History) {
	var stops record.History
	for _, r := range events {
		if r.Field("stop") != "" {
			stops = append(stops, r)
		} else {
			c.orders = append(c.orders, OrderOf(r))
			c.records = append(c.records, r)
		}
	}
	for i := range c.orders {
		o := &c.orders[i]
		key := c.keys.of(o.Drug)
		c.byID[o.ID] = o
		c.byDrug[key] = append(c.byDrug[key], o)
	}
	for _, orders := range c.byDrug {
		slices.SortStableFunc(orders, func(a, b *Order) int { return cmp.Compare(a.Time, b.Time) })
	}
	for _, stop := range stops {
		if o := c.byID[stop.Ref("stop")]; o != nil {
			o.Stopped = true
			o.stoppedAt = stop.At()
		}
	}
}

// count takes the next dose in time.
func (c *drugChart) count(d *Dose) {
	o := c.orderOf(d)
	switch {
	case o == nil:
	case d.Order == o.ID || o.Repeats() || c.amounts.same(o.Dose, d.Dose):
		d.Order = o.ID
		o.record(d)
	case d.Given: // the drug was given, but not the one dose that was ordered
		o.LastDose = d.At
	}
}

// orderOf gives the order that a dose names. For one that names none, it gives the order of that drug which fits best.
func (c *drugChart) orderOf(d *Dose) *Order {
	if d.Order != (event.ID{}) || d.Drug == "" {
		return c.byID[d.Order]
	}
	var best *Order
	bestFit := 0
	route := d.route()
	for _, o := range c.ordersNear(d) {
		if fit := c.fit(o, d, route); fit > bestFit {
			best = o
			bestFit = fit
		}
	}
	return best
}

// ordersNear gives the orders of a dose's drug or, if there are very many, those that were written nearest to it.
func (c *drugChart) ordersNear(d *Dose) []*Order {
	orders := c.byDrug[c.keys.of(d.Drug)]
	most := record.Reach(len(c.doses))
	if len(orders) <= most {
		return orders
	}
	next, _ := slices.BinarySearchFunc(orders, d.At, func(o *Order, at int64) int { return cmp.Compare(o.Time, at) })
	return orders[max(next-most, 0):min(next+most, len(orders))]
}

// fit says how well a dose of the order's drug suits it, from zero for not at all.
func (c *drugChart) fit(o *Order, d *Dose, route string) int {
	begun := o.Time < d.At+record.AtTheTime.Milliseconds()
	switch {
	case o.spent || !sameRoute(route, o.Route):
		return 0
	case o.Stopped && o.stoppedAt <= d.At:
		return 0
	case !begun && !o.Repeats():
		return 0 // a further dose was ordered
	case !begun:
		return 1 // the first dose of a course is often given before the course is written up
	case !c.amounts.same(o.Dose, d.Dose) && !o.Repeats():
		return 2
	case !c.amounts.same(o.Dose, d.Dose):
		return 3
	case o.Repeats():
		return 4
	}
	return 5
}

// amounts remembers how each amount reads. A long stay compares the same few, thousands of times.
type amounts map[string]amount

type amount struct {
	value float64
	unit  string
	plain bool
}

func (known amounts) of(written string) amount {
	a, read := known[written]
	if !read {
		a.value, a.unit, a.plain = words.Amount(written)
		known[written] = a
	}
	return a
}

// same is true unless both are given, and differ.
func (known amounts) same(a, b string) bool {
	if a == b || a == "" || b == "" {
		return true
	}
	first := known.of(a)
	second := known.of(b)
	if first.plain && second.plain {
		return first.value == second.value && strings.EqualFold(first.unit, second.unit)
	}
	return strings.EqualFold(a, b)
}

// record moves the order on past its next dose in time, given or withheld.
func (o *Order) record(d *Dose) {
	if n, err := strconv.Atoi(d.record.Field("due")); err == nil {
		o.Due = max(o.Due, n+1)
	} else {
		o.Due++
	}
	if d.Given {
		o.LastDose = d.At
		o.Withheld = nil
		o.spent = !o.Repeats()
	} else if !o.spent {
		o.Withheld = d
	}
	switch {
	case o.EveryH == 0:
		o.DueAt = 0
	case !d.Given && d.At > max(o.DueAt, d.record.Written()+o.every())+o.every()/2 && d.record.DatedAhead():
		// The doses before that one are still wanted.
	default:
		o.DueAt = max(o.DueAt, d.At+o.every())
	}
}

// due gives the doses that are scheduled, soonest first.
func (c *drugChart) due() []Due { return dueOf(c.orders) }

func dueOf(orders []Order) (all []Due) {
	for _, o := range orders {
		if o.DueAt != 0 {
			all = append(all, Due{Drug: o.Drug, At: o.DueAt})
		}
	}
	slices.SortStableFunc(all, func(a, b Due) int { return cmp.Compare(a.At, b.At) })
	return all
}

// drugOf is a dose's drug, which one that names its order may leave out.
func (c *drugChart) drugOf(d *Dose) string { return cmp.Or(d.Drug, c.ordered[d.Order]) }
