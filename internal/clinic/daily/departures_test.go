package daily_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

// daysOf gives the beds and outcomes of 1 to 4 March, each day's with what it lists as not counted.
func daysOf(s *clinictest.Story) string {
	var days []string
	for day := 1; day <= 4; day++ {
		report := reportOf(s, fmt.Sprint("2026-03-0", day))
		var said []string
		for _, row := range report.Rows {
			if slices.Contains(strings.Fields("B 36 37 39 41 42 43"), row.Code) {
				said = append(said, slices.Repeat([]string{row.Code}, row.Total)...)
			}
		}
		for _, row := range report.Uncounted {
			reason, _, _ := strings.Cut(row.Label, ",")
			said = append(said, slices.Repeat([]string{reason}, row.Total)...)
		}
		days = append(days, strings.Join(said, " "))
	}
	return strings.Join(days, "|")
}

func TestADepartureCountsOnceOnItsOwnDay(t *testing.T) {
	dated := func(day int) string { return fmt.Sprintf(`,"at":%d`, at(day, 9, 0).UnixMilli()) }
	const home, sent, died = `"outcome":"home"`, `"outcome":"transferred"`, `"outcome":"died"`
	for name, c := range map[string]struct {
		first string   // written on 2 March
		later []string // and these on 4 March
		want  string
	}{
		"a death after a transfer":        {sent, []string{died + dated(3)}, "B|39|Died after leaving|"},
		"an undated death":                {home, []string{died}, "B|36||Died after leaving"},
		"a return, dead on arrival":       {home, []string{died + `,"report_items":["41"]`}, "B|36||41 Died after leaving"},
		"paperwork that adds a tick":      {home + `,"report_items":["37"]`, []string{home + `,"report_items":["43"]`}, "B|37 43||"},
		"paperwork with another outcome":  {home + `,"report_items":["37"]`, []string{sent}, "B|39||"},
		"paperwork with another time":     {home, []string{home + dated(3)}, "B|B|36|"},
		"paperwork, and then a death":     {home, []string{sent, died}, "B|39||Died after leaving"},
		"a second record of a death":      {died + `,"report_items":["41"]`, []string{died}, "B|41||"},
		"a death dated before the record": {home, []string{died + dated(2)}, "B|42||"},
	} {
		for _, named := range []bool{true, false} {
			s := clinictest.New()
			stay := s.Write(1, "P", "register", `{"admit":true,"age":30,"sex":"male","ward":"A","bed":"1","report_items":["5"]}`)
			s.Now = at(2, 10, 0)
			s.Write(1, "P", "discharge", `{%s,"stay":%q}`, c.first, stay)
			s.Now = at(4, 10, 0)
			for _, fields := range c.later {
				if named {
					fields += fmt.Sprintf(`,"stay":%q`, stay)
				}
				s.Write(1, "P", "discharge", `{%s}`, fields)
			}
			if got := daysOf(s); got != c.want {
				t.Errorf("%s (naming its stay: %v) gives %q, want %q", name, named, got, c.want)
			}
		}
	}
}

func TestADeathStraightAfterADischargeMendsIt(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"age":30,"sex":"male","report_items":["5"]}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "discharge", `{"outcome":"died"}`)
	if got := daysOf(s); got != "42|||" {
		t.Errorf("the days are %q", got)
	}
}

func TestTwoNursesWhoSendOnePatientHomeAgree(t *testing.T) {
	for day, want := range map[int]string{1: "37|||", 3: "37||Records disagree on whether or how they left|"} {
		s := clinictest.New()
		stay := s.Write(1, "P", "register", `{"admit":true,"age":30,"sex":"male","report_items":["5"]}`)
		s.Offline(1)
		s.Offline(2)
		s.Write(1, "P", "discharge", `{"outcome":"home","stay":%q,"report_items":["37"]}`, stay)
		s.Now = at(day, 7, 0)
		s.Write(2, "P", "discharge", `{"outcome":"home","stay":%q}`, stay)
		if got := daysOf(s); got != want {
			t.Errorf("with the second on day %d, the days are %q, want %q", day, got, want)
		}
	}
}

func TestAnUnregisteredReferredPatientIsListedOnEachDayHere(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"age":30,"sex":"male","admit":true,"referred_record":"site:stay/arrival"}`)
	s.Write(1, "P", "vitals", `{"pulse":120}`)
	s.Now = at(2, 10, 0)
	s.Write(1, "P", "move", `{"ward":"A","bed":"3"}`)
	s.Now = at(4, 10, 0)
	s.Write(1, "P", "discharge", `{"outcome":"died"}`)
	if got := daysOf(s); got != "Has records|Has records|Has records|Has records" {
		t.Errorf("the days are %q", got)
	}
}

func TestAReferralWithNoDischargeIsListedUntilStaffSayMore(t *testing.T) {
	for next, want := range map[[2]string]string{
		{"note", `{"text":"the bed is empty"}`}:    "B|B Referred|B Referred|B Referred",
		{"vitals", `{"pulse":80}`}:                 "B|B|B|B",
		{"discharge", `{"outcome":"transferred"}`}: "B|B|39|",
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"age":30,"sex":"male","ward":"A","bed":"1","report_items":["5"]}`)
		s.Now = at(2, 10, 0)
		s.Write(1, "P", "referral", `{"to":"City Hospital"}`)
		s.Now = at(3, 10, 0)
		s.Write(1, "P", next[0], "%s", next[1])
		if got := daysOf(s); got != want {
			t.Errorf("after a %s the days are %q, want %q", next[0], got, want)
		}
	}
}

// listedReasons matches what daysOf says is not counted.
var listedReasons = regexp.MustCompile(` ?[A-Z][a-z][^|]*`)

func TestADepartureAfterMoreCareIsNotDatedByTheFirst(t *testing.T) {
	for _, c := range []struct {
		paperwork     bool // the care names the stay that has ended
		outcome, want string
	}{
		{false, "transferred", "B|B|B|39"}, {true, "transferred", "B|B|B|39"}, {false, "home", "B|B|B|36"}, {true, "home", "B|36||"},
	} {
		s := clinictest.New()
		stay := s.Write(1, "P", "register", `{"admit":true,"age":30,"sex":"male","ward":"A","bed":"1","report_items":["5"]}`)
		s.Now = at(2, 10, 0)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = at(4, 10, 0)
		named := ""
		if c.paperwork {
			named = fmt.Sprintf(`,"stay":%q`, stay)
		}
		s.Write(1, "P", "surgery", `{"procedure":"debridement"%s}`, named)
		s.Write(1, "P", "discharge", `{"outcome":%q%s}`, c.outcome, named)
		if got := listedReasons.ReplaceAllString(daysOf(s), ""); got != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}

func TestADepartureAfterOnlyVitalSignsIsNotDatedByTheFirst(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"age":30,"sex":"male","ward":"A","bed":"1","report_items":["5"]}`)
	s.Now = at(2, 10, 0)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = at(4, 10, 0)
	s.Write(1, "P", "vitals", `{"pulse":120}`)
	s.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	if got := daysOf(s); !strings.HasSuffix(got, "39") {
		t.Errorf("the days are %q", got)
	}
}
