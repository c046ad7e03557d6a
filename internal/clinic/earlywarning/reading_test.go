package earlywarning_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/english"
)

func TestASignIsScoredHoweverItIsWrittenOrFlaggedAsUnread(t *testing.T) {
	for _, c := range []struct{ body, flag, line string }{
		{`{"SpO2":80,"GCS":6}`, "NEWS2 6 high", "SpO2 80, GCS 6"},
		{`{"sp_o2":80}`, "NEWS2 3 medium", "SpO2 80"},
		{`{"Temp":370}`, "", "outside 20 to 45"},
		{`{"spo2":"80 %","oxygen":"4 L/min"}`, "NEWS2 5 medium", "4 L/min"},
		{`{"pulse":"١٥٠"}`, "NEWS2 3 medium", "pulse 150"},
		{`{"systolic":"60/40"}`, "NEWS2 0 medium", "Not understood: systolic 60/40"},
		{`{"pulse":{"value":150}}`, "NEWS2 0 medium", "Not understood: pulse"},
		{`{"spo2":840}`, "NEWS2 0 medium", "outside 30 to 100"},
		{`{"oxygen":"room air","temp":"37.2 °C","gcs":"15/15","resp":"n/a","pulse":null}`, "", "room air"},
		{`{"refill":"<2 s","temp":"Not taken"}`, "", "<2"},
		{`{"pain":"mild"}`, "", "Not understood: pain mild"},
	} {
		t.Run(c.body, func(t *testing.T) {
			s := clinictest.New()
			site := clinic.Site{Read: s.Read}
			const well = `{"pulse":70,"systolic":120,"resp":16,"spo2":98,"temp":37,"gcs":15,"oxygen":0}`
			s.Write(1, "P", "register", `{"admit":true,"age":"40"}`)
			s.Write(1, "P", "vitals", well)
			s.Write(1, "P", "vitals", "%s", c.body)
			expectFlag(t, site, c.flag)
			p, err := site.Patient("P")
			if err != nil {
				t.Fatal(err)
			}
			if line := english.Of(p.Timeline[2].Text); !strings.Contains(line, c.line) {
				t.Errorf("the line is %q, want %q in it", line, c.line)
			}
			s.Write(1, "P", "vitals", well)
			expectFlag(t, site, "")
		})
	}
}

func TestAPatientUnderToSortIsFlaggedOnlyBySignsSinceTheDischarge(t *testing.T) {
	s := clinictest.New()
	site := clinic.Site{Read: s.Read}
	s.Write(1, "P", "register", `{"admit":true,"age":"40"}`)
	s.Write(1, "P", "vitals", `{"pulse":150}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = s.Now.Add(8 * time.Hour)
	s.Write(0, "P", "vitals", `{"resp":16}`)
	expectFlag(t, site, "")
	s.Write(0, "P", "vitals", `{"gcs":6}`)
	expectFlag(t, site, "NEWS2 3 high")
}
