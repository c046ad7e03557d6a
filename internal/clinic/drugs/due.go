package drugs

import (
	"cmp"
	"slices"
	"strconv"

	"lifeboat/internal/clinic/record"
)

// The answers to whether an order has a dose due.
const (
	DueYes     = "yes"
	DueNo      = "no"
	DueUnknown = "unknown"
)

// A Counted is a dose that counts towards a daily maximum, in that maximum's standard unit.
type Counted struct {
	At     int64   `json:"at"`
	Amount float64 `json:"amount"`
	Unit   string  `json:"unit"` // empty if the dose's amount could not be compared with the maximum
}

// schedule works out what has become of an order, and when it is next due, from the records that are here.
func (l *List) schedule(o *order) {
	for _, d := range o.doses {
		o.take(d)
	}
	ofDrug, counted := l.given[o.drugKey], l.dosesOf(o.name)
	o.LastDose = o.ownDose
	if len(ofDrug) > 0 {
		o.LastDose = ofDrug[len(ofDrug)-1].At
	}
	o.noteWantedFrom()
	var next int64
	switch o.Shape {
	case Once, Infusion:
		if len(o.doses) == 0 {
			next = o.wantedFrom
		}
	case Scheduled:
		next = o.nextOfCourse(ofDrug)
	case AsNeeded:
		if len(counted) > 0 && o.MinEveryH > 0 && !o.confirmedAfter(counted[len(counted)-1].record) {
			o.NotBefore = counted[len(counted)-1].At + o.interval()
		}
		o.NotBefore = max(o.NotBefore, o.confirmedNext())
	}
	if o.EndsAt != 0 && next >= o.EndsAt {
		o.Completed = true
	}
	if o.Completed && o.Lapsed { // it was carried out before its stay ended
		o.Stopped, o.Lapsed = false, false
	}
	if !o.Open() {
		o.NotBefore = 0
		if !o.Lapsed { // a patient may leave with an infusion running, and the summary must say so
			o.RunningSince, o.RunningRate = 0, ""
		}
		return
	}
	o.countTowardsMaximum(counted)
	if next != 0 && !o.OnHold {
		o.DueState, o.DueAt = DueYes, next
	}
}

// take moves an order on past its next dose in time.
func (o *order) take(d *dose) {
	if slot, err := strconv.Atoi(d.record.Field("due")); err == nil {
		o.Due = max(o.Due, slot+1)
	} else {
		o.Due++
	}
	switch {
	case d.Given:
		o.ownDose, o.Withheld = d.At, nil
		if rate := cmp.Or(d.Rate, o.RunningRate, o.Rate); o.Shape == Infusion && (o.RunningSince == 0 || rate != o.RunningRate) {
			o.RunningSince, o.RunningRate = d.At, rate
		}
	case !o.Completed:
		o.Withheld, o.RunningSince, o.RunningRate = &d.Dose, 0, ""
	}
}

// nextOfCourse gives the time of a scheduled order's next dose, which is one interval after the last that counts.
func (o *order) nextOfCourse(ofDrug []*dose) int64 {
	next := o.wantedFrom
	for _, d := range slices.Backward(o.doses) {
		if d.Given && !o.confirmedAfter(d.record) {
			next = max(next, d.At+o.interval())
			break
		}
	}
	for _, d := range slices.Backward(record.Tail(ofDrug, record.LeastReach)) {
		if o.waitsAfter(d) && !o.confirmedAfter(d.record) {
			next = max(next, d.At+o.interval())
			break
		}
	}
	for _, d := range o.doses {
		// A dose that is withheld beforehand counts only once it is the next, since those before it are still wanted.
		beforehand := d.At > d.record.Written()+record.AtTheTime.Milliseconds() // however late it was stamped
		if !d.Given && !o.confirmedAfter(d.record) && (!beforehand || d.At <= next+o.interval()/2) {
			next = max(next, d.At+o.interval())
		}
	}
	return next
}

// waitsAfter reports whether a course must wait for its interval after a dose of its drug. A dose of an order that runs
// beside it, such as a top-up or an evening's other amount, does not delay it.
func (o *order) waitsAfter(d *dose) bool {
	if waited, known := o.waitedAfter(d); known {
		return waited
	}
	return o.waitsAfterOwn(d)
}

// waitsAfterOwn is waitsAfter, by this site's orders alone.
func (o *order) waitsAfterOwn(d *dose) bool {
	cameTogether := d.order != nil && o.continues() && d.order.continues() && !o.hasReplaced(d) // whichever was continued first
	switch {
	case d.At <= o.Time && !cameTogether:
		return compareRoutes(d.asOrdered().Route, o.Route) != differ || o.hasReplaced(d) // a drug is often switched from one route to another
	case d.order == nil:
		return o.sharesRoute(d) && !d.isExtra()
	}
	return o.sharesRoute(d) && (o.hasReplaced(d) || o.sameRegimen(&d.order.Prescription))
}

func (o *order) sharesRoute(d *dose) bool {
	return compareRoutes(d.asOrdered().Route, o.Route) == agree
}

// hasReplaced reports whether a dose's order has ended, other than by the discharge that ended this one too.
func (o *order) hasReplaced(d *dose) bool {
	old := d.order
	if old == nil {
		return false
	}
	return old.Stopped && (!old.Lapsed || old.lapsedBy != o.lapsedBy) || old.record.Struck || old.EndsAt != 0 && old.EndsAt <= o.StartsAt
}

// isExtra reports whether staff have said that the dose is under no order.
func (d *dose) isExtra() bool { return d.named && d.Order == (Dose{}).Order }

// countTowardsMaximum lists the drug's doses in the 24 hours up to its last. If one more of an as-needed order would
// pass the daily maximum, that must wait until enough of them are a day old.
func (o *order) countTowardsMaximum(ofDrug []*dose) {
	most := parseAmount(o.MaxDaily)
	if most.unit == "" {
		return
	}
	total := amount{unit: most.unit}
	if next := parseAmount(o.Dose); next.comparableTo(most) {
		total = next
	}
	for _, d := range slices.Backward(record.Tail(ofDrug, 4*record.LeastReach)) {
		if d.At <= ofDrug[len(ofDrug)-1].At-day {
			break
		}
		given := d.amountOf(o.name)
		if !given.comparableTo(most) {
			given = amount{}
		}
		o.RecentDoses = append(o.RecentDoses, Counted{At: d.At, Amount: given.value, Unit: given.unit})
		if total.value += given.value; total.exceeds(most) && o.Shape == AsNeeded {
			o.NotBefore = max(o.NotBefore, d.At+day)
		}
	}
}
