package clinic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func warningsAt(t *testing.T, at clinic.Site, s *clinictest.Story, kind, body string, args ...any) string {
	t.Helper()
	draft := event.Write{Entities: []event.Entity{clinictest.Entity("P")}, Kind: kind, Body: fmt.Appendf(nil, body, args...)}
	warnings, err := at.Check(draft, s.Now.UnixMilli())
	if err != nil {
		t.Fatal(err)
	}
	return strings.Join(english.Each(warnings.Texts()), " ")
}

func warnings(t *testing.T, s *clinictest.Story, kind, body string, args ...any) string {
	t.Helper()
	return warningsAt(t, site(s), s, kind, body, args...)
}

func TestAnAllergyWarnsByNameAndByClass(t *testing.T) {
	for _, c := range []struct {
		substance, drug string
		warns           bool
	}{
		{"Penicillin", "penicillin", true},
		{"Penicillin", "Benzylpenicillin 1.2 g", true},
		{"pénicilline", "Amoxicillin", true},
		{"penicilin, latex", "co-amoxiclav", true},
		{"PCN", "ceftriaxone", true},
		{"sulpha drugs", "Co-trimoxazole", true},
		{"NSAIDs", "ibuprofen", true},
		{"opioid", "Morphine sulfate", true},
		{"بنسلين", "بنسلين", true},
		{"sulfa", "morphine sulfate", false},
		{"diclofenac sodium", "ceftriaxone sodium", false},
		{"NA", "diclofenac Na", false},
		{"Penicillin", "gentamicin", false},
		{"latex", "ketamine", false},
	} {
		s := clinictest.New()
		s.Write(1, "P", "allergy", `{"substance":%q}`, c.substance)
		for _, kind := range []string{"drug_order", "drug_dose"} {
			got := warnings(t, s, kind, `{"drug":%q}`, c.drug)
			equal(t, c.drug+" under "+c.substance, strings.HasPrefix(got, "Allergic to "+c.substance), c.warns)
		}
		equal(t, "a dose that is withheld", warnings(t, s, "drug_dose", `{"drug":%q,"given":false}`, c.drug), "")
	}
}

func TestASiteHasItsOwnClasses(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "allergy", `{"substance":"quinine","reaction":"rash"}`)
	own := site(s)
	own.DrugClasses = "\ufeff# ours\r\nantimalarials: quinine; chloroquine\r\n"
	equal(t, "warning", warningsAt(t, own, s, "drug_dose", `{"drug":"chloroquine"}`),
		"Allergic to quinine (rash). Chloroquine is in the same class: antimalarials.")
	_, err := drugs.ParseTable("", "opioids: morphine\nquinine, chloroquine")
	equal(t, "a bad table names its line", strings.HasPrefix(fmt.Sprint(english.Error(err)), "line 2"), true)
}

func TestADoseWarnsOfWhatHappenedWhileItsFormWasOpen(t *testing.T) {
	for name, c := range map[string]struct {
		kind, body, want string
	}{
		"nothing":        {"note", `{"about":%q}`, ""},
		"given":          {"drug_dose", `{"order":%q,"due":1,"dose":"5 mg","by":"Li"}`, "This dose is early. Morphine 5 mg was given by Li at 02:01 on 1 Mar, 1 min before."},
		"given unnamed":  {"drug_dose", `{"drug":"Morphine","about":%q}`, "This dose is early."},
		"withheld":       {"drug_dose", `{"order":%q,"due":1,"given":false,"reason":"drowsy"}`, "recorded as not given: drowsy."},
		"stopped":        {"drug_order", `{"stop":%q}`, "The order for morphine has been stopped."},
		"left":           {"discharge", `{"outcome":"home","about":%q}`, "This patient was discharged (home) at 1 Mar 2026 02:01."},
		"died":           {"discharge", `{"outcome":"died","about":%q}`, "having died"},
		"allergy learnt": {"allergy", `{"substance":"codeine","about":%q}`, "Allergic to codeine. Morphine is in the same class: opioids."},
	} {
		s := clinictest.New()
		order := s.Write(1, "P", "drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
		s.Write(2, "P", c.kind, c.body, order)
		for _, draft := range []string{`{"order":%q,"due":1}`, `{"drug":"morphine","due":1,"about":%q}`} {
			if got := warnings(t, s, "drug_dose", draft, order); !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("%s, then %s: got %q, want %q", name, draft, got, c.want)
			}
		}
	}
}

func TestADoseOnTimeOrFromBeforeTheEndDrawsNoWarning(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	s.Now = s.Now.Add(215 * time.Minute)
	equal(t, "on time", warnings(t, s, "drug_dose", `{"order":%q}`, order), "")
	s.Now = s.Now.Add(2 * time.Hour)
	s.Write(1, "P", "drug_order", `{"stop":%q}`, order)
	s.Write(1, "P", "discharge", `{}`)
	equal(t, "from paper", warnings(t, s, "drug_dose", `{"order":%q,"at":%d}`, order, ago(s, time.Hour)), "")
}

