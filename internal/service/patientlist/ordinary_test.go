package patientlist

import (
	"testing"
)

func TestAStatusInCodeSaysThatAPatientHasLeft(t *testing.T) {
	lists := map[string]string{
		"ID,Status\n1,in_care\n2,Homeless":    "1 note=Status: in_care\n2 note=Status: Homeless",
		"ID,Discharge type\n1,left_ama":       "line 2: Discharge type: …",
		"ID,Surgery outcome\n1,left-sided":    "1 note=Surgery outcome: left-sided",
		"ID,Outcome\n1,in_care\n2,left_alive": "1\nline 3: Outcome: …",
	}
	for _, cell := range []string{"died_in_hospital", "discharged_home", "transferred_out", "left_ama", "referred_out", "DischargedHome",
		"Transferred-HGR", "Referred:MSF", "Referred->Mulago", "Left-DAMA", "Home-discharge", "Sortie-CAM", "Décédés", "Fallecidos", "Sortis",
		"Died05/01", "Deaths", "Muertos", "Deceased_", "sent_home", "patient_died", "referred_to_surgeon", "Referred to surgeon at Kisa"} {
		lists["ID,Status\n1,"+cell] = `line 2: Status: "` + cell + `" says that this patient has left…`
	}
	readOnceAnswered(t, lists)
}

func TestADeathWithDetailsToComeOrANumberedStatusIsNotBroughtIn(t *testing.T) {
	lists := map[string]string{}
	for _, cell := range []string{"1 - Admitted", "3 - Referred to surgeon", "Transferred - in", "Transferred - from Mercy"} {
		lists["ID,Status\n1,"+cell] = "1 note=Status: " + cell
	}
	for _, c := range [][2]string{{"Date of death", "TBC"}, {"Date de décès", "en cours"}, {"Place of death", "on ward"},
		{"Status", "2 - Died"}, {"Status", "2 Died"}, {"Status", "(2) Died"}, {"Status", "4=Discharged"}, {"Status", "Transferred - Mercy Hospital"}} {
		lists["ID,"+c[0]+"\n1,"+c[1]] = "line 2: " + c[0] + ": …"
	}
	readOnceAnswered(t, lists)
}

func TestUsualWordsForAPatientInCareAreBroughtIn(t *testing.T) {
	lists := map[string]string{}
	for _, c := range [][2]string{{"Discharge notes", "likely in 2-3 days"}, {"Discharge medication", "paracetamol 1-2 tabs"},
		{"Discharge criteria", "afebrile 24-48h"}, {"Status", "Referred to surgeon"}, {"Status", "Referred to the physio"}, {"Status", "Left to theatre"},
		{"Cause of death", "None"}} {
		lists["ID,"+c[0]+"\n1,"+c[1]] = "1 note=" + c[0] + ": " + c[1]
	}
	for _, c := range [][2]string{{"Date de sortie", "En cours"}, {"Date de sortie", "Non sorti"}, {"Discharged on", "TBD"},
		{"Discharged (Y/N)", "Not discharged"}, {"Final outcome", "Under treatment"}} {
		lists["ID,"+c[0]+"\n1,"+c[1]] = "1"
	}
	for _, c := range [][2]string{{"Discharge notes", "3-1"}, {"Discharge notes", "3/1 with 1-2 tabs"}, {"Discharge notes", "2026-01-03 days later"},
		{"Time to death", "2-3 days"}, {"Cause of death", "TBD"}, {"Cause of death", "Pending"}, {"Status", "Referred to Kisa"}, {"Final outcome", "Stable"}} {
		lists["ID,"+c[0]+"\n1,"+c[1]] = "line 2: " + c[0] + ": …"
	}
	readOnceAnswered(t, lists)
}

