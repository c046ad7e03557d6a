package fhir_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/clinic/fhir"
)

const (
	oneGram  = `"doseAndRate":[{"doseQuantity":{"value":1,"unit":"g"}}]`
	q8h      = oneGram + `,"route":{"text":"IV"},"timing":{"repeat":{"frequency":1,"period":8,"periodUnit":"h"}}`
	q8hPRN   = q8h + `,"asNeededBoolean":true`
	oneOff   = oneGram + `,"timing":{"repeat":{"count":1}}`
	infusion = `"doseAndRate":[{"rateQuantity":{"value":125,"unit":"mL/h"}}]`
)

func until(end string) string {
	return oneGram + fmt.Sprintf(`,"timing":{"repeat":{"period":8,"periodUnit":"h","boundsPeriod":{"end":%q}}}`, end)
}

func TestWordsBesideATimingAreReadToo(t *testing.T) {
	const twoDays = "every_h=8 end=2026-03-03T08:00:00Z"
	for _, c := range []struct{ structure, text, want string }{
		{q8h, "1 g IV q8h for 2 days for wound infection", twoDays},
		{q8h, "1 g IV q8h for 48 hours", twoDays},
		{q8h, "1 g IV q8h for 2 days then stop", twoDays},
		{q8h, "1 g IV q8h x 2 days, then review", twoDays},
		{q8h, "1 g IV toutes les 8 heures pendant 2 jours", twoDays},
		{q8h, "1 g vía IV cada 8 horas durante 2 días", twoDays},
		{q8h, "1 г в/в кожні 8 годин протягом 2 днів", twoDays},
		{q8h, "Inject 1 g into the vein every 8 (eight) hours for up to 2 days.", twoDays},
		{q8h, "1 g IV/IM tds in 100 ml 0.9% saline over 1 hour", "every_h=8"},
		{q8h, "1 g stat, then 8-hourly. Review after 48 hours.", "every_h=8"},
		{q8h, "1 g t.d.s. x 2/7 as directed (pneumonia)", twoDays},
		{q8h, "3 g/day in 3 divided doses", "every_h=8"},
		{q8h, "Cloxacillin 500 mg vial: 1 g q8h", "every_h=8"},
		{q8hPRN, "1 g IV q8h prn pain, max 2 g/day", "shape=as_needed every_h=8 max_daily=2 g"},
		{q8hPRN, "1 g q8h prn insomnia (not to exceed 2 g in 24 hours)", "shape=as_needed every_h=8 max_daily=2 g"},
		{q8hPRN, "1 g q8h as needed. Maximum 2 doses per day", "shape=as_needed every_h=8 max_daily=2 g"},
		{q8hPRN, "1 g q8h, max 2g/24h", "shape=as_needed every_h=8 max_daily=2 g"},
		{q8hPRN + `,"patientInstruction":"Do not take more than 2 g a day"`, "", "shape=as_needed every_h=8 max_daily=2 g"},
		{q8h + `,"patientInstruction":"Take it for 2 days, with plenty of rest"`, "", twoDays},
		{q8h + `,"patientInstruction":"Shake well before use. Do not stop without advice"`, "", "every_h=8"},
		{q8h, "1 g q8h SOS", "shape=as_needed every_h=8"},
		{q8h, "1 g cada 8 horas según necesidad", "shape=as_needed every_h=8"},
		{oneOff, "1 g IV once, before incision", ""},
		{oneOff, "1 g IV x 1 dose", ""},
		{infusion, "125 ml/hr, titrate to MAP > 65", ""},
		{until("2026-03-03"), "1 g q8h for 2 days", "every_h=8 end=2026-03-03"},
	} {
		body := fmt.Sprintf(request, fmt.Sprintf(`"text":%q,%s`, c.text, c.structure))
		if got := fields("drug_order", body, "shape", "every_h", "max_daily", "end", fhir.Unread); got != c.want {
			t.Errorf("%s with %s\n got %s\nwant %s", c.text, c.structure, got, c.want)
		}
	}
}

