package clinic_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/english"
)

func TestANumberIsReadAsMeantOrRefused(t *testing.T) {
	for typed, want := range map[string]string{
		"0,5": "0.5", ",5": "0.5", " 37.5 ": "37.5", "0.125": "0.125", "1.2500": "1.25", "5000": "5000",
		"١٢٠": "120", "۳۷٫۵": "37.5", "१२०": "120", "৯৮": "98", "１２．５": "12.5", "\u200f٨٠": "80", "𝟡𝟘": "90",
		"5.000": "“5.000” could be read as 5 or as 5000: write one of those",
		"1,125": "“1,125” could be read as 1.1250 or as 1125: write one of those",
		"1 5":   "“1 5” is not a number", "1e3": "“1e3” is not a number", "1.2.3": "“1.2.3” is not a number", "": "“” is not a number",
	} {
		n, err := words.ParseNumber(typed)
		got := fmt.Sprint(n)
		if err != nil {
			got = english.Error(err).Error()
		}
		equal(t, typed, got, want)
	}
	s := clinictest.New()
	s.Write(1, "P", "drug_order", `{"every_h":"0,5"}`)
	equal(t, "an interval", patient(t, s, "P").Orders[0].EveryH, 0.5)
}

func TestWhatIsUnlikelyIsQuestionedAndKept(t *testing.T) {
	for _, c := range []struct{ kind, body, line, doubt string }{
		{"vitals", `{"gcs":1}`, "Vitals: GCS 1", "GCS 1 is outside 3 to 15"},
		{"vitals", `{"temp":"3,7"}`, "Vitals: temp 3,7", "temp 3.7 is outside 20 to 45"},
		{"vitals", `{"systolic":60,"diastolic":140}`, "Vitals: BP 60/140", "BP 60/140 does not have the higher number first"},
		{"drug_dose", `{"drug":"heparin","dose":"5.000 IU"}`, "Given: heparin 5.000 IU", "“5.000” could be read as 5 or as 5000"},
	} {
		s := clinictest.New()
		equal(t, "warning", warnings(t, s, c.kind, "%s", c.body), "Check: "+c.doubt+".")
		s.Write(1, "P", c.kind, "%s", c.body)
		equal(t, "line", english.Of(clinic.Describe(patient(t, s, "P").Timeline[0])), c.line+". Check: "+c.doubt)
	}
	equal(t, "an arrest", warnings(t, clinictest.New(), "vitals", `{"pulse":0,"systolic":0,"diastolic":0,"gcs":3}`), "")
}

func TestASurgeryShowsItsStartAndEndInTheSitesZone(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "surgery", `{"procedure":"laparotomy","start":"2026-03-01T00:10:00Z","end":"2026-03-01T01:45:00Z"}`)
	east := site(s)
	east.Zone = time.FixedZone("EAT", 3*3600)
	p, _ := east.Patient("P")
	equal(t, "line", english.Of(p.Surgeries[0].Text), "Surgery: laparotomy; from 1 Mar 2026 03:10 to 04:45 EAT")
}