func TestADoseThatNamesNoOrderCountsAgainstTheOneThatFits(t *testing.T) {
	for name, c := range map[string]struct {
		order, dose string
		given, open bool
		dueAfter    time.Duration // the dose, or zero if none is due
	}{
		"a course":        {`{"drug":"morphine","every_h":4}`, `{"drug":"Morphine sulfate"}`, true, true, 4 * time.Hour},
		"one dose":        {`{"drug":"ketamine","dose":"20 mg"}`, `{"drug":"ketamine","dose":"20mg"}`, true, false, 0},
		"a part of it":    {`{"drug":"ketamine","dose":"20 mg"}`, `{"drug":"ketamine","dose":"5 mg"}`, true, true, 0},
		"another route":   {`{"drug":"ketamine","route":"IV"}`, `{"drug":"ketamine","route":"IM"}`, true, true, -time.Minute},
		"another salt":    {`{"drug":"potassium chloride"}`, `{"drug":"sodium chloride"}`, false, true, -time.Minute},
		"an earlier dose": {`{"drug":"ketamine"}`, `{"drug":"ketamine","at":"2026-03-01T01:30:00Z"}`, true, true, -time.Minute},
		"withheld":        {`{"drug":"ketamine"}`, `{"drug":"ketamine","given":false}`, false, true, 0},
	} {
		s := clinictest.New()
		s.Write(1, "P", "drug_order", "%s", c.order)
		var due []drugs.Due
		if c.dueAfter != 0 {
			due = []drugs.Due{{Drug: patient(t, s, "P").Orders[0].Drug, At: s.Now.Add(c.dueAfter).UnixMilli()}}
			due[0].After = s.Now.Add(min(c.dueAfter, 0)).UnixMilli() // the dose if it counts, or else the order
			due[0].Undosed = c.dueAfter < 0
		}
		s.Write(2, "P", "drug_dose", "%s", c.dose)
		p := patient(t, s, "P")
		for i := range due {
			due[i].Order, due[i].Slot = p.Orders[0].ID, p.Orders[0].Due
		}
		equal(t, name, []any{p.Orders[0].LastDose != 0, p.Orders[0].Open(), p.Due}, []any{c.given, c.open, due})
	}
}

func TestAWithheldOrderStaysUntilItIsGiven(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"cefazolin"}`)
	s.Write(1, "P", "drug_dose", `{"order":%q,"given":false,"reason":"no line"}`, order)
	o := patient(t, s, "P").Orders[0]
	equal(t, "withheld", []any{o.Open(), o.Withheld.Reason}, []any{true, "no line"})
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	equal(t, "open once given", patient(t, s, "P").Orders[0].Open(), false)
}

func TestDoubleDosesWithoutASharedSlot(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string
		alerts        []string
	}{
		"one by its order, one not": {`"order":%q,"due":1`, `"drug":"Morphine","about":%q`, []string{"dose"}},
		"two drugs":                 {`"order":%q,"due":1`, `"drug":"ketamine","about":%q`, nil},
		"two doses from paper":      {`"order":%q,"due":1,"at":"2026-02-28T20:00:00Z"`, `"order":%q,"due":1,"at":"2026-03-01T00:00:00Z"`, nil},
		"one dose typed up twice":   {`"order":%q,"due":1,"at":"2026-02-28T20:00:00Z"`, `"order":%q,"due":1,"at":"2026-02-28T20:00:00Z"`, []string{"dose"}},
	} {
		s := clinictest.New()
		order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
		s.Offline(2)
		s.Write(1, "P", "drug_dose", "{"+c.first+"}", order)
		s.Write(2, "P", "drug_dose", "{"+c.second+"}", order)
		equal(t, name, alertKinds(patient(t, s, "P")), c.alerts)
	}
}

func TestOrdersFromOtherSystems(t *testing.T) {
	for body, want := range map[string]string{
		`"status":"active","medicationReference":{"reference":"Medication/7","display":"Aspirin"}`:        "Aspirin, open true, due true",
		`"medicationReference":{"reference":"#m"},"contained":[{"id":"m","code":{"text":"Ceftriaxone"}}]`: "Ceftriaxone, open true, due true",
		`"medicationReference":{"reference":"Medication/7"}`:                                              "Medication/7, open true, due true",
		`"drug":"x","status":"on-hold"`:                                                                   "x, open true, due false",
		`"drug":"x","status":"entered-in-error"`:                                                          "x, open false, due false",
		`"drug":"x","doNotPerform":true`:                                                                  "x, open false, due false",
	} {
		s := clinictest.New()
		s.Write(0, "P", "drug_order", `{"resourceType":"MedicationRequest",%s}`, body)
		p := patient(t, s, "P")
		equal(t, body, fmt.Sprintf("%s, open %v, due %v", p.Orders[0].Drug, p.Orders[0].Open(), len(p.Due) > 0), want)
	}
}
