package record

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/model/event"
)

// Staff correct an order or a dose, and not one message about it. Its system does not hear of that, and may send it again.

// ResourceID is the id that a FHIR order or dose has in its own system. It is empty for any other record.
func (r *Record) ResourceID() string {
	if r.Kind == KindOrder && r.Field("resourceType") == "MedicationRequest" {
		return r.Field("id")
	}
	return r.AdministrationID()
}

// markOverruled marks each version that only says again what staff had corrected by then, and gives it that correction.
// It is given what is corrected. A system that corrects its own record, and sends it again, means that.
func (h History) markOverruled(struck map[event.ID]bool) map[*Record]*Record {
	if len(struck) == 0 {
		return nil
	}
	byStaff := map[event.ID]*Record{}
	overruled, versions := map[*Record]*Record{}, map[[2]string]History{}
	for _, r := range h {
		if r.Kind == KindCorrection && !struck[r.ID] && !r.ByOutsider() {
			byStaff[r.Subject()] = r
		}
		id := r.ResourceID()
		if id == "" {
			continue
		}
		resource := [2]string{r.Kind, id}
		changedSince := false
		for _, earlier := range slices.Backward(Tail(versions[resource], LeastReach)) {
			same := r.SaysTheSameAs(earlier)
			// A system that has changed its word, and then changes it back, says something new. Its marks tell that from a retry.
			if correction := byStaff[earlier.ID]; correction != nil && same && !struck[r.ID] && r.isSurelyOneWith(earlier) && (!changedSince || r.hasMarksOf(earlier)) {
				struck[r.ID], overruled[r] = true, correction
			}
			changedSince = changedSince || !same
		}
		if overruled[r] == nil {
			versions[resource] = append(versions[resource], r)
		}
	}
	return overruled
}

// SaysTheSameAs reports whether two versions of an order or a dose agree in all that bears on care.
func (r *Record) SaysTheSameAs(other *Record) bool {
	return !slices.ContainsFunc([]string{
		"status", "dose", "rate", "at", "drug", "route", "order", "given", "intent", "doNotPerform", "shape", "every_h", "min_every_h",
		"max_daily", "start", "end", fhir.Unread, fhir.Remarks, fhir.Request, fhir.Ended,
	}, func(field string) bool { return !strings.EqualFold(r.Field(field), other.Field(field)) })
}

// isSurelyOneWith is false of two doses that only their id ties together. A careless program uses one id for all.
func (r *Record) isSurelyOneWith(other *Record) bool {
	return r.Kind != KindDose || r.NotDone() || r.hasTimeOf(other) || r.Field("meta.lastUpdated") != "" && r.hasMarksOf(other)
}

func (r *Record) hasMarksOf(other *Record) bool {
	marks := func(r *Record) [2]string { return [2]string{r.Field("meta.versionId"), r.Field("meta.lastUpdated")} }
	return marks(r) != [2]string{} && marks(r) == marks(other)
}

// MayBeVersionOf reports whether a dose has the id and the drug of an earlier one, and no time that tells them apart.
func (r *Record) MayBeVersionOf(earlier *Record) bool {
	timed := !r.Untimed() && !earlier.Untimed()
	return r.AdministrationID() == earlier.AdministrationID() && r.keepsDrugOf(earlier) && (!timed || r.At() == earlier.At() || r.ends(earlier))
}
