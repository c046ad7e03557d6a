package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// A first file from a slow clock is the same as one that was long on the road. So whoever continues an order is asked when its
// next dose is, and that takes the place of what the doses that they had seen would give.

// CannotTell is what an order gives as its next dose if staff could not confirm that.
const CannotTell = "cannot_tell"

// WantedFrom is the earliest that a dose can be due. That is the order's start, unless it continues another site's: a dose that was
// late there is still late.
func (o Order) WantedFrom() int64 { return o.wantedFrom }

func (o *order) noteWantedFrom() {
	o.wantedFrom = o.StartsAt
	if !o.continues() {
		return
	}
	if since, stated := o.record.Moment(record.FieldSince); stated && !o.record.Get("start").Exists() {
		o.wantedFrom = since
	}
	o.wantedFrom = cmp.Or(o.confirmedNext(), o.wantedFrom)
}

// confirmedNext is the time that staff gave for the next dose. It is zero if they gave none, or a dose has since been given here.
func (o *order) confirmedNext() (at int64) {
	if o.continues() && !o.givenSinceContinued() {
		at, _ = o.record.Moment(record.FieldNextDose)
	}
	return at
}

func (o *order) givenSinceContinued() bool {
	return slices.ContainsFunc(record.Tail(o.doses, record.LeastReach), func(d *dose) bool {
		return d.Given && d.record.Origin() == "" && d.record.GoesBy(o.record)
	})
}

// confirmedAfter reports whether staff gave the time of the next dose in the knowledge of a record.
func (o *order) confirmedAfter(r *record.Record) bool {
	return o.continues() && record.IsMoment(o.record.Get(record.FieldNextDose)) && o.record.GoesBy(r)
}

// beforeConfirmed warns of a dose that comes well before the time that staff confirmed. The chart's last dose may seem long ago.
func (l *List) beforeConfirmed(d *dose) finding.Finding {
	if o := d.order; o != nil && o.confirmedNext() > d.At+onTime {
		return finding.Danger(phrase.Say("warning.notBegun", "time", l.chart.Site.Date(o.confirmedNext())))
	}
	return finding.Finding{}
}

// doubtUnconfirmed doubts each order whose next time staff could not confirm, until it has had a dose here.
func (l *List) doubtUnconfirmed() {
	for _, o := range l.orders {
		if o.continues() && o.record.Field(record.FieldNextDose) == CannotTell && !o.givenSinceContinued() {
			o.doubt(WhyUnconfirmed)
		}
	}
}
