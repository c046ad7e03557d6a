package clinic_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// heavyCharts each write about n things, in a shape that tempts a fold to weigh each against every other.
var heavyCharts = map[string]func(s *clinictest.Story, n int){
	"readings, newest first": func(s *clinictest.Story, n int) {
		for i := range n {
			s.Write(1, "P", "vitals", `{"pulse":%d,"at":%d}`, 60+i%40, 1_700_000_000-i)
		}
	},
	"one registration's ticks": func(s *clinictest.Story, n int) {
		s.Write(1, "P", "register", `{"report_items":["%s"]}`, numbered(n, `","`))
	},
	"two long names": func(s *clinictest.Story, n int) {
		s.Write(1, "P", "register", `{"name":%q}`, numbered(n, " "))
		s.Write(1, "P", "register", `{"name":%q,"admit":true}`, numbered(n, " "))
	},
	"a long drug and a long allergy": func(s *clinictest.Story, n int) {
		s.Offline(2)
		s.Write(1, "P", "allergy", `{"substance":"x%s"}`, strings.ReplaceAll(numbered(n, " "), "w", "x"))
		s.Write(2, "P", "drug_order", `{"drug":%q}`, numbered(n, " "))
	},
	"two backlogs of readings": func(s *clinictest.Story, n int) {
		start := s.Now
		s.Offline(2)
		repeat(s, n/2, 1, "P", "vitals", `{"pulse":%d}`)
		s.Now = start
		repeat(s, n/2, 2, "P", "vitals", `{"pulse":%d}`)
	},
	"triages from paper, all at one time": each("P", "triage", `{"category":"red","at":1700000000,"n":%d}`),
	"triages from paper, and as many unseen": func(s *clinictest.Story, n int) {
		s.Offline(2)
		repeat(s, n/2, 1, "P", "triage", `{"category":"red","at":17000%05d}`)
		repeat(s, n/2, 2, "P", "triage", `{"category":"red","n":%d}`)
	},
	"arrivals":              each("P", "register", `{"name":"Omar","admit":true,"blood_group":"A+","n":%d}`),
	"different people":      each("P", "register", `{"name":"N%d","admit":true}`),
	"discharges from paper": each("P", "discharge", `{"at":17000%05d}`),
	"stays": func(s *clinictest.Story, n int) {
		for range n / 2 {
			s.Write(1, "P", "move", `{"ward":"1"}`)
			s.Write(1, "P", "discharge", `{}`)
		}
	},
	"two people with many registrations": func(s *clinictest.Story, n int) {
		s.Offline(1)
		s.Offline(2)
		repeat(s, n/2, 1, "P", "register", `{"name":"Omar","admit":true,"n":%d}`)
		repeat(s, n/2, 2, "P", "register", `{"name":"Imani","admit":true,"n":%d}`)
	},
	"orders, and doses that name none": func(s *clinictest.Story, n int) {
		repeat(s, n/2, 1, "P", "drug_order", `{"drug":"morphine","every_h":4,"n":%d}`)
		repeat(s, n/2, 1, "P", "drug_dose", `{"drug":"morphine","n":%d}`)
	},
	"allergies and orders": func(s *clinictest.Story, n int) {
		s.Offline(2)
		repeat(s, n/2, 1, "P", "allergy", `{"substance":"a%dz"}`)
		repeat(s, n/2, 2, "P", "drug_order", `{"drug":"d%dy"}`)
	},
	"late doses, each acknowledged unseen": func(s *clinictest.Story, n int) {
		s.Offline(2)
		for range n / 2 {
			dose := s.Write(1, "P", "drug_dose", `{"drug":"morphine"}`)
			s.Entries[len(s.Entries)-1].Stamped += 3600
			s.Write(2, "P", "acknowledge", `{"alert":"late:%s+earlier"}`, dose)
		}
	},
	"transfusions of one unit": each("P G1", "transfusion", `{"n":%d}`),
	"labels of one donation": func(s *clinictest.Story, n int) {
		for i := range n / 4 {
			s.Write(1, fmt.Sprintf("%s-E%04dV%02d", donation, i/100, i%100), "blood_receive", `{}`)
		}
		s.Write(1, "P "+redCells, "transfusion", `{}`)
	},
	"merged wristbands": func(s *clinictest.Story, n int) {
		for i := range n / 4 { // with fewer, record.Reach rightly allows the long chart over 80 times the short one's work
			s.Write(event.PhoneID(1+i%100), fmt.Sprint("Q", i), "register", `{"ward":"1"}`)
			s.Write(event.PhoneID(1+i%100), fmt.Sprint("Q", i), "triage", `{"category":"red"}`)
			s.Write(1, fmt.Sprint("Q", i, " P"), "merge", `{"into":"P"}`)
			s.Write(2, "P", "move", `{"ward":"1"}`)
		}
	},
	"splits, and records that knew of none": func(s *clinictest.Story, n int) {
		s.Offline(2)
		for range n / 4 {
			s.Write(1, "P Q", "split", `{"records":[%q]}`, s.Write(1, "P", "note", `{}`))
			s.Write(2, "P", "note", `{}`)
		}
	},
}

func repeat(s *clinictest.Story, n int, phone event.PhoneID, keys, kind, body string) {
	for i := range n {
		s.Write(phone, keys, kind, body, i)
	}
}

func each(keys, kind, body string) func(*clinictest.Story, int) {
	return func(s *clinictest.Story, n int) { repeat(s, n, 1, keys, kind, body) }
}

func numbered(n int, between string) string {
	words := make([]string, n)
	for i := range words {
		words[i] = fmt.Sprint("w", i)
	}
	return strings.Join(words, between)
}

// folding gives a function that times one fold of a chart.
func folding(t *testing.T, tell func(*clinictest.Story, int), n int) func() time.Duration {
	s := clinictest.New()
	tell(s, n)
	chains := map[event.Entity][]event.Entry{}
	for _, e := range s.Entries {
		for _, entity := range e.Entities {
			chains[entity] = append(chains[entity], e)
		}
	}
	held := site(s)
	held.Read = func(entity event.Entity) ([]event.Entry, error) { return chains[entity], nil }
	held.AlertsOfAKind = 10
	return func() time.Duration {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		start := cpuTime(t)
		p, err := held.Patient("P")
		if err != nil {
			t.Fatal(err)
		}
		held.Describe(p.Timeline)
		return cpuTime(t) - start
	}
}

// Sixteen times the input takes 256 times as long by the square. A quarter of that is allowed.
func TestNoFoldGrowsWithTheSquareOfItsChart(t *testing.T) {
	const small, factor = 2500, 16
	for name, tell := range heavyCharts {
		t.Run(name, func(t *testing.T) {
			allowed := max(folding(t, tell, small)()*factor*factor/4, 2*time.Second)
			long := folding(t, tell, small*factor)
			for range 2 { // other work on the machine can only add to a time, so the least counts
				if long() <= allowed {
					return
				}
			}
			t.Errorf("%d took over %v", small*factor, allowed)
		})
	}
}

func TestALongChartThatCameNewestFirstShowsItsLatestReading(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "vitals", `{"pulse":150,"at":1700000001}`)
	heavyCharts["readings, newest first"](s, 10_000)
	s.Write(1, "P", "vitals", `{"temp":39,"at":1699995000}`)
	s.Write(1, "P", "vitals", `{"temp":36,"at":1699994000}`)
	equal(t, "signs", readings(patient(t, s, "P")), []string{"pulse 150", "temp 39"})
}
