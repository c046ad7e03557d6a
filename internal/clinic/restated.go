package clinic

import (
	"cmp"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// CareBegan is the time by which papers, exports and searches date a record: an operation's start, or a dose's giving.
func CareBegan(r *record.Record) int64 {
	if care := cmp.Or(r.Referred(), r); care.Descriptor().Lasts() {
		return care.Began()
	}
	return drugs.At(r)
}

// restatedVitals gives the sets of vital signs that a referral has stated again for a new stay, while an earlier record of
// the same reading stands. That is an earlier copy or, for a patient who has come back, this site's own.
func restatedVitals(h record.History, struck map[event.ID]bool) (again []event.ID) {
	foreign, stands := map[string]bool{}, map[string]bool{}
	for _, r := range h {
		if r.Kind != record.KindVitals || r.Origin() == "" {
			continue
		}
		reading := r.Identity()
		foreign[reading] = foreign[reading] || r.Origin() == reading // only a restatement's origin is numbered
		if struck[r.ID] {
			continue
		}
		if stands[reading] || !foreign[reading] && !struck[r.OriginalID()] {
			again = append(again, r.ID)
		}
		stands[reading] = true
	}
	return again
}
