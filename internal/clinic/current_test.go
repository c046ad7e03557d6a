package clinic_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

const yearMs = 365 * 24 * 3600 * 1000

func ago(s *clinictest.Story, d time.Duration) int64 { return s.Now.Add(-d).UnixMilli() }

func readings(p *clinic.Patient) (all []string) {
	for _, sign := range p.Signs {
		all = append(all, english.Of(sign.Name)+" "+sign.Value)
	}
	return all
}

func alertKinds(p *clinic.Patient) (kinds []string) {
	for _, a := range p.Alerts {
		kinds = append(kinds, a.Kind)
	}
	return kinds
}

func TestCareThatWasDoneEarlierReplacesNothingLater(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "triage", `{"category":"red"}`)
	s.Write(1, "P", "vitals", `{"systolic":70,"diastolic":40}`)
	s.Write(1, "P", "discharge", `{"outcome":"transferred","at":%d}`, s.Now.UnixMilli())
	s.Write(1, "G1", "blood_return", `{}`)
	s.Write(2, "P", "triage", `{"category":"green","at":%d}`, ago(s, 4*time.Hour))
	s.Write(2, "P", "vitals", `{"systolic":125,"diastolic":80,"temp":37,"at":%d}`, ago(s, 4*time.Hour))
	s.Write(2, "P", "move", `{"ward":"2","at":%d}`, ago(s, 4*time.Hour))
	s.Write(2, "G1", "blood_handover", `{"to":"theatre","at":%d}`, ago(s, time.Hour))
	p := patient(t, s, "P")
	equal(t, "state", []any{p.Triage.Category, english.Of(p.Vitals.Text), p.Discharged, len(p.Alerts)}, []any{"red", "Vitals: BP 70/40", "transferred", 0})
	equal(t, "signs", readings(p), []string{"BP 70/40", "temp 37"})
	equal(t, "the last line of history", p.Timeline[len(p.Timeline)-1].Kind, "move")
	u := unit(t, s)
	equal(t, "unit", []any{u.Fate, u.LongestOut, len(u.Alerts)}, []any{blood.FateInStock, (56 * time.Minute).Milliseconds(), 0})
}

