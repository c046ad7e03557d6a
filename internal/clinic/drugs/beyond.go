package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// beyondItsOrder reports whether a dose came when its order no longer asked for any, so that a reason which was given there
// does not cover it. A last dose may be a little late. The dose must have an order.
func (l *List) beyondItsOrder(d *dose) bool {
	o, late := d.order, record.CloseCare.Milliseconds()
	switch {
	case o.record.Struck && d.At > l.strikeTime(o)+late:
		return true
	case o.Stopped && d.At > o.stoppedAt+late && !l.typedBeforeStop(d):
		return true
	case o.Shape == Once:
		first := slices.IndexFunc(o.doses, func(other *dose) bool { return other.Given })
		return first >= 0 && o.doses[first].record != d.record
	}
	return o.EndsAt != 0 && d.At > o.EndsAt+max(o.interval(), late)
}

// typedBeforeStop reports whether a dose was recorded while its order still stood. A stop or a discharge can be dated back.
func (l *List) typedBeforeStop(d *dose) bool {
	end := cmp.Or(d.order.stop, l.chart.StayEnd(d.order.record))
	return end != nil && max(d.At, d.record.Written()) < end.Written() && !l.chart.Knowledge.WroteAfter(d.record, end)
}

// strikeTime gives the time by which an order is known to have been struck.
func (l *List) strikeTime(o *order) int64 {
	if l.struckAt == nil {
		l.struckAt = map[event.ID]int64{}
		for _, r := range l.chart.History.Of(record.KindCorrection) {
			at := max(r.Written(), r.Entry.Stamped*1000)
			l.struckAt[r.Subject()] = min(cmp.Or(l.struckAt[r.Subject()], at), at)
		}
	}
	return cmp.Or(l.struckAt[o.ID], o.record.Written())
}
