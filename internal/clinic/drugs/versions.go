package drugs

import (
	"cmp"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// replaceVersions stops each FHIR order that has been sent again, which is FHIR's only way to change or stop one.
// Two systems may use the same id, so the versions must be of one drug too.
func (l *List) replaceVersions() {
	latest := map[[2]string]*order{}
	for _, o := range l.orders {
		resource := [2]string{o.record.Field("id"), o.drugKey}
		if resource[0] == "" || o.record.Field("resourceType") != "MedicationRequest" {
			continue
		}
		if earlier := latest[resource]; earlier != nil {
			earlier.Stopped, earlier.stop, earlier.stoppedAt = true, o.record, o.record.Written()
			o.lastVersion = earlier.record
		}
		latest[resource] = o
	}
}

// Versions gives the last two of each FHIR order that has been sent again. No other order replaces one by coming after it.
func (l *List) Versions() (pairs []record.History) {
	for _, o := range l.orders {
		if o.lastVersion != nil && o.stop == nil {
			pairs = append(pairs, record.History{o.lastVersion, o.record})
		}
	}
	return pairs
}

// raiseRetracted raises each given dose that FHIR has sent again as an error, or as not done. It counts until staff correct it:
// two systems may use one id, and a dose that was really given must not fall due again.
func (l *List) raiseRetracted(in *record.Inbox) {
	given := map[string]*record.Record{}
	for _, r := range l.chart.History.Of(record.KindDose) {
		if r.Field("resourceType") != "MedicationAdministration" || r.Field("id") == "" {
			continue
		}
		if earlier := given[r.Field("id")]; !r.NotDone() {
			given[r.Field("id")] = r
		} else if earlier != nil && l.table.drug(DrugOf(earlier)).key == l.table.drug(cmp.Or(DrugOf(r), DrugOf(earlier))).key {
			in.Raise(record.AlertDose, phrase.Say("alert.retracted"), record.History{earlier, r}, l.chart.Describe)
		}
	}
}
