package identity

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// returnStops gives a stop, and its corrections, to the patient whose order it names, if it was written on another's
// wristband while the two were merged.
func (f *Family) returnStops() {
	unmerged := f.All.Unmerged()
	if len(unmerged) == 0 {
		return
	}
	byID := map[event.ID]*record.Record{}
	for _, r := range f.All {
		byID[r.ID] = r
	}
	onChartOf := func(r, subject *record.Record) bool {
		return slices.ContainsFunc(r.PatientKeys(), func(key string) bool {
			return f.links.Survivor(record.KeyOf(key)) == f.links.Survivor(subject.Band())
		})
	}
	for _, r := range f.All {
		subject := byID[r.Subject()]
		follows := subject != nil && (r.Kind == record.KindOrder || subject.Refiled != "" && !subject.Movable())
		if follows && len(subject.PatientKeys()) == 1 && !onChartOf(r, subject) && slices.ContainsFunc(unmerged, r.GoesBy) {
			r.RefileTo(subject.Key(record.PatientType))
		}
	}
}