func TestWordsThatDisagreeOrAreNotUnderstoodLeaveAnOrderUnread(t *testing.T) {
	for structure, texts := range map[string][]string{
		q8h: {
			"1 g IV q8h x 3 doses", "1 g IV once, before incision", "1 g IM", "1 g q8h, start tomorrow", "HOLD until further notice",
			"1 g q8h for 2 days then 500 mg", "2 g stat then 1 g q8h", "1 g q8h until Monday", "1 g q8h until 12 March", "1 g q8h after surgery",
			"1 g q8h before surgery", "1 g q8h for infection start tomorrow", "1 g q8h until afebrile for 48 hours", "1 g q8h for 2 hours",
			"1 g q8h bei Bedarf", "1 g q8h on dialysis days", "1 g q8h at night", "2 g/day", "1 g/12h", "1 g q8h, hold if SBP < 100, only if febrile",
			"1 g q8h until the weekend", "1 g q8h for tomorrow's operation", "1 g q8h, review before giving", "1 g q8h monitor BP x 3 doses",
			"1 g q8h when able to swallow", "1 g q8h unless eating", "1 g q6-8h", "do not give", "gentamicin 1 g q8h", "3 x 500 mg q8h", "1 g q8h, check level then stop",
		},
		q8hPRN: {"1 g q8h prn, max 2 g", "1 g q8h prn, max 6 g a week", "1 g q8h prn, max 30 mg/kg/day", "1 g q8h prn if febrile max 2 g"},
		q8hPRN + `,"maxDosePerPeriod":{"numerator":{"value":3,"unit":"g"},"denominator":{"value":1,"code":"d"}}`: {"max 2 g/day"},
		q8h + `,"maxDosePerLifetime":{"value":3,"unit":"g"}`:                                                     {""},
		q8h + `,"maxDosePerAdministration":{"value":500,"unit":"mg"}`:                                            {""},
		q8h + `,"patientInstruction":"Start tomorrow"`:                                                           {""},
		q8h + `,"patientInstruction":"Take 2 g twice daily with plenty of rest"`:                                 {""},
		q8h + `,"additionalInstruction":[{"text":"Hold until seen by surgeon"}]`:                                 {""},
		q8h + `}],"note":[{"text":"HOLD until further notice"`:                                                   {""},
		oneOff:              {"1 g q8h for 5 days"},
		infusion:            {"200 ml/h"},
		until("2026-03-13"): {"1 g q8h for 2 days"},
		`"timing":{"code":{"text":"TID"},"repeat":{"count":1}}`:                                 {""},
		`"timing":{"code":{"text":"q8h from tomorrow"},"repeat":{"period":8,"periodUnit":"h"}}`: {""},
	} {
		for _, text := range texts {
			if body := fmt.Sprintf(request, fmt.Sprintf(`"text":%q,%s`, text, structure)); fields("drug_order", body, fhir.Unread) == "" {
				t.Errorf("%s with %s is read as %s", text, structure, fields("drug_order", body, "shape", "every_h", "max_daily", "end"))
			}
		}
	}
}

func TestAdviceThatChangesAnOrderLeavesItUnread(t *testing.T) {
	for advice, unread := range map[string]bool{
		"Not to be given until cultures are taken": true, "Wait until after surgery": true, "Only on dialysis days": true, "Give IM": true,
		"Give only three doses": true, "Twice daily with plenty of rest": true,
		"Take with or after food": false, "Stop taking and call a doctor if you get a rash": false, "Store below 25 °C": false,
		"Rinse the mouth after use": false, "May cause drowsiness. Avoid alcohol.": false,
	} {
		body := fmt.Sprintf(request, fmt.Sprintf(`"patientInstruction":%q,%s`, advice, q8h))
		if got := fields("drug_order", body, fhir.Unread); (got != "") != unread {
			t.Errorf("%s: got %q, want unread to be %v", advice, got, unread)
		}
	}
}

func TestANoteOrAdviceThatEndsAnOrderLeavesItUnread(t *testing.T) {
	for text, unread := range map[string]bool{
		"Withheld pending creatinine": true, "Discontinued": true, "Suspended": true, "Stopped, rash": true, "Cancelled by Dr Li": true, "D/C": true,
		"Withheld for creatinine > 200": true, "Review: discontinued": true, "Arrêté": true, "Suspendido": true, "Only if febrile": true,
		"Should be stopped if a rash appears": false, "Until the bleeding has stopped": false, "Call if the bleeding has not stopped": false,
		"Must not be stopped abruptly": false, "Started in theatre": false,
	} {
		for _, place := range []string{`,"patientInstruction":%q`, `,"additionalInstruction":[{"text":%q}]`, `}],"note":[{"text":%q`} {
			body := fmt.Sprintf(request, q8h+fmt.Sprintf(place, text))
			if got := fields("drug_order", body, fhir.Unread); (got != "") != unread {
				t.Errorf("%s in %s: got %q, want unread to be %v", text, place, got, unread)
			}
		}
	}
	if fields("drug_order", fmt.Sprintf(request, q8h+`,"text":"q8h, even days"`), fhir.Unread) == "" {
		t.Error("an order for even days is read as one for every day")
	}
}

func TestAnOrderMustAgreeWithANoteThatIsOnlyALength(t *testing.T) {
	for _, c := range []struct {
		structure, note string
		unread          bool
	}{
		{q8h, "For 2 days only", true}, {until("2026-03-13"), "For 2 days only", true}, {q8h + `,"text":"for 5 days"`, "For 2 days only", true},
		{until("2026-03-03"), "For 2 days only", false}, {q8h + `,"text":"for 2 days"`, "For 2 days only", false},
		{q8h, "Fever for 2 days", false}, {q8h, "Unwell for 2 days", false}, {q8h, "Infuse for 1 hour", false},
		{q8h, "If cultures are negative, narrow the cover", false}, {q8hPRN, "Only if febrile", false},
	} {
		body := fmt.Sprintf(request, c.structure+fmt.Sprintf(`}],"note":[{"text":%q`, c.note))
		if got := fields("drug_order", body, fhir.Unread); (got != "") != c.unread {
			t.Errorf("%s with %s: got %q, want unread to be %v", c.note, c.structure, got, c.unread)
		}
	}
}
