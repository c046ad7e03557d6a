package patientlist

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/service/sheet"
)

// answering reads a list as an operator does who makes the same choice for every question.
func answering(text, choice string) (List, error) {
	answers := sheet.Answers{}
	for {
		list, err := Read([]byte(text), "", answers, Site{Now: now})
		open := slices.IndexFunc(list.Questions, func(q sheet.Question) bool { return q.Answer == "" })
		if err != nil || open < 0 {
			return list, err
		}
		answers[list.Questions[open].ID] = choice
	}
}

// readOnceAnswered is readAs with an operator who tells the truth about each status. So a list fails if it is read wrongly
// without a question. A patient who has left must also be kept out while nobody has answered.
func readOnceAnswered(t *testing.T, lists map[string]string) {
	t.Helper()
	for text, want := range lists {
		truth := inCare
		if strings.Contains(want, "line ") {
			truth = left
		}
		answered, err := answering(text, truth)
		if got := describe(answered, err); !fits(got, want) {
			t.Errorf("%q is read as\n%s\nwant\n%s", text, got, want)
		}
		unanswered, _ := Read([]byte(text), "", nil, Site{Now: now})
		for i, p := range unanswered.Patients {
			if p.State != Refused && !p.sameAs(&answered.Patients[i]) {
				t.Errorf("%q: line %d is brought in before its question is answered", text, p.Line)
			}
		}
	}
}

func TestAStatusInASentenceIsReadAsItIsMeant(t *testing.T) {
	lists := map[string]string{}
	for _, cell := range []string{"Not stable - died", "D - Died of wounds", "D - passed away", "X - DOA", "3", "no longer with us"} {
		lists["ID,Status\n1,"+cell] = "line 2: Status: …"
	}
	for heading, cell := range map[string]string{
		"Condition": "Crushed toes - dead", "Status": "Admitted; DOA 03/01", "Caregiver status": "Aunt (deceased)",
		"Tetanus status": "Booster (expired 2019)", "DOD": "N/A (alive)",
	} {
		lists["ID,"+heading+"\n1,"+cell] = "1 note=" + heading + ": " + cell
	}
	lists["ID,Result\n1,Died"] = "line 2: Result: …"
	readOnceAnswered(t, lists)
}

func TestAnOrdinaryListRaisesNoQuestion(t *testing.T) {
	const text = "Wristband,Name,Sex,Status,Condition,Marital status,Village,Place of injury,Expected discharge date,Discharged,Pregnant,Notes\n" +
		"P-1,Ada,F,Admitted,left leg fracture,Widowed,Kisa,home,2026-03-20,No,Yes,\"hot, weak\nseen, treated\"\n" +
		"P-2,Bo,M,stable,good,Married,Kisa,road,,,N/A,\n" +
		"P-3,Cy,M,Died,,,,,,,,\n" +
		"P-4,Di,F,,,,,,,2026-03-01,No,\n"
	list, err := Read([]byte(text), "", nil, Site{Now: now})
	if err != nil || len(list.Questions) > 0 || list.Count(New) != 2 || list.Count(Refused) != 2 {
		t.Errorf("it asks %+v, and is read as\n%s", list.Questions, describe(list, err))
	}
}

