package drugs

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
		}
		latest[resource] = o
	}
}
