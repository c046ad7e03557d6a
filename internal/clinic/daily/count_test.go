package daily_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/daily"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// nairobi is three hours ahead, so its days begin at 21:00 UTC.
var nairobi = must(time.LoadLocation("Africa/Nairobi"))

func at(day, hour, minute int) time.Time {
	return time.Date(2026, time.March, day, hour, minute, 0, 0, nairobi)
}

func reportOf(s *clinictest.Story, date string) daily.Report {
	site := clinic.Site{Read: s.Read, Kin: s.SiteKin()}
	patients := map[string]*daily.Patient{}
	for _, entity := range s.Named() {
		cases, _, _ := site.Cases(entity.Key)
		for _, c := range cases {
			digest := daily.Digest(c, false)
			patients[c.Key] = &digest
		}
	}
	return daily.Count(must(daily.ParseItems(daily.DefaultItems)), must(daily.ParseDay(date, nairobi)), maps.Values(patients))
}

// whoIsCounted gives each row that is not empty, as its wristbands with their age bands.
func whoIsCounted(t *testing.T, rows []daily.Row) map[string]string {
	who := map[string]string{}
	for _, row := range rows {
		var each []string
		counts := make([]int, len(daily.AgeBands))
		for _, p := range row.Patients {
			each = append(each, fmt.Sprint(p.Key, ":", p.Band))
			counts[p.Band]++
		}
		if !slices.Equal(counts, row.Counts) || row.Total != len(each) {
			t.Errorf("%s counts %v and %d, and lists %v", row.Label, row.Counts, row.Total, each)
		}
		slices.Sort(each)
		if name := row.Code; len(each) > 0 {
			if name == "" {
				name = row.Label
			}
			who[name] = strings.Join(each, " ")
		}
	}
	return who
}

func same(t *testing.T, got, want map[string]string) {
	t.Helper()
	for _, name := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[name] != want[name] {
			t.Errorf("%s counts %q, want %q", name, got[name], want[name])
			got[name] = want[name]
		}
	}
}

