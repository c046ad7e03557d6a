package record

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lifeboat/internal/clinic/fhir"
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

// OlderThan reports whether FHIR's own marks put a version of a resource before another, whichever came first.
// A versionId need not be a number, and marks that disagree say nothing.
func (r *Record) OlderThan(other *Record) bool {
	byNumber := compareMarks(r, other, (*Record).versionNumber)
	byTime := compareMarks(r, other, func(r *Record) (int64, bool) { return r.Moment("meta.lastUpdated") })
	return byNumber+byTime < 0
}

func compareMarks(a, b *Record, mark func(*Record) (int64, bool)) int {
	ofA, hasA := mark(a)
	if ofB, hasB := mark(b); hasA && hasB {
		return cmp.Compare(ofA, ofB)
	}
	return 0
}

func (r *Record) versionNumber() (int64, bool) {
	n, err := strconv.ParseInt(r.Field("meta.versionId"), 10, 64)
	return n, err == nil
}

// Inherited reads a record or, if it leaves that out, the newest of the versions that it Replaced which does not.
func Inherited[T comparable](r *Record, read func(*Record) T) T {
	var none T
	value := read(r)
	for i := len(r.Replaced) - 1; i >= 0 && value == none; i-- {
		value = read(r.Replaced[i])
	}
	return value
}

// DoseVersions gives the versions of each FHIR dose that has an id, oldest first. The last stands for them all, so
// correcting that one withdraws the dose.
func (h History) DoseVersions() []History {
	struck := h.corrected()
	h.markOverruled(struck)
	return h.doseVersions(struck)
}

func (h History) doseVersions(corrected map[event.ID]bool) (doses []History) {
	// Up to 0.7.0 each version was shown as a dose, and staff corrected one of two to leave the other.
	withdrawn := map[event.ID]bool{}
	for _, r := range h {
		if r.Kind == KindCorrection && !corrected[r.ID] && r.Entry.Fields.WrittenWhile(event.VersionsJoined) {
			withdrawn[r.Subject()] = true
		}
	}
	underID, infused, mayRun := map[string][]int{}, sync.OnceValue(h.infused), sync.OnceValue(h.mayRun)
	for _, r := range h {
		id := r.AdministrationID()
		if id == "" || corrected[r.ID] && (!withdrawn[r.ID] || r.isOneStep(infused(), mayRun())) {
			continue
		}
		ofDrug := slices.DeleteFunc(slices.Clone(Tail(underID[id], LeastReach)), func(i int) bool {
			oldest := doses[i][0]
			return !r.keepsDrugOf(oldest) && (!r.OlderThan(oldest) || !oldest.keepsDrugOf(r))
		})
		found := slices.IndexFunc(ofDrug, func(i int) bool { return r.hasTimeOf(doses[i][0]) || r.hasTimeOf(doses[i].Last()) })
		if last := len(ofDrug) - 1; found < 0 && last >= 0 && r.isStepOf(doses[ofDrug[last]], last == 0) {
			found = last
		}
		if found < 0 {
			underID[id], doses = append(underID[id], len(doses)), append(doses, History{r})
		} else {
			versions := doses[ofDrug[found]]
			doses[ofDrug[found]] = slices.Insert(versions, r.placeAmong(versions), r)
		}
	}
	return doses
}

// placeAmong puts a version after those that came before it, unless they are newer.
func (r *Record) placeAmong(versions History) int {
	at := len(versions)
	if r.EnteredAfresh(versions) {
		return at
	}
	for at > max(len(versions)-LeastReach, 0) && r.OlderThan(versions[at-1]) {
		at--
	}
	return at
}

// EnteredAfresh reports whether a version has the number of an earlier one, and is no retry of it. Its numbers have begun again.
func (r *Record) EnteredAfresh(earlier History) (afresh bool) {
	number := r.Field("meta.versionId")
	if number == "" || r.Field("meta.lastUpdated") != "" { // which tells OlderThan as much
		return false
	}
	for _, other := range Tail(earlier, LeastReach) {
		if other.Field("meta.versionId") != number {
			continue
		}
		if afresh = true; bytes.Equal(r.Body, other.Body) {
			return false
		}
	}
	return afresh
}

// isOneStep reports whether correcting a version undoes only that: it withdraws or halts the dose, or reports on an infusion.
func (r *Record) isOneStep(infused, mayRun map[string]bool) bool {
	status, of := r.Field("status"), r.Field("order", fhir.Request)
	if _, onChart := infused[of]; !onChart && mayRun[r.AdministrationID()] {
		of = r.Drug()
	}
	return r.NotDone() || status == "stopped" || status == "on-hold" || infused[strings.ToLower(of)]
}

// infused says of each order's id, and of its drug in small letters, whether that is ordered to run at a rate.
func (h History) infused() map[string]bool {
	infused := map[string]bool{}
	for _, r := range h {
		if r.Kind != KindOrder {
			continue
		}
		dose := strings.ToLower(r.Field("dose"))
		hasRate := r.Field("rate") != "" || strings.Contains(dose, "/h") || strings.Contains(dose, "/min")
		runs, drug := strings.EqualFold(r.Field("shape"), "infusion") || hasRate && r.Field("every_h") == "", strings.ToLower(r.Drug())
		infused[r.ID.String()], infused[drug] = runs, runs || infused[drug]
	}
	delete(infused, "") // a stop names no drug
	return infused
}

// mayRun says of each FHIR dose's id whether it may be an infusion's. It is a bolus's if every version is a completed amount
// with no rate, which neither staff nor a referral have put under an order.
func (h History) mayRun() map[string]bool {
	mayRun, filed := map[string]bool{}, map[event.ID]bool{}
	for _, r := range h {
		if r.Kind == KindFiling {
			for _, id := range r.MovedRecords() {
				filed[id] = true
			}
		}
	}
	for _, r := range h {
		if id := r.AdministrationID(); id != "" {
			amount := r.Field("dose")
			hasRate := strings.Contains(amount, "/") || r.Field("rate") != ""
			mayRun[id] = mayRun[id] || r.Field("status") != "completed" || amount == "" || hasRate || filed[r.ID] || r.Field(FieldCourse) != ""
		}
	}
	return mayRun
}

// isStepOf reports whether a record goes on from the version before its place, or the one after goes on from it.
// A withdrawal that gives no time does so if there is only one dose that it can mean.
func (r *Record) isStepOf(versions History, only bool) bool {
	goesOn := func(later, earlier *Record) bool {
		return later.hasTimeOf(earlier) || later.ends(earlier) || only && later.EnteredInError() && later.Untimed()
	}
	at := r.placeAmong(versions)
	vacant := at == 0 || versions[at-1].OlderThan(r) // or else the numbers have begun again, for another dose
	return at > 0 && goesOn(r, versions[at-1]) || at < len(versions) && vacant && goesOn(versions[at], r)
}

// markResent marks each version of a FHIR dose but the last. It gives those that each last one Replaced.
func (h History) markResent(struck map[event.ID]bool) map[*Record]History {
	replaced := map[*Record]History{}
	for _, versions := range h.doseVersions(struck) {
		for _, r := range versions[:len(versions)-1] {
			if last := versions.Last(); !struck[r.ID] {
				replaced[last] = append(replaced[last], r)
			}
			struck[r.ID] = true
		}
	}
	return replaced
}

// keepsDrugOf reports whether a dose names the drug or the order of an earlier one, and no other. A withdrawal need name neither.
func (r *Record) keepsDrugOf(earlier *Record) bool {
	names := func(r *Record) [2]string { return [2]string{r.Drug(), r.Field("order", fhir.Request)} }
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