func TestTheOperatorSaysWhetherAQuotationMarkHidesRows(t *testing.T) {
	for _, c := range []struct{ text, answer, want string }{
		{"Name,ID,Notes,Ward\nAda,1,\"numb\nBo,2,cut of 5\",A", "rows", "1 name=Ada note=numb\n2 name=Bo note=cut of 5\" ward=A"},
		{"Name,ID,Notes,Ward\nAda,1,\"numb\nBo,2,cut of 5\",A", "one-cell", "1 name=Ada note=numb Bo,2,cut of 5 ward=A"},
		{"ID\tNotes\tAllergies\n1\t\"numb\tegg\n2\tok\tlatex\n3\tcut of 5\"\tnone", "rows", "1 allergies=egg…\n2 allergies=latex…\n3 allergies=none…"},
		{"ID,Notes,Allergies\n1,\"numb,egg\n2,cut of 5\",none", "rows", "1 allergies=egg…\n2 allergies=none…"},
		{"ID,Notes,Allergies\n1,\"numb, egg\n2, cut of 5\",none", "rows", "1 allergies=egg…\n2 allergies=none…"},
		{"ID, Notes, Allergies\nP-1, \"numb, egg\nP-2, ok, 5\"", "rows", "P-1 allergies=egg…\nP-2 …"},
		{"Name;ID;Notes\nAda;1;\"numb\nBo;2;cut of 5\"", "rows", "1 name=Ada…\n2 name=Bo…"},
		{"Name, ID, Notes\nAda, 1, \"numb\nBo, 2, cut of 5\"", "rows", "1 name=Ada…\n2 name=Bo…"},
		{"Name,ID,Notes,Ward\nAda,1,\"numb\nBo,2,cut of 5\"", "rows", "1 name=Ada…\n2 name=Bo…"},
		{"ID,Notes,Allergies,Ward\n1,\"numb\n2,cut of 5\"", "rows", "1 note=numb\n2 …"},
		{"ID\tNotes\n1.\tok\n2.\t\"numb\n3.\tcut of 5\"", "rows", "1. note=ok\n2. note=numb\n3. …"},
		{"ID,Notes,Ward\nWard A\n1,\"numb,A\n2,cut of 5\",A", "rows", "line 2: …\n1 note=numb ward=A\n2 …"},
		{"ID,Notes\n1,\"a\n2,5\"\n3,\"b\n4,6\"", "rows", "1 note=a\n2 …\n3 note=b\n4 …"},
		{"ID,Name,Allergies\nP-1,Ada,\"penicillin,sulfa\nlatex,iodine,nuts\"", "one-cell", "P-1 allergies=penicillin,sulfa; latex,iodine,nuts name=Ada"},
		{"ID,Name,Notes\n1,Li,\"fluids\n1,000 ml\"", "one-cell", "1 name=Li note=fluids 1,000 ml"},
		{"ID,Name,Notes\n1,Li,\"Kisa\n12,Mill road\"", "one-cell", "1 name=Li note=Kisa 12,Mill road"},
		{"ID,Notes,Ward,Bed\n1,\"hot\nweak,pale\",A,2", "one-cell", "1 bed=2 note=hot weak,pale ward=A"},
		{"ID\tNotes\n1\t\"Plan:\n1.\tfluids\n•\tX-ray\"", "one-cell", "1 note=Plan: 1. fluids • X-ray"},
		{"Ward list, Monday\nID,Name,\"Sex\n(M,F)\",Ward\n1,Ada,F,A", "one-cell", "1 name=Ada sex=female ward=A"},
	} {
		if list, err := Read([]byte(c.text), "", nil, Site{Now: now}); len(list.Questions) == 0 || list.Count(New) > 0 {
			t.Errorf("with no answer, %q is read as\n%s", c.text, describe(list, err))
		}
		if got := describe(answering(c.text, c.answer)); !fits(got, c.want) {
			t.Errorf("as %s, %q is read as\n%s\nwant\n%s", c.answer, c.text, got, c.want)
		}
	}
	readAs(t, map[string]string{
		"ID,Notes,Allergies\n1,\"hot, weak\nseen, treated\",egg": "1 allergies=egg note=hot, weak seen, treated",
		"ID\tNotes\n1\t\"hot\nweak\"":                            "1 note=hot weak",
		"ID,Allergies\n1,\"penicillin\n\nlatex\"":                "1 allergies=penicillin; latex",
	})
}

func TestTheOperatorSaysWhatOtherValuesStandFor(t *testing.T) {
	for _, c := range []struct{ text, answer, want string }{
		{"ID,Triage\n1,P1\n2,p1\n3,green", "red", "1 triage=red\n2 triage=red\n3 triage=green"},
		{"ID,Triage\n1,later", notStated, "1 note=Triage: later"},
		{"ID,Sexo\n1,M", "female", "1 sex=female"},
		{"ID,Pregnant\n1,32 weeks\n2,no", "yes", "1 note=Pregnant: 32 weeks pregnant=yes\n2 note=Pregnant: no"},
		{"ID,Pregnancy test done\n1,yes", "no", "1 note=Pregnancy test done: yes"},
		{"ID,Triage\n1,P1", "purple", `"purple" is no answer to triage-p1-…`},
	} {
		list, err := answering(c.text, c.answer)
		if got := describe(list, err); !fits(got, c.want) || len(list.Questions) != 1 {
			t.Errorf("%q asks %+v, and is read as\n%s\nwant\n%s", c.text, list.Questions, got, c.want)
		}
	}
}

func TestTheOperatorSaysWhatAColumnMeans(t *testing.T) {
	for _, c := range []struct{ text, answer, want string }{
		{"No.,Name\n7,Ada", "column-1=wristband", "7 name=Ada"},
		{"ID,Name,Band code\n1,Ada,P-7", "column-3=wristband", "P-7 name=Ada note=ID: 1"},
		{"ID,Department,Tent\n1,Surgery,A", "column-3=ward", "1 note=Department: Surgery ward=A"},
		{"ID,Status\n1,refugee\n2,host", "column-2=text", "1 note=Status: refugee\n2 note=Status: host"},
		{"ID,Name,Phone\n1,Ada,555", "column-3=ignore", "1 name=Ada"},
		{"ID,Reacts to\n1,penicillin", "column-2=allergies", "1 allergies=penicillin"},
		{"ID,Now\n1,home\n2,admitted", "column-2=status", "line 2: …\n2 note=Now: admitted"},
		{"ID,Expecting\n1,Y", "column-2=pregnant", "1 note=Expecting: Y pregnant=yes"},
		{"ID,Name\n1,Ada", "column-2=surname", `"surname" is no answer to column-2…`},
	} {
		answers, _ := sheet.ParseAnswers([]string{c.answer})
		if got := describe(Read([]byte(c.text), "", answers, Site{Now: now})); !fits(got, c.want) {
			t.Errorf("with %s, %q is read as\n%s\nwant\n%s", c.answer, c.text, got, c.want)
		}
	}
}

func TestAnAnswerDoesNotPassToAnotherValue(t *testing.T) {
	first, _ := Read([]byte("ID,Status\n1,D+"), "", nil, Site{Now: now})
	edited, _ := Read([]byte("ID,Status\n1,D-"), "", sheet.Answers{first.Questions[0].ID: inCare}, Site{Now: now})
	if edited.Count(New) > 0 || !strings.Contains(strings.Join(edited.Notes, ""), "that answer is not used") {
		t.Errorf("got %+v", edited)
	}
}
