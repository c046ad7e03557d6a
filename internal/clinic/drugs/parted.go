package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A split, or a merge that is undone, can leave a dose on one chart and its order on another. Either the dose really went
// to the other patient, or one of the two records was overlooked. Only staff can say which.

// adoptParted has each dose whose order is on another chart say for itself what was given, and count under an order here.
func (l *List) adoptParted() {
	away := map[event.ID]*record.Record{}
	for _, r := range l.chart.Relatives.Of(record.KindOrder) {
		away[r.ID] = r
	}
	for _, d := range l.doses {
		if r := away[d.Order]; r != nil && l.byID[d.Order] == nil {
			d.order = l.newOrder(r)
			d.Dose = d.asOrdered()
			d.order, d.Order, d.named = nil, event.ID{}, false
		}
	}
}

// doubtParted doubts each open order whose latest dose is on another chart, until somebody acknowledges that.
func (l *List) doubtParted() {
	away := l.chart.Relatives.Of(record.KindDose)
	if len(away) == 0 {
		return
	}
	for _, r := range slices.SortedFunc(slices.Values(away), record.ByTimeOfCare) {
		d := newDose(r)
		if o := l.byID[d.Order].lastSending(); o != nil && o.Open() && (len(o.doses) == 0 || byGiving(o.doses[len(o.doses)-1], d) < 0) {
			o.parted = record.History{o.record, r}
		}
	}
	acknowledged := l.chart.Site.NewInbox(event.Entity{}, l.chart.History).Acked
	for _, o := range l.orders {
		if o.parted != nil && !acknowledged[record.AlertID(record.AlertParted, o.parted)] {
			o.doubt(WhyParted)
		}
	}
}

func (l *List) raiseParted(in *record.Inbox) {
	for _, o := range l.orders {
		if o.parted != nil {
			in.Raise(record.AlertParted, phrase.Label("alert.parted", o.parted.Last().Key(record.PatientType)), o.parted, l.chart.Describe)
		}
	}
}
