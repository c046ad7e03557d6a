package tasks

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// RaiseParted raises each open task that was marked as done, or answered, on another chart, from which a split or an undone merge has
// parted it. It stays open: whoever found no tourniquet on the wrong patient may have pressed Done.
func (o Open) RaiseParted(in *record.Inbox, relatives record.History, describe func(*record.Record) phrase.Phrase) {
	closings := map[event.ID]record.History{}
	for _, r := range relatives.Of(record.KindTask, record.KindLabs, record.KindXRay) {
		closings[ClosedBy(r)] = append(closings[ClosedBy(r)], r)
	}
	for _, t := range o.Recorded {
		for _, done := range record.Head(closings[t.Record], record.LeastReach) {
			if KindOf(done) == t.Kind {
				in.Raise(record.AlertParted, phrase.Label("alert.partedTask", done.Key(record.PatientType)), record.History{done}, describe)
			}
		}
	}
}
