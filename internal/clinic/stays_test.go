package clinic_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/service/english"
)

const day = 24 * time.Hour

// admitted is a red patient with a pulse and a course of a drug.
func admitted() *clinictest.Story {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar","sex":"male","age":34,"ward":"1","admit":true,"complaint":"Cut finger","blood_group":"A+"}`)
	s.Write(1, "P", "allergy", `{"substance":"latex"}`)
	s.Write(1, "P", "triage", `{"category":"red"}`)
	s.Write(1, "P", "vitals", `{"pulse":120}`)
	s.Write(1, "P", "drug_order", `{"drug":"ceftriaxone","every_h":12}`)
	return s
}

func staysOf(t *testing.T, s *clinictest.Story, key string) []*stays.Stay {
	t.Helper()
	cases, _, err := site(s).Cases(key)
	if err != nil || len(cases) != 1 {
		t.Fatal(len(cases), err)
	}
	return cases[0].Stays
}

// careNow is what a chart shows as current.
func careNow(p *clinic.Patient) []any {
	return []any{p.Triage.Category, p.Complaint, readings(p), len(p.Due), p.Orders[0].Open()}
}

var (
	firstStaysCare = []any{"red", "Cut finger", []string{"pulse 120"}, 1, true}
	noCareYet      = []any{"", "", []string(nil), 0, false}
)

func TestADischargeEndsTheStayThatItsAuthorSaw(t *testing.T) {
	for _, outcome := range []string{"home", "died"} {
		for name, before := range map[string]func(*clinictest.Story){
			"one registration": func(*clinictest.Story) {},
			"and a move":       func(s *clinictest.Story) { s.Write(2, "P", "move", `{"ward":"2"}`) },
			"a second stay": func(s *clinictest.Story) {
				s.Write(1, "P", "discharge", `{"outcome":"left"}`)
				s.Now = s.Now.Add(day)
				s.Write(2, "P", "register", `{"admit":true}`)
			},
		} {
			s := admitted()
			before(s)
			stays := len(staysOf(t, s, "P"))
			stay := "" // a later stay's must name it, or it could be the earlier discharge typed again
			if stays > 1 {
				stay = patient(t, s, "P").Stay.String()
			}
			s.Write(3, "P", "discharge", `{"outcome":%q,"at":%d,"stay":%q}`, outcome, ago(s, time.Hour), stay)
			p := patient(t, s, "P")
			want := []any{outcome, false, 0, []string(nil), stays}
			if outcome == "home" && stays == 1 { // it is dated before that stay's triage and order, so it may be of an earlier one
				want = []any{"", true, 0, []string{"stay"}, 2}
			}
			equal(t, outcome+" after "+name, []any{p.Discharged, p.InCare(), len(p.Due), alertKinds(p), len(staysOf(t, s, "P"))}, want)
		}
	}
}

func TestABackdatedDischargeIsNotUndoneByAMoveThatKnewNothingOfIt(t *testing.T) {
	s := admitted()
	s.Offline(3)
	s.Now = s.Now.Add(2 * time.Hour)
	s.Write(2, "P", "move", `{"ward":"2"}`)
	s.Write(3, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, time.Hour))
	equal(t, "alerts", alertKinds(patient(t, s, "P")), []string{"place"})

	s = admitted()
	s.Offline(2)
	s.Now = s.Now.Add(2 * time.Hour)
	s.Write(3, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, time.Hour))
	s.Write(2, "P", "move", `{"ward":"2"}`)
	equal(t, "if the move was written second", alertKinds(patient(t, s, "P")), []string{"place"})
}

func TestOnlyACorrectionUndoesADeath(t *testing.T) {
	for name, c := range map[string]struct {
		keys, kind, body string
		alert            bool
	}{
		"the mortuary":    {"P", "move", `{"ward":"Mortuary"}`, false},
		"a name":          {"P", "register", `{"name":"Omar Said"}`, false},
		"black":           {"P", "triage", `{"category":"black"}`, false},
		"no pulse":        {"P", "vitals", `{"pulse":0}`, false},
		"an earlier dose": {"P", "drug_dose", `{"drug":"ceftriaxone","at":"2026-03-01T02:04:00Z"}`, false},
		"a ward":          {"P", "move", `{"ward":"2"}`, true},
		"an arrival":      {"P", "register", `{"admit":true,"ward":"2"}`, true},
		"a pulse":         {"P", "vitals", `{"pulse":80}`, true},
		"an order":        {"P", "drug_order", `{"drug":"morphine","every_h":4}`, true},
		"going home":      {"P", "discharge", `{"outcome":"home"}`, true},
		"a merge":         {"P U", "merge", `{"into":"U"}`, true},
	} {
		s := admitted()
		s.Write(2, "U", "register", `{"ward":"2"}`)
		death := s.Write(1, "P", "discharge", `{"outcome":"Deceased"}`)
		s.Write(2, c.keys, c.kind, "%s", c.body)
		p := patient(t, s, "P")
		equal(t, name, []any{p.Discharged, p.InCare(), len(p.Due), len(p.Alerts) > 0}, []any{"died", false, 0, c.alert})
		for _, o := range p.Orders {
			equal(t, name+": "+o.Drug, []any{o.Open(), o.DueAt}, []any{false, int64(0)})
		}
		stays := staysOf(t, s, "P")
		equal(t, name+": stays", []any{len(stays), stays[0].Discharge.ID}, []any{1, death})
		s.Write(1, "P", "correction", `{"target":%q}`, death)
		equal(t, name+", corrected", patient(t, s, "P").Orders[0].Open(), name != "going home")
	}
}

