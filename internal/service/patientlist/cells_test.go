package patientlist

import (
	"slices"
	"strings"
	"testing"
)

// readAs wants each list to be understood as its lines. One that ends in … need only begin so.
func readAs(t *testing.T, lists map[string]string) {
	t.Helper()
	for text, want := range lists {
		if got := understood(text, ""); !fits(got, want) {
			t.Errorf("%q is read as\n%s\nwant\n%s", text, got, want)
		}
	}
}

func fits(got, want string) bool {
	return slices.EqualFunc(strings.Split(got, "\n"), strings.Split(want, "\n"), func(got, want string) bool {
		start, open := strings.CutSuffix(want, "…")
		return got == want || open && strings.HasPrefix(got, start)
	})
}

func TestAnAllergysHeadingKeepsItsMeaning(t *testing.T) {
	readAs(t, map[string]string{
		"ID,Penicillin allergy,Allergic to latex?\n1,Yes,No\n2,n,x":          "1 allergies=Penicillin note=Allergic to latex?: No\n2 allergies=latex note=Penicillin allergy: n",
		"ID,Allergy (Y/N)\n1,N\n2,Y\n3,No":                                   "1 allergies=none\n2 allergies=not named (Allergy (Y/N): Y)\n3 allergies=No",
		"ID;Allergie à la pénicilline\n1;oui":                                "1 allergies=pénicilline",
		"ID,Penicillin allergy\n1,rash\n2,NKDA":                              "1 allergies=Penicillin allergy: rash\n2 note=Penicillin allergy: NKDA",
		"ID,Allergies,Allergy reaction\n1,sulfa,rash":                        "1 allergies=sulfa; Allergy reaction: rash",
		"ID,Allergies (free text),Non-drug allergies\n1,sulfa,latex":         "1 allergies=sulfa; latex",
		"ID,Allergies (e.g. penicillin)\n1,latex":                            "1 allergies=latex",
		"ID,Date discharged,Status\n1,2026-01-05,\n2,,Died 05/01\n3,,in bed": "line 2: …\nline 3: …\n3 note=Status: in bed",
		"ID,Allergy-free,Non-allergic\n1,yes,yes":                            "1 note=Allergy-free: yes; Non-allergic: yes",
	})
}

func TestOneOddCellDoesNotDecideHowOthersAreRead(t *testing.T) {
	readAs(t, map[string]string{
		"ID,Sex\n1,H\n2,M":                                         "1 sex=male\n" + `line 3: Sex: "M" could be male or mujer…`,
		"ID,Sex\n1,H\n2,M\n3,woman":                                "1 sex=male\n2 sex=male\n3 sex=female",
		"ID,Sexe\n1,H\n2,M":                                        "1 sex=male\n2 sex=male",
		"ID,Sexo\n1,H\n2,M\n3,M":                                   "1 sex=male\nline 3: …\nline 4: …",
		"ID,Sexo\n1,H\n2,H\n3,M\n4,M":                              "1 sex=male\n2 sex=male\n3 sex=female\n4 sex=female",
		"ID,Sexo\n1,H\n2,H\n3,M\n4,F":                              "1 sex=male\n2 sex=male\nline 4: …\n4 sex=female",
		"ID,DOB\n1,03/04/1990\n2,12/40/1985":                       `line 2: DOB: "03/04/1990" could be…` + "\nline 3: …",
		"ID,DOB\n1,03/04/1990\n2,12/14/1085":                       "line 2: …\nline 3: …",
		"ID,DOB\n1,3/4/1990\n2,5/6/1990\n3,4/23/1990":              "line 2: …\nline 3: …\n3 born=1990-04-23",
		"ID,DOB\n1,3/4/1990\n2,5/6/1990\n3,13/4/1990\n4,14/4/1990": "1 born=1990-04-03\n2 born=1990-06-05\n3 …\n4 …",
	})
}

func TestARowIsReadOnlyByItsOwnHeadings(t *testing.T) {
	const first = "ID,Allergies,Complaint\n1,latex,cut\n"
	const cut = "1 allergies=latex complaint=cut\n"
	readAs(t, map[string]string{
		first + ",,\nID,Complaint,Allergies\n2,burns,penicillin":  cut + "line 5: It is under the headings on line 4…",
		first + "No.,Complaint,Allergies\n2,burns,penicillin":     cut + "line 4: It is under the headings on line 3…",
		first + "\ufeff\"id\",allergies,complaint\n2,egg,burns":   cut + "2 allergies=egg complaint=burns",
		first + ",Egg allergy,Allergic reaction\n3,egg,":          cut + "line 3: It has no wristband…\n3 allergies=egg",
		first + ",Egg allergy,Admitted":                           cut + "line 3: It reads as the headings of another table…",
		"ID,Name\n2,Bo\n" + first:                                 "line 2: It is under the headings on line 1…\n" + strings.TrimSpace(cut),
		"Ward: 3,ID: 17\n" + first + "2,allergic to egg,admitted": cut + "2 allergies=allergic to egg complaint=admitted",
		"ID,Name,Allergies\n1,Park, Zoé,\n2,Li,":                  "line 2: It has more cells than there are headings…\n2 name=Li",
	})
}

func TestASpreadsheetsOwnCellsAreNotTakenAtFaceValue(t *testing.T) {
	readAs(t, map[string]string{
		"ID,Bed\n=\"00417\",=\"01\"":                   "00417 bed=01",
		"ID,Name,Allergies\n1,#N/A,\n2,Li,#REF!":       `line 2: Name: "#N/A" is what is left of a formula…` + "\nline 3: Allergies…",
		"ID,Name\n417.0,Li":                            "line 2: The spreadsheet has changed its wristband…",
		"ID,Complaint\n1,#NOF?":                        "1 complaint=#NOF?",
		"ID,Patient #,Name\n1,5521,Cy":                 "1 name=Cy note=Patient #: 5521",
		"Patient #,Name\n5521,Cy":                      "5521 name=Cy",
		"ID,Age <5,Ward 3\n1,1,x":                      "1 note=Age <5: 1; Ward 3: x",
		"ID,Ward,Bed\n1,U,-\n2,?,N/A\n3,A,—\n4,A,none": "1 ward=U\n2\n3 ward=A\n4 ward=A",
	})
}

func TestOnlyAPatientInCareIsBroughtIn(t *testing.T) {
	readAs(t, map[string]string{
		"ID,Outcome\n1,Inpatient\n2,better": "1\n" + `line 3: Outcome: "better" needs an answer…`,
		"ID,Died\n1,no\n2,yes":              "1\n" + `line 3: Died: "yes" says that this patient has left…`,
		"ID,Status\n1,stable\n2,Deceased":   "1 note=Status: stable\nline 3: Status…",
		"ID,Name,Outcome\n1,Li,\n1,Li,died": "line 2: Line 3 has this wristband too…\nline 3: Outcome…",
	})
}
