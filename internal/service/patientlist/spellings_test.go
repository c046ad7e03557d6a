package patientlist

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/service/sheet"
)

func TestANearSpellingOfAWardIsAskedAboutAndOfAnAllergyIsNamed(t *testing.T) {
	const text = "Wristband,Ward,Allergies\nP-1,Resuss,eggs\nP-2,Surgical 2,asprin\nP-3,resus,zorbitol\nP-4,Annex B,not known"
	site := Site{Now: now, Wards: []string{"Resus", "Surgical 1", "Annex A"}}
	list, err := Read([]byte(text), "", nil, site)
	if err != nil || len(list.Questions) != 1 || list.Patients[0].State != Refused {
		t.Fatalf("the list is read as %+v: %v", list, err)
	}
	for answer, want := range map[string]string{"Resus": "Resus", asWritten: "Resuss"} {
		answered, _ := Read([]byte(text), "", sheet.Answers{list.Questions[0].ID: answer}, site)
		if got := answered.Patients[0].Fields["ward"]; got != want {
			t.Errorf("%s gives the ward %q", answer, got)
		}
	}
	table, _ := drugs.ParseTable("", "")
	if got := strings.Join(notesOfAllergies(list.inState(New), table), " "); !strings.HasSuffix(got, `: "asprin" (checked as aspirin), "zorbitol".`) {
		t.Errorf("the notes are %q", got)
	}
}
