package surge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/surge"
)

func TestTablesOfBeds(t *testing.T) {
	for table, want := range map[string]string{
		surge.EmptyBedTable:                   "<nil>",
		"\ufeffA: 1-3, 08 – 10;\r\n":          "A [1 2 3 08 09 10] <nil>",
		"ICU: I1-I2, cot 1-2, 3-1, side-room": "ICU [I1 I2 cot 1 cot 2 3-1 side-room] <nil>",
		"ب: ١-٢، ٥":                           "ب [1 2 5] <nil>",
		"A: 1-3, 3":                           "line 1: bed 3 is listed twice",
		"A: 1\nward a: 2":                     "line 2: give each ward one line",
		"A 1-20":                              "line 1: give each ward one line",
		"A: 0-9223372036854775807":            "at most 10000 beds",
	} {
		wards, err := surge.ParseBeds(table)
		got := ""
		for _, ward := range wards {
			got += fmt.Sprint(ward.Name, " ", ward.Beds, " ")
		}
		if !strings.Contains(fmt.Sprint(got, err), want) {
			t.Errorf("%q: got %v and %v, want %s", table, got, err, want)
		}
	}
}

func survey(t *testing.T, s *clinictest.Story, beds string) surge.Overview {
	t.Helper()
	var patients []*clinic.Summary
	keys := map[string]bool{}
	for _, entity := range s.Named() {
		keys[entity.Key] = true
	}
	for key := range keys {
		sum, err := clinic.Site{Read: s.Read, Staffed: func(ward string) bool { return ward != "theatre" }}.Summary(key)
		if err != nil {
			t.Fatal(err)
		}
		patients = append(patients, &sum)
	}
	wards, _ := surge.ParseBeds(beds)
	return surge.Survey(patients, wards, s.Now.UnixMilli())
}

func TestABedIsFreeOnlyIfNobodyMayHaveIt(t *testing.T) {
	s := clinictest.New()
	for _, bed := range []string{"01", "2", "3", "4", "floor"} {
		s.Write(1, "P"+bed, "register", `{"ward":"Ward a","bed":%q}`, bed)
	}
	s.Write(1, "P2", "move", `{"ward":"theatre"}`)
	s.Write(1, "P3", "discharge", `{"outcome":"home"}`)
	s.Offline(2)
	s.Write(1, "P4", "move", `{"ward":"A","bed":"5"}`)
	s.Write(2, "P4", "move", `{"ward":"B","bed":"1"}`)
	if got, want := fmt.Sprint(survey(t, s, "A: 1-6\nB: 1-2").Wards), "[{A [3 4 6] 6 1} {B [2] 2 0}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestQueuesGoByTriageAndThenByWaiting(t *testing.T) {
	s := clinictest.New()
	firstRed := s.Now.Add(3 * time.Minute).UnixMilli()
	for i, category := range []string{"yellow", "red", "red", "red", "green"} {
		key, due := fmt.Sprint("P", 5-i), s.Now
		if key == "P2" {
			due = due.Add(6 * time.Hour)
		}
		s.Write(1, key, "register", `{"ward":"A"}`)
		s.Write(1, key, "triage", `{"category":%q}`, category)
		if asked := s.Write(1, key, "task", `{"task":"theatre","due":%d}`, due.UnixMilli()); key == "P1" {
			s.Write(1, key, "task", `{"task":"theatre","done":%q}`, asked)
		}
	}
	s.Write(1, "P3", "move", `{"bed":"1"}`)
	s.Write(1, "P4", "task", `{"task":"theatre"}`)
	s.Write(1, "P0", "triage", `{"category":"black"}`)
	keys := func(queue []surge.Queued) (all string) {
		for _, q := range queue {
			all += q.Key
		}
		return all
	}
	o := survey(t, s, "")
	if keys(o.Waiting) != "P4P2P5P1" || keys(o.Theatre) != "P4P3P5P2" || o.Categories[0] != (surge.Category{Category: "red", Patients: 2, Since: firstRed}) {
		t.Errorf("%s wait for a bed, and %s for theatre: %v", keys(o.Waiting), keys(o.Theatre), o.Categories)
	}
}