func TestANewStayStartsAfresh(t *testing.T) {
	for kind, body := range map[string]string{"register": `{"admit":true}`, "move": `{"ward":"2"}`} {
		for _, away := range []time.Duration{0, 9 * day} {
			s := admitted()
			discharge := s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Now = s.Now.Add(away)
			s.Write(2, "P", kind, "%s", body)
			p := patient(t, s, "P")
			equal(t, kind, careNow(p), noCareYet)
			equal(t, "what carries over", []any{p.Name, p.BloodGroup, substances(p)}, []any{"Omar", "A+", []string{"latex"}})
			s.Write(1, "P", "correction", `{"target":%q}`, discharge)
			equal(t, "had they never left", careNow(patient(t, s, "P")), firstStaysCare)
		}
	}
}

func TestCareAtTheDoorIsPartOfTheNewStay(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "drug_order", `{"drug":"ibuprofen","every_h":8,"stay":%q}`, s.Entries[0].ID)
	s.Now = s.Now.Add(9 * day)
	s.Write(2, "P", "triage", `{"category":"yellow"}`)
	s.Write(2, "P", "drug_order", `{"drug":"aspirin"}`)
	s.Write(2, "P", "register", `{"admit":true}`)
	p := patient(t, s, "P")
	equal(t, "care", []any{p.Triage.Category, len(p.Due), p.Due[0].Drug}, []any{"yellow", 1, "aspirin"})
}

func TestSettlingADisputeEndsNoOrder(t *testing.T) {
	for name, dispute := range map[string]func(*clinictest.Story){
		"a move that the discharge had not seen": func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "move", `{"ward":"2"}`)
			s.Write(2, "P", "discharge", `{"outcome":"home"}`)
		},
		"a duplicate that was discharged": func(s *clinictest.Story) {
			s.Write(2, "U", "register", `{"ward":"1"}`)
			s.Write(2, "U", "discharge", `{"outcome":"left"}`)
			s.Write(2, "U P", "merge", `{"into":"P"}`)
		},
	} {
		s := admitted()
		dispute(s)
		s.Write(3, "P", "move", `{"ward":"1"}`)
		equal(t, name, careNow(patient(t, s, "P")), firstStaysCare)
	}
}

func TestAMoveThatWouldBeginAStayIsWarnedOf(t *testing.T) {
	s := admitted()
	equal(t, "in care", warnings(t, s, "move", `{"ward":"2"}`), "")
	mentions(t, "a year out", []string{warnings(t, s, "drug_dose", `{"drug":"x","at":%d}`, ago(s, 365*day))}, "long before")
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	mentions(t, "after a discharge", []string{warnings(t, s, "move", `{"ward":"2"}`)}, "begins a new stay")
	s.Write(1, "P", "discharge", `{"outcome":"died"}`)
	equal(t, "to the mortuary", warnings(t, s, "move", `{"ward":"Morgue"}`), "")
}

func TestAMergeShowsThePresentStaysDetails(t *testing.T) {
	for _, into := range []string{"P", "U"} {
		for left, complaint := range map[bool]string{true: "Gunshot abdomen", false: "Gunshot abdomen; Cut finger"} {
			s := admitted()
			if left {
				s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			}
			s.Now = s.Now.Add(10 * day)
			s.Write(2, "U", "register", `{"name":"Unknown man","sex":"unknown","age":"?","blood_group":"unknown","ward":"1","complaint":"Gunshot abdomen"}`)
			s.Write(2, "U P", "merge", `{"into":%q}`, into)
			equal(t, "into "+into, patient(t, s, "P").Identity, identity.Identity{Name: "Omar", Sex: "male", Age: "34", BloodGroup: "A+", Complaint: complaint})
			s.Write(2, into, "register", `{"sex":"unknown","complaint":"Laparotomy"}`)
			p := patient(t, s, "P")
			equal(t, "changed knowingly", []string{p.Sex, p.Complaint}, []string{"unknown", "Laparotomy"})
		}
	}
}

func TestAWristbandWithNothingStandingIsNobodys(t *testing.T) {
	s := admitted()
	inCare := func() []bool {
		brief, _ := site(s).Within(s.Thin, clinic.Need{})
		anyone, _, _ := brief.AnyInCare("P")
		return []bool{patient(t, s, "P").InCare(), anyone}
	}
	for _, e := range s.Entries {
		equal(t, "while "+e.Kind+" stands", inCare(), []bool{true, true})
		s.Write(1, "P", "correction", `{"target":%q}`, e.ID)
	}
	equal(t, "with all struck", inCare(), []bool{false, false})
}

func TestAStruckOperationTakesItsAddenda(t *testing.T) {
	s := admitted()
	operation := s.Write(1, "P", "surgery", `{"procedure":"laparotomy"}`)
	s.Write(1, "P", "surgery", `{"addendum_to":%q,"packs_left":2}`, operation)
	equal(t, "notes", len(patient(t, s, "P").Surgeries), 2)
	s.Write(1, "P", "correction", `{"target":%q}`, operation)
	equal(t, "once it is struck", len(patient(t, s, "P").Surgeries), 0)
	equal(t, "its line stays", strings.Contains(english.Of(clinic.Describe(patient(t, s, "P").Timeline[6])), "addendum"), true)
}

func TestAnUnknownPatientsGuessedAgeReplacesNoKnownOne(t *testing.T) {
	for _, into := range []string{"P", "U"} {
		s := admitted()
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Write(2, "U", "register", `{"alias":"Cedar Hill","age":50,"admit":true}`)
		s.Write(2, "U P", "merge", `{"into":%q}`, into)
		equal(t, "merged into "+into, patient(t, s, "P").Age, "34")
		s.Write(2, into, "register", `{"age":35}`)
		equal(t, "changed on the merged chart", patient(t, s, "P").Age, "35")
	}
}
