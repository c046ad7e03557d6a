package referral

import (
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

// No receiver can tell these stories from harmless ones. journal/bugs/N716-struck-task-stands-elsewhere.md says why.

func TestAFirstFileFromASlowClockMakesNoDoseDueEarly(t *testing.T) {
	r, _ := newRegion(t)
	order := r.write(r.a, "P", "drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
	r.write(r.a, "P", "drug_dose", `{"order":%q}`, order)
	file := r.file(r.a, "P")
	r.wait(5 * time.Hour) // none of which has really passed
	r.continueOffer(r.b, r.b.admit(file).Patient)
	knownbug.Expect(t, "N716", !r.b.dueNow("P"), "a dose that was given minutes ago is due")
}

func TestAWristbandThatAnotherPhoneUsedMeanwhileIsNotShared(t *testing.T) {
	r, _ := newRegion(t)
	intake := r.b.plan(r.file(r.a, "P"))
	r.b.Offline(1)
	r.write(r.b, "P", "register", `{"alias":"Unknown man","admit":true,"ward":"B"}`)
	knownbug.Expect(t, "N716", r.b.carryOut(intake, 1).Patient != "P", "the two patients have one chart, with an alert")
}

// Nor can it tell this from a wrong merge of two relatives, as in TestAFileMergesNoChartsWithUnlikeNames.
func TestAPatientWhoWasRegisteredAgainUnderAnotherSpellingComesBackToTheirChart(t *testing.T) {
	r, _ := newRegion(t)
	r.send(r.a, "P", r.b)
	r.write(r.b, "Q", "register", `{"name":"Oumer","admit":true}`)
	r.write(r.b, "P Q", "merge", `{"into":"Q"}`)
	knownbug.Expect(t, "N1084", r.send(r.b, "Q", r.a) == "P", "they have a second chart, with an alert")
}

// These records are those of a wristband that changed hands, as in TestAnArrivalWithNoDetailsDoesNotMakeTheNextWearerTheSamePerson.
func TestAPatientWhomBothSitesNameAfterTheTransferKeepsOneChart(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "T", "register", `{"admit":true}`)
	r.send(r.a, "T", r.b)
	r.write(r.a, "T", "discharge", `{"outcome":"transferred"}`)
	r.write(r.b, "T", "register", `{"name":"Mohammed Haddad"}`)
	r.write(r.a, "T", "register", `{"name":"Muhammad Haddad"}`)
	knownbug.Expect(t, "N1195", r.send(r.a, "T", r.b) == "T", "they have a second chart, with an alert")
}
