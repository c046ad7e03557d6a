package clinic_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
)

func TestAnInfusionRunsAsFHIRLastReportedIt(t *testing.T) {
	const (
		begun      = `"status":"in-progress","effectivePeriod":{"start":START}`
		held       = `"status":"on-hold","effectivePeriod":{"start":START}`
		nursesRate = ""
	)
	for name, c := range map[string]struct {
		reports []string
		runs    bool
	}{
		"begun":                        {[]string{begun}, true},
		"put on hold":                  {[]string{begun, `"status":"on-hold"`}, false},
		"stopped":                      {[]string{begun, `"status":"stopped","effectiveDateTime":NOW`}, false},
		"completed":                    {[]string{begun, `"status":"completed","effectivePeriod":{"start":START}`}, false},
		"completed under its id":       {[]string{`"id":"a",` + begun, `"id":"a","status":"completed"`}, false},
		"reported only once it ended":  {[]string{`"status":"completed","effectivePeriod":{"start":START,"end":NOW}`}, false},
		"a start, as exports give one": {[]string{`"status":"completed","effectiveDateTime":NOW`}, true},
		"held after a change of rate":  {[]string{begun, nursesRate, held}, false},
		"held and resumed":             {[]string{begun, held, begun}, true},
		"held, and resumed by a nurse": {[]string{begun, held, nursesRate}, true},
		"a second bag":                 {[]string{`"id":"a",` + begun, `"id":"b","status":"in-progress"`, `"id":"a","status":"completed","effectivePeriod":{"start":START,"end":LAST}`}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := clinictest.New()
			s.Write(0, "P", "register", `{"admit":true}`)
			order := s.Write(0, "P", "drug_order", `{"drug":"noradrenaline","rate":"5 ml/h"}`)
			quoted := func(at time.Time) string { return at.UTC().Format(`"` + time.RFC3339 + `"`) }
			start := s.Now.Add(time.Hour).Truncate(time.Second)
			for i, report := range c.reports {
				s.Now = start.Add(time.Duration(i) * time.Hour)
				if report == nursesRate {
					s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"8 ml/h"}`, order)
					continue
				}
				report = strings.NewReplacer("START", quoted(start), "NOW", quoted(s.Now), "LAST", quoted(s.Now.Add(-time.Hour))).Replace(report)
				s.Write(0, "P", "drug_dose", `{"resourceType":"MedicationAdministration",%s,"request":{"reference":"MedicationRequest/%s"}}`, report, order)
			}
			p := patient(t, s, "P")
			equal(t, "whether it runs, whether it was given, and the alerts",
				[]any{p.Orders[0].RunningSince != 0, p.Orders[0].LastDose != 0, len(p.Alerts)}, []any{c.runs, true, 0})
		})
	}
}

func TestABolusDoesNotHaltTheInfusionThatItIsGivenBeside(t *testing.T) {
	for _, start := range []string{`"resourceType":"MedicationAdministration","id":"a","status":"in-progress"`, `"rate":"5 ml/h"`} {
		s := clinictest.New()
		s.Write(0, "P", "register", `{"admit":true}`)
		order := s.Write(0, "P", "drug_order", `{"drug":"heparin","shape":"infusion","rate":"5 ml/h"}`)
		s.Write(0, "P", "drug_dose", `{%s,"order":%q}`, start, order)
		s.Now = s.Now.Add(time.Hour)
		s.Write(0, "P", "drug_dose", `{"resourceType":"MedicationAdministration","id":"b","status":"completed","effectivePeriod":{"start":%q,"end":%q},"order":%q}`,
			s.Now.Add(-3*time.Minute).Format(time.RFC3339), s.Now.Format(time.RFC3339), order)
		equal(t, "whether it runs", patient(t, s, "P").Orders[0].RunningSince != 0, true)
	}
}
