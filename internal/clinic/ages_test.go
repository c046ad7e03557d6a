package clinic_test

import (
	"slices"
	"testing"
	"time"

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
		{`"born":"1989-01-01"`, `"age":"37 M"`, "37 M", "1989-01-01", "NEWS2"},
		{`"born":"2025-09-01"`, `"age":"6 M"`, "6 M", "2025-09-01", "PEWS"},
		{`"born":"2025-04-01"`, `"age":"2 days"`, "2 days", "", "PEWS"},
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
		{`"age":"2 days"`, `"age":"12 months"`}: 2, {`"age":"11 months"`, `"age":"newborn"`}: 2, {`"age":"2 days"`, `"age":"1"`}: 2,
		{`"born":"2025-04-01"`, `"age":"2 days"`}: 2, {`"born":"2019-01-01"`, `"age":"37 M"`}: 2,
		{`"age":"<1"`, `"age":"10 months"`}: 0, {`"age":"infant"`, `"age":"10 months"`}: 0, {`"age":"1y 6m"`, `"age":"18 months"`}: 0,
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

func TestABabyWhoReturnsHasGrown(t *testing.T) {
	for _, age := range []string{"6 months", "2 days"} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"name":"Bikash","age":"2 days","born":"2026-02-27"}`)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.AddDate(0, 6, 0)
		s.Write(1, "P", "register", `{"admit":true,"stay":"new","name":"Bikash","age":%q}`, age)
		p := patient(t, s, "P")
		equal(t, age, []any{p.Born, len(p.Alerts)}, []any{"2026-02-27", 0})
	}
}

func TestAnAgeAndABirthAreInDisputeUntilSomebodyHasSeenBoth(t *testing.T) {
	for _, c := range []struct{ first, second, age, born string }{
		{`"age":"about 18"`, `"born":"2013-01-01"`, "", "2013-01-01"},
		{`"born":"2019-01-01"`, `"age":"37"`, "37", ""},
		{`"sex":"female"`, `"age":"37","born":"2019-01-01"`, "37", ""},
	} {
		for _, into := range []string{"P", "Q"} {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"admit":true,"name":"Nour",%s}`, c.first)
			s.Write(2, "Q", "register", `{"admit":true,"name":"Nour",%s}`, c.second)
			s.Write(1, map[string]string{"P": "Q P", "Q": "P Q"}[into], "merge", `{"into":%q}`, into)
			p := patient(t, s, into)
			equal(t, c.second+" into "+into, []any{p.Age, p.Born, alertKinds(p)}, []any{c.age, c.born, []string{"age"}})
			s.Write(1, into, "register", `{"age":"13"}`)
			p = patient(t, s, into)
			equal(t, "once staff have chosen", []any{p.Age, p.Born, len(p.Alerts)}, []any{"13", c.born, 0})
		}
	}
}

func TestAnUnknownAdultsGuessedAgeGivesWayToTheirBirth(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"name":"Omar","born":"1980-01-01"}`)
	s.Write(2, "Q", "register", `{"admit":true,"age":"about 30"}`)
	s.Write(1, "P Q", "merge", `{"into":"Q"}`)
	p := patient(t, s, "Q")
	equal(t, "age, birth and alerts", []any{p.Age, p.Born, len(p.Alerts)}, []any{"", "1980-01-01", 0})
}

func TestAnUnreadAgeIsNotScoredByTheBirthThatItCorrects(t *testing.T) {
	for _, age := range []string{"37 M", "37F", "old man", "aged 37", "37½"} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"name":"Omar","born":"2019-01-01"}`)
		s.Write(2, "P", "register", `{"age":%q}`, age)
		s.Write(2, "P", "vitals", `{"pulse":115,"resp":24,"spo2":95,"temp":38.5}`)
		p := patient(t, s, "P")
		equal(t, age, []any{p.Born, p.Flag != nil, alertKinds(p)}, []any{"", true, []string{"age"}})
	}
}

func TestAnUnreadAgeTakesAwayOnlyABirthThatItDoesNotFit(t *testing.T) {
	for _, age := range []string{"3½", "aged 3", "child", "small child", "niña", "طفل"} {
		for born, want := range map[string][]any{"2022-09-01": {"2022-09-01", true, 0}, "1989-01-01": {"", false, 1}} {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"admit":true,"name":"Mina","born":%q}`, born)
			s.Write(2, "P", "register", `{"age":%q}`, age)
			s.Write(2, "P", "vitals", `{"pulse":190,"resp":65,"spo2":88}`)
			p := patient(t, s, "P")
			equal(t, age+", born "+born, []any{p.Born, p.Flag.Name == "PEWS", len(p.Alerts)}, want)
		}
	}
}

func TestAnAgeThatComesWithAnotherBirthGivesTheScore(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"name":"Gita","sex":"female"}`)
	s.Write(2, "P", "register", `{"age":"37","born":"2019-01-01"}`)
	s.Write(2, "P", "vitals", `{"pulse":190,"resp":70,"systolic":60}`)
	p := patient(t, s, "P")
	equal(t, "age, birth, score and alerts", []any{p.Age, p.Born, p.Flag.Name, alertKinds(p)}, []any{"37", "", "NEWS2", []string{"age"}})
}

func TestAnOutsideSystemsBacklogReplacesNoLaterDetailInSilence(t *testing.T) {
	const older, newer = `"blood_group":"A+","age":"7"`, `"blood_group":"O-","age":"37"`
	for name, c := range map[string]struct {
		firstAgo, secondAgo time.Duration
		first, second       string
		want                []any
	}{
		"in order":     {4 * time.Hour, time.Hour, older, newer, []any{"O-", "37", []string(nil)}},
		"newest first": {time.Hour, 4 * time.Hour, newer, older, []any{"", "37", []string{"group"}}},
		"one undated":  {0, 4 * time.Hour, newer, older, []any{"", "7", []string{"age", "group"}}},
	} {
		s := clinictest.New()
		s.Write(0, "P", "register", `{"admit":true,"name":"Amal"}`)
		s.Write(0, "G1", "blood_receive", `{"product":"RC"}`)
		s.Now = s.Now.Add(6 * time.Hour)
		s.Write(0, "P", "register", `{%s,"at":%d}`, c.first, s.Now.Add(-c.firstAgo).UnixMilli())
		s.Write(0, "P", "register", `{%s,"at":%d}`, c.second, s.Now.Add(-c.secondAgo).UnixMilli())
		s.Write(0, "G1", "blood_receive", `{"group":"A+","at":%d}`, s.Now.Add(-c.firstAgo).UnixMilli())
		s.Write(0, "G1", "blood_receive", `{"group":"O-","at":%d}`, s.Now.Add(-c.secondAgo).UnixMilli())
		p := patient(t, s, "P")
		equal(t, name, []any{p.BloodGroup, p.Age, slices.Sorted(slices.Values(alertKinds(p)))}, c.want)
		equal(t, name+", a unit", unit(t, s).Group, c.want[0].(string))
		s.Write(0, "P", "register", `{%s}`, newer)
		p = patient(t, s, "P")
		equal(t, name+", settled", []any{p.BloodGroup, p.Age, len(p.Alerts)}, []any{"O-", "37", 0})
	}
}
