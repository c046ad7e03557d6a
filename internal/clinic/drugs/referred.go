package drugs

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// Orders that continue each other, from site to site and from stay to stay, are one course. This file has each go on as the
// last one stood: with its doses, its next time and its doubt.

// Course names the first order of those that this one continues, or else itself.
func (o Order) Course() string { return o.course }

// readCourses ties each order to its course. One that names another drug than its offer did begins its own.
func (l *List) readCourses() {
	offered, delays, lastSent := map[string]*name{}, map[string]map[string]bool{}, map[string]string{}
	for _, offer := range record.Offers(l.chart.History.Covers()...) {
		offered[offer.Origin] = l.drug(DrugOf(offer.Order))
		if delays[offer.Course] == nil {
			delays[offer.Course] = map[string]bool{}
		}
		lastSent[offer.Course] = offer.Last // even if it has none: a sender may have taken back its guess
		maps.Copy(delays[offer.Course], offer.Delays)
	}
	goesOn := map[string]bool{}
	for _, offer := range record.Offers(l.chart.History.NewestCovers()...) {
		goesOn[offer.Course] = goesOn[offer.Course] || !offer.PassedOn()
	}
	latest := map[string]*order{}
	for _, o := range l.orders {
		o.course = o.record.Course()
		if drug := offered[o.record.Field("continues")]; drug != nil && drug.listed && o.name.listed && drug.key != o.drugKey {
			o.course = o.ID.String()
		}
		o.delays, o.lastSent, o.goesOnElsewhere = delays[o.course], lastSent[o.course], goesOn[o.course]
		o.earlier, latest[o.course] = latest[o.course], o
	}
}

func (o *order) continues() bool { return o.record.Field("continues") != "" }

// continuing gives the latest order that is part of the same course as a referred dose, or nil.
func (l *List) continuing(d *dose) *order {
	course := d.record.Field(record.FieldCourse)
	if course == "" {
		return nil
	}
	for _, o := range slices.Backward(record.Tail(l.orders, record.Reach(len(l.doses)))) {
		if (!o.Stopped || d.At < o.stoppedAt) && o.course == course {
			return o
		}
	}
	return nil
}

// inheritDoses gives each order the last doses that its course had here, before the patient left. It also gets the one that
// was its last at the sender, which may be under another order here if either site typed the order again.
func (l *List) inheritDoses() {
	for _, o := range l.orders {
		own := len(o.doses)
		if earlier := cmp.Or(o.earlier, o.goesOnFrom()); earlier != nil && earlier.Stopped {
			for _, d := range record.Tail(earlier.doses, record.LeastReach) {
				if !d.guessedFor(o) {
					o.doses = append(o.doses, d)
				}
			}
		}
		for _, duplicate := range o.duplicates {
			for _, d := range record.Tail(duplicate.doses, record.LeastReach) {
				if l.chart.StayEnd(d.record) == l.chart.StayEnd(o.record) { // a corrected order is itself in no stay
					o.doses = append(o.doses, d)
				}
			}
		}
		if o.continues() && o.lastSent != "" {
			near := record.Tail(l.doses, record.Reach(len(l.orders)))
			if i := slices.IndexFunc(near, func(d *dose) bool { return d.record.Identity() == o.lastSent }); i >= 0 && !slices.Contains(o.doses, near[i]) {
				adopted := *near[i]
				adopted.Rate = cmp.Or(adopted.Rate, o.Rate)
				o.doses = append(o.doses, &adopted)
			}
		}
		if len(o.doses) > own {
			slices.SortFunc(o.doses, byGiving)
			o.Completed = o.Shape == Once && slices.ContainsFunc(o.doses, func(d *dose) bool { return d.Given })
		}
	}
}

// guessedFor reports whether a dose came from another course than that of the order which it is filed under, or from none
// and its sender's order did not wait after it.
func (d *dose) guessedFor(o *order) bool {
	if course := d.record.Field(record.FieldCourse); course != "" {
		return course != o.course
	}
	waited, known := o.delays[d.record.Identity()]
	return known && !waited && d.record.Origin() != ""
}