func TestAMadeUpDay(t *testing.T) {
	s := clinictest.New()
	s.Now = at(1, 23, 58)
	s.Write(1, "A", "register", `{"sex":"M","age":"40","bed":"1","report_items":["5"]}`)
	s.Write(1, "R", "register", `{"sex":"M","age":"20","report_items":["8"]}`)
	s.Now = at(2, 0, 0) // which is still the first in UTC
	s.Write(1, "B", "register", `{"sex":"female","age":"6 months","report_items":["10 Acute watery diarrhoea","45"]}`)
	s.Write(1, "B", "discharge", `{"outcome":"home"}`)
	s.Write(1, "B", "discharge", `{"outcome":"home","report_items":["37"]}`) // which replaces it
	s.Write(1, "A", "register", `{"report_items":["15"]}`)                   // an inpatient's new diagnosis
	s.Write(1, "A", "surgery", `{"procedure":"laparotomy","report_items":["30"]}`)
	s.Write(1, "R", "discharge", `{"outcome":"left"}`)
	s.Write(1, "R", "register", `{"admit":true,"report_items":["8"]}`) // who comes back

	// One woman under two wristbands, who turns 18 today, whatever was guessed at first.
	s.Write(1, "U", "register", `{"sex":"female","age":"about 13","bed":"2","report_items":["6"]}`)
	s.Write(2, "C", "register", `{"born":"2008-03-02","bed":"2","report_items":["6","3"]}`)
	s.Write(1, "U C", "merge", `{"into":"C"}`)
	// A merge that is undone leaves two patients.
	s.Write(1, "D", "register", `{"sex":"male","age":"65","report_items":["24"]}`)
	s.Write(1, "E", "register", `{"sex":"male","age":"4","report_items":["9","13"]}`)
	s.Write(1, "D E", "correction", `{"target":%q}`, s.Write(1, "D E", "merge", `{"into":"E"}`))
	s.Write(1, "E", "register", `{"report_items_clear":["13"]}`)
	s.Write(1, "D", "discharge", `{"outcome":"died","report_items":["41"]}`)
	// Slips that are corrected.
	s.Write(1, "E", "correction", `{"target":%q}`, s.Write(1, "E", "discharge", `{"outcome":"died"}`))
	s.Write(1, "X", "correction", `{"target":%q}`, s.Write(1, "X", "register", `{"sex":"male","age":"9"}`))

	// What cannot be counted.
	s.Write(1, "F", "register", `{"age":"adult","report_items":["99"]}`)
	s.Write(1, "F", "surgery", `{"procedure":"suture"}`)
	s.Write(1, "F", "discharge", `{"outcome":"absconded"}`)
	s.Write(1, "A", "surgery", `{"start":"2025-03-02T01:00:00Z","report_items":["32"]}`)
	s.Write(1, "H", "vitals", `{"pulse":80}`)
	s.Write(1, "I", "register", `{"at":"yesterday","sex":"male","age":"30","report_items":["8"]}`)
	s.Write(1, "J", "register", ``)
	s.Write(1, "K", "register", `{"sex":"male","age":"30","bed":"3","report_items":["7"]}`)
	s.Write(1, "M", "register", `{"sex":"male","age":"30"}`)
	s.Write(1, "N", "register", `{"sex":"male","age":"30"}`)
	s.Offline(3)
	s.Write(1, "K", "discharge", `{"outcome":"home"}`)
	s.Write(3, "K", "move", `{"ward":"2","bed":"1"}`)

	// Written up the next day.
	s.Now = at(3, 0, 0)
	s.Write(1, "A", "discharge", `{"outcome":"transferred"}`)
	s.Write(1, "C", "surgery", `{"start":%d,"report_items":["31"]}`, at(2, 23, 0).UnixMilli())
	s.Write(1, "L", "register", `{"at":%d,"sex":"f","age":"17","report_items":["25"]}`, at(2, 23, 59).UnixMilli())
	s.Write(1, "M", "register", `{"report_items":["14"]}`)
	s.Write(1, "N", "register", `{"at":%d,"report_items":["14"]}`, at(2, 12, 0).UnixMilli())

	report := reportOf(s, "2026-03-02")
	same(t, whoIsCounted(t, report.Rows), map[string]string{
		"C": "B:0 C:3 D:4 E:1 F:5 K:3 L:2 M:3 N:3 R:3",
		"B": "A:3 C:3 K:3",
		"1": "D:4 E:1 K:3 M:3 N:3 R:3", "2": "B:0 L:2", "3": "C:3",
		"6": "C:3", "7": "K:3", "8": "R:3", "9": "E:1", "10": "B:0", "14": "N:3", "15": "A:3", "24": "D:4", "25": "L:2",
		"30": "A:3", "31": "C:3",
		"37": "B:0", "38": "R:3", "40": "C:3 K:3", "41": "D:4", "45": "B:0",
	})
	same(t, whoIsCounted(t, report.Uncounted), map[string]string{
		"No age that can be read":                      "F:5",
		"Arrived, with no sex that can be counted":     "F:5",
		"Arrived, with no health event ticked":         "F:5 M:3",
		"A tick that is not among the items":           "F:5",
		"An operation with no procedure ticked":        "F:5",
		"An outcome that no item counts":               "F:5",
		"Written this day, and dated far from it":      "A:3",
		"Has records, and no registration":             "H:5",
		"A time that was not understood":               "I:3",
		"A record that has not reached this server":    "J:5",
		"Records disagree on whether or how they left": "K:3",
	})
}

// A ledgerOfTruth is what really happened on each day, tallied as it is made up. It shares no code with the report.
type ledgerOfTruth map[int]map[string][]string

func (l ledgerOfTruth) note(day int, code, key string, band int) {
	if l[day] == nil {
		l[day] = map[string][]string{}
	}
	l[day][code] = append(l[day][code], fmt.Sprint(key, ":", band))
}

