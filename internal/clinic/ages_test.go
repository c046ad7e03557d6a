package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

// Each story is in March 2026.

func TestTheLaterOfAnAgeAndABirthDecides(t *testing.T) {
	for _, c := range []struct{ first, second, age, born, score string }{
		{`"born":"2019-01-01"`, `"age":"37"`, "37", "", "NEWS2"},
		{`"born":"2019-01-01"`, `"age":"adult"`, "adult", "", "NEWS2"},
		{`"born":"2010-06-01"`, `"age":"16"`, "16", "", "NEWS2"},
		{`"born":"1989-01-01"`, `"age":"6 months"`, "6 months", "", "PEWS"},
		{`"born":"1989-01-01"`, `"age":"infant"`, "infant", "", "PEWS"},
		{`"born":"1989-01-01"`, `"age":"40"`, "40", "1989-01-01", "NEWS2"},
		{`"born":"1989-01-01"`, `"age":"30-40"`, "30-40", "1989-01-01", "NEWS2"},
		{`"born":"2019-01-01"`, `"age":"7"`, "7", "2019-01-01", "PEWS"},
		{`"age":"37"`, `"born":"2019"`, "", "2019", "PEWS"},
		{`"age":"7","born":"2019-01-01"`, `"age":"37"`, "37", "", "NEWS2"},
		{`"sex":"female"`, `"age":"37","born":"2019-01-01"`, "37", "", "NEWS2"},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"name":"Gita",%s}`, c.first)
		s.Write(2, "P", "register", `{%s}`, c.second)
		s.Write(2, "P", "vitals", `{"pulse":190,"resp":70,"systolic":60}`)
		p := patient(t, s, "P")
		equal(t, c.first+" and "+c.second, []any{p.Age, p.Born, p.Flag.Name[:4], len(p.Alerts)}, []any{c.age, c.born, c.score[:4], 0})
	}
}

func TestAReturningPatientsAgeIsReadAsEverywhereElse(t *testing.T) {
	for pair, rivals := range map[[2]string]int{
		{`"age":"6 months"`, `"age":"7 months"`}: 0, {`"age":"2 days"`, `"age":"9 days"`}: 0, {`"age":"11 months"`, `"age":"1"`}: 0,
		{`"age":"about 40"`, `"age":"40"`}: 0, {`"age":"40 years"`, `"age":"٤٠"`}: 0, {`"age":"6/12"`, `"age":"infant"`}: 0,
		{`"age":"adult"`, `"age":"52"`}: 0, {`"age":"30-40"`, `"age":"41"`}: 0, {`"age":"not known"`, `"age":"41"`}: 0,
		{`"sex":"woman"`, `"sex":"F"`}: 0, {`"born":"2020-09-01"`, `"age":"4"`}: 0, {`"age":"40"`, `"born":"1989"`}: 0,
		{`"age":"6 months"`, `"age":"6"`}: 2, {`"age":"adult"`, `"age":"5"`}: 2, {`"age":"34 M"`, `"age":"3"`}: 2,
		{`"born":"2019-01-01"`, `"age":"37"`}: 2, {`"age":"37"`, `"born":"2019"`}: 2,
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"name":"Bikash",%s}`, pair[0])
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Write(1, "P", "register", `{"admit":true,"stay":"new","name":"Bikash",%s}`, pair[1])
		equal(t, pair[0]+" and "+pair[1], len(patient(t, s, "P").Rivals), rivals)
		s.Write(1, "P", "register", `{%s}`, pair[1])
		equal(t, "once staff have chosen "+pair[1], len(patient(t, s, "P").Rivals), 0)
	}
}
