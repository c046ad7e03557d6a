package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// unmerged gives the last of the merges that have been undone.
func (h history) unmerged() (merges history) {
	for _, r := range h {
		if r.Kind == KindMerge && r.Struck && !r.Missing {
			merges = append(merges, r)
		}
	}
	return tail(merges, mostTies)
}

// returnStops gives a stop, and its corrections, to the patient whose order it names, if it was written on another's
// wristband while the two were merged.
func (f *family) returnStops() {
	unmerged := f.all.unmerged()
	if len(unmerged) == 0 {
		return
	}
	byID := map[event.ID]*Record{}
	for _, r := range f.all {
		byID[r.ID] = r
	}
	onChartOf := func(r, subject *Record) bool {
		return slices.ContainsFunc(r.patientKeys(), func(key string) bool {
			return f.links.Survivor(KeyOf(key)) == f.links.Survivor(subject.band())
		})
	}
	for _, r := range f.all {
		subject := byID[r.subject()]
		follows := subject != nil && (r.Kind == KindOrder || subject.refiled != "" && !subject.movable())
		if follows && len(subject.patientKeys()) == 1 && !onChartOf(r, subject) && slices.ContainsFunc(unmerged, r.goesBy) {
			r.refileTo(subject.Key(PatientType))
		}
	}
}
