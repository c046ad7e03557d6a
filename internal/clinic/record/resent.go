package record

import (
	"bytes"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
)

// FHIR changes or withdraws a dose by sending it again under its id. The id alone does not show that two records are one
// dose, since two systems may use the same one, and a careless program may use one for all. So they must agree on the drug
// and the time too.

const administration = "MedicationAdministration"

// MayBeResent is true of every version of a FHIR dose, and is quicker than reading it.
func MayBeResent(e *event.Entry) bool {
	return KindOf(e.Kind) == KindDose && bytes.Contains(e.Body, []byte(administration))
}

// AdministrationID is the id that a FHIR dose has in its own system. It is empty for any other record.
func (r *Record) AdministrationID() string {
	if r.Kind != KindDose || r.Field("resourceType") != administration {
		return ""
	}
	return r.Field("id")
}

// DoseVersions gives the versions of each FHIR dose that has an id, in order. The last stands for them all.
func (h History) DoseVersions() []History { return h.doseVersions(h.corrected()) }

func (h History) doseVersions(corrected map[event.ID]bool) (doses []History) {
	underID := map[string][]int{}
	for _, r := range h {
		id := r.AdministrationID()
		if id == "" || corrected[r.ID] {
			continue
		}
		ofDrug := slices.DeleteFunc(slices.Clone(Tail(underID[id], LeastReach)), func(i int) bool { return !r.keepsDrugOf(doses[i][0]) })
		found := slices.IndexFunc(ofDrug, func(i int) bool { return r.hasTimeOf(doses[i][0]) || r.hasTimeOf(doses[i].Last()) })
		if last := len(ofDrug) - 1; found < 0 && last >= 0 {
			withdrawsTheOnly := last == 0 && r.EnteredInError() && r.Untimed()
			if withdrawsTheOnly || r.ends(doses[ofDrug[last]].Last()) {
				found = last
			}
		}
		if found < 0 {
			underID[id], doses = append(underID[id], len(doses)), append(doses, History{r})
		} else {
			doses[ofDrug[found]] = append(doses[ofDrug[found]], r)
		}
	}
	return doses
}

// markResent marks each version of a FHIR dose but the last.
func (h History) markResent(struck map[event.ID]bool) {
	for _, versions := range h.doseVersions(struck) {
		for _, r := range versions[:len(versions)-1] {
			struck[r.ID] = true
		}
	}
}

// keepsDrugOf reports whether a dose names the drug or the order of an earlier one, and no other. A withdrawal need name neither.
func (r *Record) keepsDrugOf(earlier *Record) bool {
	names := func(r *Record) [2]string { return [2]string{r.Drug(), r.Field("order", "request.reference")} }
	now, before := names(r), names(earlier)
	shared := r.EnteredInError() && now == [2]string{}
	for i := range now {
		if now[i] != "" && before[i] != "" {
			if shared = strings.EqualFold(now[i], before[i]); !shared {
				return false
			}
		}
	}
	return shared
}

// hasTimeOf reports whether two records state the same time. A date alone does not show that, since a day can have several doses.
func (r *Record) hasTimeOf(other *Record) bool {
	return !r.Untimed() && !other.Untimed() && r.At() == other.At() && !r.DatedByDay()
}

// ends reports whether a dose says what became of one that had lately been under way.
func (r *Record) ends(earlier *Record) bool {
	status := earlier.Field("status")
	since := r.At() - earlier.At()
	return (status == "in-progress" || status == "on-hold") && r.Field("status") != status && (!r.NotDone() || r.Untimed()) &&
		(since >= 0 || earlier.Untimed()) && max(since, -since) < DoseMatters.Milliseconds()
}
