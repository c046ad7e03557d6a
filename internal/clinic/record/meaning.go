package record

import (
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/kinds"
)

// Units gives the label of each unit that a record names. Another system may write several bags as one transfusion.
func (r *Record) Units() (labels []string) {
	for _, e := range r.Entities {
		if TypeOf(e) == UnitType {
			labels = append(labels, e.Key)
		}
	}
	return labels
}

// EnteredInError reports whether the body is a FHIR resource that its own system has withdrawn.
func (r *Record) EnteredInError() bool { return r.Field("status") == "entered-in-error" }

// Band is the wristband that the record counts for, as KeyOf gives it.
func (r *Record) Band() string {
	if r.keyed == "" {
		r.keyed = KeyOf(r.Key(PatientType))
	}
	return r.keyed
}

// PatientKeys are the keys of all the patients that a record is on.
func (r *Record) PatientKeys() (keys []string) {
	if r.Refiled != "" {
		return []string{r.Refiled}
	}
	for _, e := range r.Entities {
		if TypeOf(e) == PatientType {
			keys = append(keys, e.Key)
		}
	}
	return keys
}

// NotDone reports whether the body is a FHIR resource that says that its care was never given.
func (r *Record) NotDone() bool { return r.Field("status") == "not-done" || r.EnteredInError() }

var procedureKinds = kinds.With(kinds.Procedure)

// procedureNotDone is NotDone for an operation or a transfusion, which then counts for nothing.
func (r *Record) procedureNotDone() bool {
	return slices.Contains(procedureKinds, r.Kind) && r.NotDone()
}

// Cleared gives the fields that a registration empties. It must list them, since a blank field is an absent one.
func (r *Record) Cleared() (names []string) {
	r.Get("clear").ForEach(func(_, name gjson.Result) bool {
		names = append(names, name.String())
		return true
	})
	return names
}

// Clears reports whether a registration empties a field.
func (r *Record) Clears(field string) bool { return slices.Contains(r.Cleared(), field) }

// Admits reports whether a registration says that someone has arrived, where others may only change a patient's details.
func (r *Record) Admits() bool { return r.Field("admit") == "true" }

// Stops reports whether the record stops an order.
func (r *Record) Stops() bool { return r.Kind == KindOrder && r.Field("stop") != "" }

// Carer is who was using the phone when a record was written on it, if the record says.
func (r *Record) Carer() string { return r.Field("recorder", "by") }

// Performers gives the names of those who, by a FHIR resource, gave or ordered its care.
func (r *Record) Performers() (names []string) {
	for _, name := range r.Get(fhir.Performers).Array() {
		names = append(names, name.Str)
	}
	return names
}

// Unfinished gives what a FHIR resource says of its care, unless that is simply that it was completed.
func (r *Record) Unfinished() string {
	if status := r.Field("status"); status != "completed" && r.Field("resourceType") != "" {
		return status
	}
	return ""
}

// Drug gives the drug that an order or a dose names.
func (r *Record) Drug() string { return r.Field("drug") }
