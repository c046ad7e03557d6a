package app

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/service/english"
)

func TestPaperHasWhatStandsAndSaysWhatIsUnsaved(t *testing.T) {
	a := newOffline(t)
	const hour = 3_600_000
	start := now() - 10*hour
	write := func(kind string, hours int64, fields string) string {
		return a.write("P", kind, fmt.Sprintf(`"body":{"at":%d,%s}`, start+hours*hour, fields)).String()
	}
	write("register", 0, `"name":"Amina"`)
	write("drug_dose", 5, `"drug":"Morphine","dose":"5 mg"`)
	write("drug_dose", 1, `"drug":"morphine","dose":"10 mg"`) // from paper, later
	write("drug_dose", 6, `"drug":"morphine","dose":"2 mg","given":false,"reason":"asleep"`)
	mistake := write("drug_dose", 7, `"drug":"ketamine","dose":"50 mg"`)
	write("correction", 7, fmt.Sprintf(`"target":%q,"reason":"another patient"`, mistake))
	for i := range 7 {
		write("note", 8, fmt.Sprintf(`"text":"note %d"`, i))
	}
	write("discharge", 9, `"outcome":"transferred","to":"District hospital"`)

	paper := ask[Paper](a, "paper", `"P"`)
	if len(paper.Courses) != 1 {
		t.Fatalf("the courses are %+v", paper.Courses)
	}
	if c := paper.Courses[0]; c.Doses != 2 || c.First != start+hour || c.Last.At != start+5*hour || !strings.Contains(english.Of(c.Last.Text), "5 mg") {
		t.Errorf("morphine is %+v", c)
	}
	if paper.Arrived != start || paper.Discharge == nil || !strings.Contains(english.Of(paper.Discharge.Text), "District hospital") {
		t.Errorf("the stay is from %d to %+v", paper.Arrived, paper.Discharge)
	}
	if len(paper.Notes) != notesOnPaper || paper.EarlierNotes != 2 || english.Of(paper.Notes[4].Text) != "note 6" {
		t.Errorf("the notes are %+v, after %d", paper.Notes, paper.EarlierNotes)
	}
	if paper.Unsaved != 14 || paper.Complete || !strings.Contains(english.Of(paper.Lacks), "No server") {
		t.Errorf("it has %d unsaved, and says %q", paper.Unsaved, english.Of(paper.Lacks))
	}
}

func TestOnPaperADoseThatNamesOnlyItsOrderIsOfThatDrug(t *testing.T) {
	a := newOffline(t)
	a.write("P", "register", `"body":{"name":"Amina"}`)
	for _, drug := range []string{"morphine", "ceftriaxone"} {
		order := a.write("P", "drug_order", fmt.Sprintf(`"body":{"drug":%q,"every_h":4}`, drug))
		a.write("P", "drug_dose", fmt.Sprintf(`"body":{"drug":%q}`, drug))
		a.write("P", "drug_dose", fmt.Sprintf(`"body":{"order":%q}`, order.String()))
	}
	courses := ask[Paper](a, "paper", `"P"`).Courses
	if len(courses) != 2 || courses[0].Doses != 2 || courses[1].Doses != 2 || !strings.Contains(english.Of(courses[1].Last.Text), "ceftriaxone") {
		t.Errorf("the courses are %+v", courses)
	}
}