// makeUpPatient writes one stay, with some of its records late, doubled under a second wristband, or wrong at first.
func makeUpPatient(s *clinictest.Story, random *rand.Rand, truth ledgerOfTruth, key string) {
	band := random.IntN(5)
	age := [][]string{{"0", "11 months"}, {"1", "59 months"}, {"5", "17"}, {"18", "64"}, {"65", "90"}}[band][random.IntN(2)]
	sex := random.IntN(2)
	diagnosis := fmt.Sprint(4 + random.IntN(15))
	day, hour := 1+random.IntN(3), random.IntN(24)
	write := func(key, kind, fields string) {
		s.Now = at(day, hour, 0)
		if random.IntN(3) == 0 {
			fields += fmt.Sprintf(`,"at":%d`, s.Now.UnixMilli())
			s.Now = s.Now.Add(time.Duration(1+random.IntN(48)) * time.Hour)
		}
		if random.IntN(3) == 0 {
			s.Write(1, key, "correction", `{"target":%q}`, s.Write(1, key, kind, `{"outcome":"died","bed":"9","report_items":["31"]}`))
		}
		s.Write(1, key, kind, "{"+fields+"}")
	}
	later := func() {
		hour += 2 + random.IntN(20)
		day += hour / 24
		hour %= 24
	}
	registration := fmt.Sprintf(`"sex":%q,"age":%q,"ward":"1","report_items":[%q]`, []string{"male", "female"}[sex], age, diagnosis)
	write(key, "register", registration)
	for _, code := range []string{"C", fmt.Sprint(1 + sex), diagnosis} {
		truth.note(day, code, key, band)
	}
	if random.IntN(3) == 0 {
		later()
		write(key+"X", "register", registration)
		s.Write(1, key+"X "+key, "merge", `{"into":%q}`, key)
	}
	later()
	write(key, "move", `"ward":"1","bed":"4"`)
	truth.note(day, "40", key, band)
	admitted := day
	later()
	write(key, "surgery", `"report_items":["32"]`)
	truth.note(day, "32", key, band)
	later()
	outcome := random.IntN(4)
	write(key, "discharge", fmt.Sprintf(`"outcome":%q`, []string{"home", "left", "transferred", "died"}[outcome]))
	truth.note(day, []string{"36", "38", "39", "42"}[outcome], key, band)
	for night := admitted; night < day; night++ {
		truth.note(night, "B", key, band)
	}
}

func TestTheReportEqualsWhatReallyHappened(t *testing.T) {
	for seed := range uint64(10) {
		s := clinictest.New()
		random := rand.New(rand.NewPCG(seed, 0))
		truth := ledgerOfTruth{}
		for i := range 30 {
			makeUpPatient(s, random, truth, fmt.Sprint("P", i))
		}
		for day := 1; day <= 8; day++ {
			want := map[string]string{}
			for code, who := range truth[day] {
				want[code] = strings.Join(slices.Sorted(slices.Values(who)), " ")
			}
			report := reportOf(s, fmt.Sprint("2026-03-0", day))
			same(t, whoIsCounted(t, slices.Concat(report.Rows, report.Uncounted)), want)
		}
	}
}

func TestADayIsTheSitesOwnWhenTheClocksChange(t *testing.T) {
	for _, c := range []struct {
		zone, date string
		hours      float64
	}{{"Europe/Kyiv", "2026-03-29", 23}, {"Europe/Kyiv", "2026-10-25", 25}, {"America/Havana", "2026-03-08", 23}, {"Asia/Beirut", "2026-03-29", 23}} {
		day := must(daily.ParseDay(c.date, must(time.LoadLocation(c.zone))))
		if got := day.End().Sub(day.Start()).Hours(); got != c.hours || day.Start().Format(time.DateOnly) != c.date {
			t.Errorf("%v begins at %v and has %v hours", c, day.Start(), got)
		}
	}
}

func TestAFaultInTheItemsIsNamed(t *testing.T) {
	for table, want := range map[string]string{
		"# nothing":                       "no items",
		"A:\n1, Male, male":               "line 2: an item is",
		"1 | Male | man":                  `line 1: "man" is not one of the sources`,
		"1 | A | male\r\n1 | B | female":  "line 2: an earlier item has this code",
		"1 | A | home unless 2\n2|B|male": "no tick has that code",
	} {
		if _, err := daily.ParseItems(table); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", table, err, want)
		}
	}
}

func TestAFirstStayWithNoRegistrationIsStillListedAfterAReturn(t *testing.T) {
	s := clinictest.New()
	s.Now = at(2, 9, 0)
	s.Write(1, "P", "move", `{"ward":"2","bed":"1"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = at(5, 9, 0)
	s.Write(1, "P", "register", `{"sex":"male","age":"30","ward":"2","report_items":["7"]}`)
	same(t, whoIsCounted(t, reportOf(s, "2026-03-02").Uncounted), map[string]string{"Has records, and no registration": "P:3"})
	same(t, whoIsCounted(t, reportOf(s, "2026-03-05").Uncounted), map[string]string{})
}

func TestAnUnregisteredPatientWhoReturnsIsListedOnce(t *testing.T) {
	s := clinictest.New()
	s.Now = at(2, 9, 0)
	s.Write(1, "P", "triage", `{"category":"red"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "move", `{"ward":"2"}`)
	listed := whoIsCounted(t, reportOf(s, "2026-03-02").Uncounted)["Has records, and no registration"]
	if listed != "P:5" {
		t.Errorf("it lists %q", listed)
	}
}