func TestARegistrationFromPaperOnlyFillsBlanks(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"complaint":"sepsis","ward":"2","blood_group":"A+"}`)
	s.Write(2, "P", "register", `{"complaint":"fever","ward":"1","age":30,"at":%d}`, ago(s, 4*time.Hour))
	p := patient(t, s, "P")
	equal(t, "state", []any{p.Complaint, p.Place.Ward, p.Age, p.BloodGroup}, []any{"sepsis", "2", "30", "A+"})
}

func TestTriageByTimeOfCare(t *testing.T) {
	live := func(s *clinictest.Story, phone event.PhoneID, category string) *event.Entry {
		s.Write(phone, "P", "triage", `{"category":%q}`, category)
		return &s.Entries[len(s.Entries)-1]
	}
	dated := func(s *clinictest.Story, phone event.PhoneID, category string, at int64) {
		s.Write(phone, "P", "triage", `{"category":%q,"at":%d}`, category, at)
	}
	for name, c := range map[string]struct {
		tell func(s *clinictest.Story)
		want string // with a question mark if it is disputed
	}{
		"paper that is later than the chart": {func(s *clinictest.Story) {
			live(s, 1, "red")
			s.Now = s.Now.Add(3 * time.Hour)
			dated(s, 2, "green", ago(s, time.Hour))
		}, "green"},
		"the same, by someone who had not seen the chart": {func(s *clinictest.Story) {
			s.Offline(2)
			live(s, 1, "red")
			s.Now = s.Now.Add(3 * time.Hour)
			dated(s, 2, "green", ago(s, time.Hour))
		}, "red?"},
		"two clerks at once, hours apart on paper": {func(s *clinictest.Story) {
			s.Offline(2)
			dated(s, 1, "green", ago(s, time.Hour))
			dated(s, 2, "red", ago(s, 5*time.Hour))
		}, "green"},
		"two clerks at once, minutes apart on paper": {func(s *clinictest.Story) {
			s.Offline(2)
			dated(s, 1, "green", ago(s, time.Hour))
			dated(s, 2, "red", ago(s, 65*time.Minute))
		}, "red?"},
		"two at the same time on paper": {func(s *clinictest.Story) {
			at := ago(s, time.Hour)
			dated(s, 1, "red", at)
			dated(s, 1, "green", at)
		}, "green"},
		"the same, by two clerks at once": {func(s *clinictest.Story) {
			at := ago(s, time.Hour)
			s.Offline(2)
			dated(s, 1, "red", at)
			dated(s, 2, "green", at)
		}, "red?"},
		"a time in the future outranks nothing": {func(s *clinictest.Story) {
			dated(s, 1, "green", s.Now.UnixMilli()+yearMs)
			s.Now = s.Now.Add(3 * time.Hour)
			dated(s, 2, "red", ago(s, time.Hour))
		}, "red"},
		"a phone a year ahead, then care at the time": {func(s *clinictest.Story) {
			live(s, 1, "green").Time += yearMs
			live(s, 2, "red")
		}, "red"},
		"a phone a year ahead, then later care from paper": {func(s *clinictest.Story) {
			live(s, 1, "green").Time += yearMs
			s.Now = s.Now.Add(3 * time.Hour)
			dated(s, 2, "red", ago(s, time.Hour))
		}, "red"},
		"a phone a year slow, then earlier care from paper": {func(s *clinictest.Story) {
			s.Write(2, "P", "register", `{}`)
			s.Write(2, "P", "note", `{}`)
			live(s, 1, "red").Time -= yearMs
			dated(s, 2, "green", ago(s, 4*time.Hour))
		}, "red"},
		"the same, with nothing to show that it is slow": {func(s *clinictest.Story) {
			live(s, 1, "red").Time -= yearMs
			dated(s, 2, "green", ago(s, 4*time.Hour))
		}, "red?"},
	} {
		s := clinictest.New()
		c.tell(s)
		triage := patient(t, s, "P").Triage
		if triage.Disputed {
			triage.Category += "?"
		}
		equal(t, name, triage.Category, c.want)
	}
}

func TestOldVitalsThatArriveLateAreNotTheLatest(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "vitals", `{"pulse":140}`)
	s.Write(2, "P", "vitals", `{"pulse":80,"spo2":97}`)
	s.Entries[1].Time = ago(s, time.Hour)
	equal(t, "signs", readings(patient(t, s, "P")), []string{"pulse 140", "SpO2 97"})
}

// A server that was frozen stamps in its old term, after its spare has stamped in a newer one.
func TestTermNumbersDoNotDecideWhatIsCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		first, second event.PhoneID
		unseen        bool
		alerts        []string
	}{
		"the second author had seen the first": {1, 2, false, nil},
		"it had not":                           {1, 2, true, []string{"triage", "order"}},
		"an outside system wrote both":         {0, 0, true, []string{"triage", "order"}},
	} {
		s := clinictest.New()
		if c.unseen {
			s.Offline(c.second)
		}
		s.NewTerm()
		s.Write(c.first, "P", "vitals", `{"systolic":125}`)
		s.Write(c.first, "P", "triage", `{"category":"green"}`)
		s.Write(c.second, "P", "vitals", `{"systolic":70}`)
		s.Write(c.second, "P", "triage", `{"category":"red"}`)
		s.Entries[2].Position.Term = event.NewTerm(1, 0)
		s.Entries[3].Position.Term = event.NewTerm(1, 0)
		s.Entries = slices.Concat(s.Entries[2:], s.Entries[:2])
		p := patient(t, s, "P")
		equal(t, name, []any{readings(p), p.Triage.Category, alertKinds(p)}, []any{[]string{"BP 70"}, "red", c.alerts})
	}
}

// Both phones knew the older term. Its server went on leading, on a side whose clocks were a little slow.
func TestClocksAloneDoNotSayWhichOfTwoLeadersVitalsAreLater(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{}`)
	s.Offline(1)
	s.Offline(2)
	s.Write(1, "P", "vitals", `{"systolic":70}`)
	s.NewTerm()
	s.Write(2, "P", "vitals", `{"systolic":125}`)
	equal(t, "alerts", alertKinds(patient(t, s, "P")), []string{"order"})
}

// care is one thing that was done, some minutes into a shift.
type care struct {
	minute            int
	keys, kind, facts string
}

