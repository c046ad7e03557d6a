// Package wardscope chooses the charts that a ward's phones keep. It is apart from clinic, which knows of no roster.
package wardscope

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Keep is a phone.Scope. It keeps every entity that is not a patient, and each patient who is registered in the
// phone's ward or moves there. A patient registered with no ward belongs to the ward of the first author.
func Keep(e *event.Entry, entity int, author, self roster.Member) bool {
	kind := record.KindOf(e.Kind)
	if record.TypeOf(e.Entities[entity]) != record.PatientType || kind == record.KindSplit {
		return true // a split does not say which wards its patients are in
	}
	if kind == record.KindRegister || kind == record.KindMove {
		if ward := stays.PlaceOf(record.NewRecord(e)).Ward; ward != "" {
			return stays.SameWard(ward, self.Ward)
		}
	}
	// Counts start again in each term, so after a server's restart a patient may be kept by one more ward.
	first := entity < len(e.Counts) && e.Counts[entity] == 1
	return (first || kind == record.KindMerge) && stays.SameWard(author.Ward, self.Ward)
}
