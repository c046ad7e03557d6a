package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
)

// A drug's last dose is its last dose, whichever order it was given under.

// spreadDoses tells each order of the doses of its drug that were not counted against it.
func (c *drugChart) spreadDoses() {
	given := map[string][]*Dose{} // by drug, in order of time
	for _, d := range c.byTime {
		for _, name := range slices.Compact([]string{c.keys.of(d.Drug), c.keys.of(c.ordered[d.Order])}) {
			if d.Given && name != "" {
				given[name] = append(given[name], d)
			}
		}
	}
	for i := range c.orders {
		o := &c.orders[i]
		o.ownDose = o.LastDose
		doses := given[c.keys.of(o.Drug)]
		if len(doses) == 0 {
			continue
		}
		o.LastDose = max(o.LastDose, doses[len(doses)-1].At)
		if o.EveryH == 0 || o.Stopped {
			continue
		}
		for _, d := range slices.Backward(record.Tail(doses, record.LeastReach)) {
			if c.putsOff(d, o) {
				o.DueAt = max(o.DueAt, d.At+o.every())
				break
			}
		}
	}
}

// putsOff reports whether a course's next dose must wait for its interval after a dose of the same drug. One that was
// ordered beside it, such as a top-up or an evening's other amount, does not delay it.
func (c *drugChart) putsOff(d *Dose, o *Order) bool {
	under := c.byID[d.Order]
	_, named := c.ordered[d.Order]
	replaced := named && (under == nil || under.Stopped)
	route := d.route()
	if under != nil {
		route = cmp.Or(route, under.Route)
	}
	switch {
	case d.At <= o.Time:
		return replaced || sameRoute(route, o.Route)
	case under == nil || under.Stopped:
		return sameRoute(route, o.Route)
	}
	return sameRoute(route, o.Route) && under.EveryH == o.EveryH && c.amounts.same(under.Dose, o.Dose)
}

func (d *Dose) route() string { return RouteOf(d.record) }

// A Course is the doses of one drug that were given, in order of time.
type Course struct {
	// Drug is its name, as the last dose or that dose's order gives it.
	Drug  string
	Doses []*record.Record
}

// courses groups the doses that were given. One whose drug is not known stands alone.
func (c *drugChart) courses() (all []Course) {
	index := map[string]int{}
	for _, d := range c.byTime {
		if !d.Given {
			continue
		}
		key := c.keys.of(cmp.Or(c.ordered[d.Order], d.Drug))
		if _, met := index[key]; !met || key == "" {
			index[key] = len(all)
			all = append(all, Course{})
		}
		course := &all[index[key]]
		course.Drug = c.drugOf(d)
		course.Doses = append(course.Doses, d.record)
	}
	return all
}