func drawCare(r *rand.Rand, minute int) care {
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	options := []care{
		{minute, "P", "triage", fmt.Sprintf(`"category":%q`, pick("red", "yellow", "green"))},
		{minute, "P", "vitals", fmt.Sprintf(`%q:%d`, pick("pulse", "systolic", "resp"), 30+r.IntN(60))},
		{minute, "P", "move", fmt.Sprintf(`"ward":%q,"bed":%q`, pick("1", "2", ""), pick("4", "5"))},
		{minute, "P", "discharge", fmt.Sprintf(`"outcome":%q`, pick("home", "transferred"))},
		{minute, "P", "drug_dose", `"drug":"morphine","dose":"5 mg"`},
		{minute, "G1", "blood_handover", fmt.Sprintf(`"to":%q`, pick("theatre", "ward 1"))},
		{minute, "G1", "blood_return", `"holder":"fridge"`},
	}
	return options[r.IntN(len(options))]
}

// typeUp records a shift. The care at the given indexes goes on paper, and is typed in that order at any later moments.
func typeUp(r *rand.Rand, shift []care, paper []int) *clinictest.Story {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"ward":"1"}`)
	s.Write(1, "P", "drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
	s.Write(1, "G1", "blood_receive", `{"group":"O-"}`)
	start := s.Now
	at := func(c care) time.Time { return start.Add(time.Duration(c.minute) * time.Minute) }
	typeOne := func(c care) {
		s.Write(event.PhoneID(1+r.IntN(3)), c.keys, c.kind, `{%s,"at":%d}`, c.facts, at(c).UnixMilli())
	}
	waiting := paper
	for i, c := range shift {
		s.Now = at(c)
		if c.kind == "discharge" && !slices.Contains(paper, i) {
			typeOne(c) // with no time it might have been forgotten, and paper that followed it would be to sort
		} else if !slices.Contains(paper, i) {
			s.Write(event.PhoneID(1+r.IntN(3)), c.keys, c.kind, `{%s}`, c.facts)
		}
		for len(waiting) > 0 && waiting[0] < i && r.IntN(2) == 0 {
			typeOne(shift[waiting[0]])
			waiting = waiting[1:]
		}
	}
	s.Now = s.Now.Add(time.Hour)
	for _, i := range waiting {
		typeOne(shift[i])
	}
	return s
}

func currentState(t *testing.T, s *clinictest.Story) []any {
	p := patient(t, s, "P")
	u := unit(t, s)
	return []any{
		p.Triage, p.Place, p.Discharged, readings(p), alertKinds(p), p.Orders[0].LastDose, p.Orders[0].DueAt,
		u.Fate, u.Holder, u.OutSince, u.LongestOut, len(u.Alerts),
	}
}

func TestTheOrderOfTypingNeverChangesWhatIsCurrent(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 13))
		shift := make([]care, 2+r.IntN(12))
		minute := 0
		for i := range shift {
			minute += 15 + r.IntN(60)
			shift[i] = drawCare(r, minute)
		}
		want := currentState(t, typeUp(r, shift, nil))
		for range 6 {
			paper := r.Perm(len(shift))[:1+r.IntN(len(shift))]
			// Only what is written after a discharge can readmit, so one that a move follows is written at the time.
			paper = slices.DeleteFunc(paper, func(i int) bool {
				return shift[i].kind == "discharge" && slices.ContainsFunc(shift[i:], func(c care) bool { return c.kind == "move" })
			})
			equal(t, fmt.Sprintf("seed %d, with %v from paper", seed, paper), currentState(t, typeUp(r, shift, paper)), want)
		}
	}
}

func TestTimesAreReadAsMeant(t *testing.T) {
	for at, want := range map[string]int64{
		`1772330400`: 1772330400000, `1772330400.5`: 1772330400500, `"1772330400"`: 1772330400000, `1772330400123`: 1772330400123,
		`"2026-03-01T05:00:00+03:00"`: 1772330400000, `1430`: 0, `20260301`: 0, `-5`: 0, `1772330400123000`: 0,
	} {
		s := clinictest.New()
		s.Write(1, "P", "note", `{"at":%s}`, at)
		got, _ := record.NewRecord(&s.Entries[0]).Moment("at")
		equal(t, at, got, want)
	}
}
