package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
)

// Misdated gives the orders and doses whose times are in doubt, and decide when an open order is due.
func (l *List) Misdated() record.History { return l.misdated }

// doubtMisdated finds those, and doubts their orders.
func (l *List) doubtMisdated() {
	for _, r := range l.chart.History.Of(record.KindOrder) {
		if !undated(r) {
			continue
		}
		// A later dose says when the next is due, but not when the course ends.
		if o := cmp.Or(l.byID[r.ID], l.byID[r.Subject()]); o != nil && !o.Stopped && (o.EndsAt != 0 || r != o.record || !l.dosedAfter(o, r)) {
			l.doubtByClock(o, r)
		}
	}
	for _, d := range l.doses {
		if !undated(d.record) {
			continue
		}
		// Its date may be why it is under no order, or the wrong one.
		own := d.order.lastSending()
		for _, o := range append(slices.Clone(record.Tail(l.byDrug[d.name.key], record.LeastReach)), own) {
			if o != nil && (o == own || !d.named) && (o.Open() || o.EndsAt != 0 && !o.Stopped) && !l.dosedAfter(o, d.record) {
				l.doubtByClock(o, d.record)
			}
		}
	}
}

// undated is TimeInDoubt, and is also true of a time of care with no stamp to say whether it had come when it was written.
func undated(r *record.Record) bool { return r.TimeInDoubt() || r.Position.Seq == 0 && r.ClockJumped() }

// dosedAfter reports whether an order's last dose surely came after a record whose time is in doubt.
func (l *List) dosedAfter(o *order, r *record.Record) bool {
	last := o.lastKnown().Last()
	return last != r && l.chart.Knowledge.SurelyAfter(last, r)
}

func (l *List) doubtByClock(o *order, r *record.Record) {
	l.misdated = append(l.misdated, r)
	if !r.DatedAfterStamp() { // a date that is too late invites no second dose, and the server's clock may be the wrong one
		o.doubt(WhyClock)
	}
}