// keepOwnRates has an infusion that staff typed here take no rate from another course, when they start it and give none.
func (o *order) keepOwnRates() {
	rate, guessed := o.Rate, false
	for _, d := range o.doses {
		switch {
		case d.guessedFor(o):
			guessed = true
		case !d.Given:
			rate = o.Rate
		case d.Rate != "":
			rate = d.Rate
		case guessed && !o.continues():
			d.Rate = rate
		}
	}
}

// waitedAfter is waitsAfter for a dose that was given while another order stood for the course, here or at another site.
func (o *order) waitedAfter(d *dose) (waited, known bool) {
	if len(o.delays) > 0 {
		if said, known := o.delays[d.record.Identity()]; known {
			return said || o.hasReplaced(d) && d.order.stoppedAt > o.Time && o.sharesRoute(d), true
		}
	}
	for e, n := o.earlier, 0; e != nil && n < record.LeastReach; e, n = e.earlier, n+1 {
		if e.Time < d.At && d.At <= e.stoppedAt {
			return e.waitsAfterOwn(d), true
		}
	}
	return false, false
}

// Delays says whether a scheduled order waits after each of its drug's last doses, back to the one that it does wait after.
func (l *List) Delays(id event.ID) map[*record.Record]bool {
	o, delays := l.byID[id], map[*record.Record]bool{}
	if o.Shape != Scheduled {
		return nil
	}
	for _, d := range slices.Backward(record.Tail(l.given[o.drugKey], record.LeastReach)) {
		if delays[d.record] = d.order == o || o.waitsAfter(d) && !o.confirmedAfter(d.record); delays[d.record] {
			break
		}
	}
	return delays
}

// LastUnder gives the Identity of an order's last dose, given or withheld, or nothing.
func (l *List) LastUnder(id event.ID) string {
	if o := l.byID[id]; len(o.doses) > 0 {
		return o.lastKnown().Last().Identity()
	}
	return ""
}

// MayHideDoseAt reports whether the order could by some time have had a dose that the chart does not show under it.
func (o Order) MayHideDoseAt(now int64) bool {
	return o.ownDoubt || o.DosesUnknown && o.ExpectedAt-mostEarly <= now
}

// doubtReferred doubts each order whose referral's sender could not tell whether it had been given, until a dose settles that.
// An order that staff typed themselves is doubted if the unseen dose would have counted against it.
func (l *List) doubtReferred() {
	for _, offer := range record.Offers(l.chart.History.NewestCovers()...) {
		if offer.Order.Field(record.FieldDoubt) == "" {
			continue
		}
		cover, made := offer.Cover, offer.Cover.Made()
		settles := func(d *dose) bool { return d.At > made || d.record.Origin() == "" && d.record.GoesBy(cover) }
		for _, o := range record.Tail(l.byDrug[l.drug(DrugOf(offer.Order)).key], record.LeastReach) {
			retyped := !o.continues() && o.Shape == offer.Order.Field("shape") && o.Time < made+max(o.interval(), day)
			if o.Open() && (o.course == offer.Course || retyped) && !o.confirmedAfter(cover) && !slices.ContainsFunc(record.Tail(o.doses, 1), settles) {
				o.doubt(WhyReferred)
			}
		}
	}
}

// ofAnotherCourse reports whether a referred dose was under an order that this one cannot stand for. One of the same shape
// can, if staff at either site typed it again in place of continuing it.
func (d *dose) ofAnotherCourse(o *order) bool {
	shape := d.record.Field(record.FieldShape)
	return shape != "" && (shape != o.Shape || o.continues() || o.goesOnElsewhere)
}

// wasUnscheduled reports whether a referred dose was under an order that has no schedule. With no order here, it is an extra.
func (d *dose) wasUnscheduled() bool {
	shape := d.record.Field(record.FieldShape)
	return shape != "" && shape != Scheduled
}

// SameDrug reports whether two names are of one drug.
func (t *Table) SameDrug(a, b string) bool { return t.drug(a).key == t.drug(b).key }

// SameDrug goes by the table that the list was folded with.
func (l *List) SameDrug(a, b string) bool { return l.table.SameDrug(a, b) }

// SameOrder reports whether two prescriptions ask for the same. An infusion's rate is changed by its doses, so it may differ.
func SameOrder(a, b Prescription) bool {
	a.Rate, a.EndsAt, b.EndsAt = b.Rate, 0, 0
	return a.sameRegimen(&b) && a.MaxDaily == b.MaxDaily
}
