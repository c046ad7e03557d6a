package patientlist

import (
	"testing"
)

func TestARowDoesNotMakeOnePatientOfTwo(t *testing.T) {
	const two = "line 1: columns 1 and 5 both have wristbands…"
	readAs(t, map[string]string{
		"ID,Name,Allergies,,ID,Name,Allergies\n1,Ada,none,,2,Bo,egg":        two,
		"ID,Name,Allergies,,Wristband,Name,Allergies\n1,Ada,none,,2,Bo,egg": two,
		"ID,Name,Allergies,,ID,Patient,Allergy\n1,Ada,none,,2,Bo,egg":       two,
		"ID,Name,Ward,Name\n1,Ada,A,Bo\n2,Cy,A,":                            "line 2: Columns 2 and 4 are both headed \"Name\"…\n2 name=Cy ward=A",
		"ID,Triage,Triage\n1,green,red\n2,red,Red\n3,,red":                  "line 2: Columns 2 and 3…\n2 note=Triage: Red triage=red\nline 4: …",
		"ID,Triage,Re-triage,Triage nurse\n1,green,red,\n2,red,,Bo":         "line 2: Re-triage…\n2 note=Triage nurse: Bo triage=red",
		"ID,Triage colour\n1,red":                                           "1 triage=red",
		"ID,Name,ID\n1,Ada,1":                                               "1 name=Ada note=ID: 1",
		"Wristband,Name,Notes,MRN,Notes\n1,Ada,a,77,b":                      "1 name=Ada note=a; MRN: 77; b",
		"ID,Name,Name,Allergy,Allergy\n1,Ada,Obi,egg,latex":                 "1 allergies=egg; latex name=Ada Obi",
		"ID,Diagnosis,Diagnosis,Ward,Unit\n1,cut,burn,A,Surgery":            "1 complaint=cut note=Diagnosis: burn; Unit: Surgery ward=A",
	})
}

func TestThoseWhoHaveLeftAreKnownUnderAnyUsualHeading(t *testing.T) {
	lists := map[string]string{}
	for heading, cell := range map[string]string{
		"Died (Y/N)": "Y", "Discharged (Y/N)": "Y", "Discharged on": "3 Jan", "Discharge date/time": "2026-01-03", "Date de sortie": "3/1",
		"Date de décès": "3/1", "Fecha de alta": "3/1", "Cause of death": "sepsis", "Discharged to": "family", "date_of_exit": "3/1",
		"Dead on arrival": "yes", "Discharge": "3/1/2026", "Died in theatre": "x", "Alive?": "no", "Transferred to": "Kisa",
	} {
		lists["ID,Name,"+heading+"\n1,Li,"+cell+"\n2,Bo,"] = "line 2: " + heading + ": …\n2 name=Bo"
	}
	for _, cell := range []string{"Transferred out", "Left AMA", "Décédé le 3/1", "DOA", "Died: 3/1", "Sent home", "Dado de alta", "Sortie", "left 3/1"} {
		lists["ID,Status\n1,"+cell] = "line 2: Status: …"
	}
	for heading, cell := range map[string]string{
		"Expected discharge date": "2026-03-20", "Date de sortie prévue": "20/3", "Wound discharge": "yes", "Discharge": "purulent",
		"Ready for discharge": "yes", "Mother deceased": "yes", "Fiebre alta": "si", "Exit wound": "yes", "Left": "x",
		"Transferred from": "Kisa", "Admission time": "10:30", "Status": "left leg in plaster", "Condition": "referred by the clinic",
		"Social status": "homeless", "Patient status": "not discharged",
	} {
		lists["ID,"+heading+"\n1,"+cell] = "1 note=" + heading + ": " + cell
	}
	lists["ID,Died (Y/N)\n1,N"] = "1"
	for _, heading := range []string{"Date d'admission", "Fecha de ingreso", "Admitted on", "Admission date/time"} {
		lists["ID,"+heading+"\n1,2026-03-09"] = "1 arrived=2026-03-09T00:00:00+03:00"
	}
	readOnceAnswered(t, lists)
}

func TestADittoMarkIsNoValue(t *testing.T) {
	lists := map[string]string{
		"ID,Status\n1,died\n2,〃":          "line 2: …\nline 3: Status: 〃 stands for the cell above…",
		"ID,Name\n1,Li\nditto,Bo":         "1 name=Li\nline 3: Its wristband…",
		"ID,Surname\n1,Idem\n2,idem":      "1 name=Idem\nline 3: …",
		"ID,Surname,Notes\n1,Do,as above": "1 name=Do note=as above",
	}
	for _, mark := range []string{`""""`, "〃", "”", "''", "Ditto", "idem", "same as above", "-do-", `-"-`} {
		lists["ID,Allergies\n1,egg\n2,"+mark] = "1 allergies=egg\nline 3: Allergies: …"
	}
	readAs(t, lists)
}

func TestAnAgeIsReadWithItsUnitAndItsBirth(t *testing.T) {
	readAs(t, map[string]string{
		"ID,Age,Age unit\n1,6,Months\n2,2,years\n3,9,\n4,6,M\n5,200,days": "1 age=6 months\n2 age=2\n3 age=9\n4 age=6 m\n5 age=200 days",
		"ID,Age,Age unit\n1,6,S\n2,6 months,years\n3,6 months,months":     "line 2: Age: its unit…\nline 3: Age…\n3 age=6 months",
		"ID,Age,Unit\n1,6,months":                               "1 age=6 months",
		"ID,Age,Unit,Ward\n1,6,M,A\n2,30,Y,A":                   "1 age=6 m ward=A\n2 age=30 ward=A",
		"ID,Age,Unit,Department\n1,6,months,A":                  "1 age=6 months ward=A",
		"ID;Âge;Unité d'âge\n1;6;mois":                          "1 age=6 mois",
		"ID,Age,Years/months\n1,6,months":                       "1 age=6 months",
		"ID,Age,Unit\n1,6,A\n2,7,D":                             "1 age=6 ward=A\n2 age=7 ward=D",
		"ID,Age,Ill for\n1,30,days":                             "1 age=30 note=Ill for: days",
		"ID,Age,Pregnant\n1,30,Y":                               "1 age=30 note=Pregnant: Y pregnant=yes",
		"ID,Age,Name,Unit\n1,6,Li,months":                       `line 2: Unit: "months" is not a ward…`,
		"ID,DOB\n1,1899-12-30\n2,1900-01-01":                    "line 2: DOB: nobody…\nline 3: DOB: nobody…",
		"ID,Age,DOB\n1,2,1970-01-01\n2,6,2025-09-01\n3,40,1980": "line 2: Its age, 2, does not fit…\nline 3: Its age…\n3 age=40 born=1980",
	})
}

func TestLettersInACodeTellOfNoDeath(t *testing.T) {
	lists := map[string]string{}
	for _, code := range []string{"b3f50dcd", "5d32dcd0", "dcd71452", "7RIP"} {
		lists["ID,Name,Notes\n1,Li,"+code] = "1 name=Li note=" + code
	}
	for _, remark := range []string{"DCD", "dcd3/1", "3/1died", "died14h30", "died0430"} {
		lists["ID,Name,Notes\n1,Li,"+remark] = "line 2: Notes: …"
	}
	readAs(t, lists)
}

func TestARemarkWithARarerWordForADeathIsAskedAbout(t *testing.T) {
	lists := map[string]string{}
	for _, remark := range []string{"succumbed overnight", "exitus", "загинув", "استشهد"} {
		lists["ID,Name,Notes\n1,Li,"+remark] = "line 2: Notes: …"
	}
	readAs(t, lists)
}
