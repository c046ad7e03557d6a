package drugs

import "lifeboat/internal/clinic/record"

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
