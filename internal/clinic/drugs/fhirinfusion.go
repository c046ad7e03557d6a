package drugs

import (
	"slices"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
)

// withReportedChanges gives an infusion's doses, and a step for each halt or restart that a FHIR MedicationAdministration
// reports. One resource tells of the whole infusion: it is sent again as its status changes, often with the time of its start.
func withReportedChanges(doses []*dose) []*dose {
	steps := slices.Clone(doses)
	reports := map[string]*dose{} // the last under each id
	running := false
	for i, d := range doses {
		r, wasRunning := d.record, running
		running = d.Given
		if !d.Given || r.Field("resourceType") != "MedicationAdministration" {
			continue
		}
		status, earlier := r.Field("status"), reports[r.Field("id")]
		reports[r.Field("id")] = d
		end, ended := r.Moment(fhir.Ended)
		resent := earlier != nil && earlier.At == d.At
		was := ""
		if resent || earlier != nil && r.Field("id") != "" {
			was = earlier.record.Field("status")
		}
		change := *d
		if resent || r.Field(fhir.Began, fhir.Ended) != "" {
			change.At = max(d.At, r.Written())
		}
		switch {
		case status == "completed" && was == "" && wasRunning && d.Rate == "": // a bolus, beside the infusion
			d.beside = true
		// With neither an end nor an earlier report, "completed" is also how a start is recorded.
		case halts(status) || status == "completed" && (ended || was == "in-progress" || halts(was)):
			if ended {
				change.At = max(d.At, min(end, change.At))
			}
			change.Given, change.Reason = false, status
			if !handedOver(&change, doses[i+1:]) {
				steps, running = append(steps, &change), false
			}
		case resent && halts(was):
			steps = append(steps, &change)
		}
	}
	slices.SortStableFunc(steps, byGiving)
	return steps
}

func halts(status string) bool { return status == "on-hold" || status == "stopped" }

// handedOver reports whether another administration, such as the next bag's, had begun by the time that one was halted.
func handedOver(halt *dose, later []*dose) bool {
	return slices.ContainsFunc(record.Head(later, record.LeastReach), func(d *dose) bool {
		return d.At <= halt.At && d.record.Field("status") == "in-progress" && d.record.Field("id") != halt.record.Field("id")
	})
}