func TestADateIsReadAsASpreadsheetShowsIt(t *testing.T) {
	lists := map[string]string{
		"ID,Date d'admission\n1,1er févr. 2026 10h30":    "1 arrived=2026-02-01T10:30:00+03:00",
		"ID,Date admitted\n1,28-Dec 10:30":               "1 arrived=2025-12-28T10:30:00+03:00",
		"ID,Date admitted\n1,11-Mar\n2,Jan-26":           "line 2: Date admitted: …\nline 3: Date admitted: …",
		"ID,Admitted\n1,5-Jan\n2,6-Jan\n3,02/03/2026":    "1 arrived=…\n2 arrived=…\nline 4: Admitted: \"02/03/2026\" could be…",
		"ID,DOB\n1,5 août 1990\n2,05-janv.-20\n3,5-Jan":  "1 born=1990-08-05\nline 3: DOB: \"05-janv.-20\" does not say which century…\nline 4: DOB: …",
		"ID,DOB\n1,5 de enero de 20\n2,5 de jui de 1990": "line 2: DOB: …\nline 3: DOB: …",
	}
	for _, cell := range []string{"5 janv. 2026", "05-janv.-26", "5 janvier 2026", "05-ene-26", "5 de enero de 2026", "5-Jan", "5 janv."} {
		lists["ID,Date admitted\n1,"+cell] = "1 arrived=2026-01-05T00:00:00+03:00"
	}
	readAs(t, lists)
}

func TestUsualUnitsAndNamesRefuseNoRow(t *testing.T) {
	readAs(t, map[string]string{
		"ID,Age,Age unit\n1,34,Year(s)\n2,6,Month(s)\n3,34,années": "1 age=34\n2 age=6 months\n3 age=34",
		"ID,Age,Unit\n1,6,Month(s)":                                "1 age=6 months",
		"ID,Surname\n1,SAME\n2,IDEM\n3,same":                       "1 name=SAME\n2 name=IDEM\nline 4: …",
		"ID,Unit,Dose,Unit\n1,A,10,mg":                             "1 note=Dose: 10; Unit: mg ward=A",
		"ID,Dose,Unit,Unit\n1,10,mg,A":                             "line 2: Columns 3 and 4…",
	})
}

func TestADeathUnderAnyCodeIsNotBroughtIn(t *testing.T) {
	lists := map[string]string{}
	for _, cell := range []string{"D - Died", "D-Died", "D Died", "(D) Died", "[X] Dead", "DD: Deceased", "D=Décédé", "F - Fallecido", "103 - Died",
		"E - Expired", "Inactive - Deceased", "Closed (died)", "OUT/Dead", "D - Died on ward", "D - Died 3/1", "D - Died (sepsis)", "D_Died",
		"D - Patient died", "D", "DC - Discharged", "T - Transferred out", "H - Home"} {
		lists["ID,Status\n1,"+cell] = `line 2: Status: "` + cell + `" says that this patient has left…`
	}
	for _, c := range [][2]string{{"DOD", "TBD"}, {"DOD", "last night"}, {"D.O.D.", "3/1"}, {"DOD (dd/mm/yyyy)", "TBC"}, {"Death certificate", "pending"}} {
		lists["ID,"+c[0]+"\n1,"+c[1]] = "line 2: " + c[0] + `: "` + c[1] + `" says that this patient has left…`
	}
	readOnceAnswered(t, lists)
}

func TestACodeForAPatientInCareIsBroughtIn(t *testing.T) {
	lists := map[string]string{}
	for _, c := range [][2]string{{"Status", "A - Admitted"}, {"Status", "D - Delayed"}, {"Status", "Non-deceased"}, {"Status", "Not dead"},
		{"Status", "Not-discharged"}, {"Status", "T - Transferred - in"}, {"Status", "R - Referred to surgeon"}, {"Status", "H - Home oxygen"},
		{"Condition", "Leg - left"}, {"Condition", "Burn - dead tissue"}, {"Condition", "near-death"}, {"Condition", "Stable; baby - died"},
		{"Condition", "Stable (mother: deceased)"}, {"Marital status", "D"}, {"Marital status", "Widow (deceased)"}, {"Father's status", "D - Died"},
		{"DOD", "-"}, {"DOD", "N/A"}, {"DOD", "alive"}, {"DOD", "still admitted"}, {"Expected DOD", "TBD"}, {"DoD ID", "AB"}, {"Risk of death", "TBD"}} {
		lists["ID,"+c[0]+"\n1,"+c[1]] = "1 note=" + c[0] + ": " + c[1]
	}
	readOnceAnswered(t, lists)
}
