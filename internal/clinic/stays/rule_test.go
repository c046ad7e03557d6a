package stays_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// writes are the words of a story. Phone 1 is in ward A and writes the discharges. Phone 2 is in ward B.
var writes = map[string]struct {
	phone              event.PhoneID
	keys, kind, fields string
}{
	"admit":        {1, "P", "register", `"admit":true,"ward":"A"`},
	"readmit":      {2, "P", "register", `"admit":true,"ward":"B"`},
	"details":      {2, "P", "register", `"age":40`},
	"home":         {1, "P", "discharge", `"outcome":"home"`},
	"referred":     {1, "P", "discharge", `"outcome":"transferred"`},
	"died":         {1, "P", "discharge", `"outcome":"died"`},
	"died-in-B":    {2, "P", "discharge", `"outcome":"died"`},
	"move":         {2, "P", "move", `"ward":"B"`},
	"green":        {1, "P", "triage", `"category":"green"`},
	"red":          {2, "P", "triage", `"category":"red"`},
	"vitals":       {2, "P", "vitals", `"pulse":90`},
	"order":        {2, "P", "drug_order", `"drug":"insulin","every_h":8`},
	"dose":         {2, "P", "drug_dose", `"drug":"morphine"`},
	"withheld":     {2, "P", "drug_dose", `"drug":"morphine","given":false`},
	"note":         {2, "P", "note", `"text":"seen"`},
	"allergy":      {2, "P", "allergy", `"substance":"latex"`},
	"lab":          {2, "P", "lab", `"hb":9`},
	"tag-admit":    {2, "T", "register", `"alias":"Cedar Hill"`},
	"tag-red":      {2, "T", "triage", `"category":"red"`},
	"tag-vitals":   {2, "T", "vitals", `"pulse":90`},
	"tag-home":     {2, "T", "discharge", `"outcome":"home"`},
	"tag-died":     {2, "T", "discharge", `"outcome":"died"`},
	"seen-move":    {3, "P", "move", `"ward":"B"`}, // phone 3 is never apart
	"seen-readmit": {3, "P", "register", `"admit":true,"ward":"B"`},
	"merge":        {2, "T P", "merge", `"into":"P"`},
}

// tell writes a story. A word may go on with "@" and how long before its typing it is dated, and then with "=" and the stay that it
// names: "new", or the number of an earlier word. "days" lets three days pass, and "apart" cuts the phones off from each other.
func tell(story string) *clinictest.Story {
	s := clinictest.New()
	s.PhoneWards = map[event.PhoneID]string{1: "A", 2: "B", 3: "B"}
	for word := range strings.FieldsSeq(story) {
		switch word {
		case "days":
			s.Now = s.Now.Add(84 * time.Hour)
			continue
		case "apart":
			s.Offline(1)
			s.Offline(2)
			continue
		}
		word, stay, _ := strings.Cut(word, "=")
		word, ago, _ := strings.Cut(word, "@")
		w := writes[word]
		if before, err := time.ParseDuration(ago); err == nil {
			w.fields += fmt.Sprintf(`,"at":%d`, s.Now.Add(-before).UnixMilli())
		} else if ago == "today" {
			w.fields += fmt.Sprintf(`,"at":%q`, s.Now.Format(time.DateOnly))
		}
		if stay == "new" {
			w.fields += `,"stay":"new"`
		} else if stay != "" {
			w.fields += fmt.Sprintf(`,"stay":%q`, s.Entries[stay[0]-'1'].ID)
		}
		s.Write(w.phone, w.keys, w.kind, "{%s}", w.fields)
	}
	return s
}

func fold(t *testing.T, s *clinictest.Story) *clinic.Patient {
	t.Helper()
	p, err := clinic.Site{Read: s.Read, Kin: s.SiteKin(), Ward: s.Ward}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// reading puts a chart in a few words: how each stay ended, the triage, the boards that list the patient, and the alerts.
func reading(p *clinic.Patient) string {
	var parts []string
	for _, stay := range p.Stays {
		parts = append(parts, cmp.Or(stay.Outcome, "open"))
	}
	if p.LastStay.LaterDeath != nil {
		parts = append(parts, "then", p.Discharged)
	}
	if p.Triage.Category != "" {
		parts = append(parts, p.Triage.Category)
	}
	if p.InCare() {
		parts = append(parts, "on:"+strings.Join(slices.Compact(slices.Sorted(slices.Values(p.Wards()))), ""))
	}
	for _, alert := range p.Alerts {
		parts = append(parts, "!"+alert.Kind)
	}
	return strings.Join(parts, " ")
}

func TestTheRuleOfStays(t *testing.T) {
	for story, want := range map[string]string{
		// An arrival begins a stay.
		"admit green home days readmit":              "home open on:B",
		"admit green home days tag-admit merge":      "home open on:B",
		"admit green home days red order readmit":    "home open red on:B",
		"admit days home readmit@1h=new":             "home open on:B",
		"admit days readmit@1h home@48h":             "home open on:B",
		"admit days readmit=new home@48h=1":          "home open on:B",
		"admit days readmit=new red=2 home=1":        "home open red on:B",
		"admit=new days readmit=new red=2 home=2":    "home red",
		"admit home days readmit=new green=1 move=1": "home open on:B",

		// Paperwork that says so, or whose time says so, brings nobody back.
		"admit home days red=1 order=1 move=1 dose=1":          "home red",
		"admit home days readmit=new home=3 readmit@1h":        "home home",
		"admit home referred=1":                                "transferred",
		"admit days home@48h move@50h red@49h order@49h":       "home red",
		"admit days home vitals@1h dose@1h order@1h":           "home",
		"admit home days note allergy details lab withheld":    "home",
		"admit red move order home@24h":                        "home open red on:B !stay",
		"admit days move order home@10m":                       "home",
		"admit days move@3h red home@today":                    "home red",
		"admit days home@48h tag-vitals@60h merge red=1":       "home red",
		"admit days home@48h readmit=new red=3 referred@40h=3": "transferred open red on:B !stay",

		// Any other care after a discharge is to sort, and keeps the patient on a board.
		"admit green home days red":                 "home red on:AB !stay",
		"admit home days readmit red home@1h":       "home open red on:B !stay",
		"admit days home home@0s readmit@1h":        "home open on:B !stay",
		"admit home vitals":                         "home on:AB !stay",
		"admit home dose":                           "home on:AB !stay",
		"admit home order":                          "home on:AB !stay",
		"admit green home move":                     "home open on:B !stay",
		"admit days move home@48h":                  "home on:B !stay",
		"admit days home move@1h":                   "home on:B !stay",
		"admit days home readmit@1h":                "home open on:B !stay",
		"admit days readmit home@48h":               "home open on:B !stay",
		"green days readmit home@48h":               "home open on:B !stay",
		"admit days home@48h readmit home@48h":      "home open on:B !stay",
		"admit days tag-red home merge":             "home red on:AB !stay",
		"admit home green days readmit":             "home open on:B !stay",
		"admit apart home red=1":                    "home red on:AB !stay",
		"admit apart home order=1 seen-readmit=new": "home open on:B !stay",
		"admit home days move days readmit home@1h": "home home open on:B !stay",
		"admit home red referred=1":                 "transferred red on:AB !stay",
		"admit home days red referred":              "home transferred red",
		"admit home order referred":                 "transferred",

		// A discharge in dispute, or dated ahead, ends nothing.
		"admit green apart move home":                       "open green on:B !place",
		"admit green apart home move":                       "open green on:B !place",
		"admit apart readmit home":                          "open on:B !place",
		"apart admit readmit":                               "open on:AB !place",
		"admit green tag-admit tag-home merge":              "open green on:A !place",
		"admit green apart move home days seen-move":        "open green on:B !stay",
		"admit green apart move home seen-move":             "open green on:B",
		"admit green days apart move home seen-move@9h":     "open green on:B !place",
		"admit green apart move home days seen-readmit=new": "home open on:B",
		"admit referred@-48h":                               "open on:A !planned",
		"admit move@-2h":                                    "open on:A !planned",
		"admit move@-2h move referred@-48h referred":        "transferred",

		// Nothing follows a death.
		"admit died readmit":           "died !death",
		"admit died dose=1":            "died",
		"admit home died":              "died",
		"admit home days died":         "home then died",
		"admit home days readmit died": "home died",

		// Whoever records a death, and has not heard of the discharge, has the patient here.
		"admit home days died-in-B":       "home then died",
		"admit apart home days died-in-B": "died",
		"admit home days tag-died merge":  "died",
	} {
		if got := reading(fold(t, tell(story))); got != want {
			t.Errorf("%q reads %q, want %q", story, got, want)
		}
	}
}

// eachStory visits every story of up to four words from a small vocabulary, after a first stay's beginning.
func eachStory(visit func(story string)) {
	vocabulary := strings.Fields("home home@48h home@30m readmit readmit@1h readmit=new move move@1h red red@50h order tag-red")
	var extend func(story string, left int)
	extend = func(story string, left int) {
		visit(story + " merge")
		for _, word := range vocabulary {
			if left > 0 {
				extend(story+" "+word, left-1)
			}
		}
	}
	extend("admit days", 4)
	extend("green days", 3)
}

func TestCareAfterEveryDischargeIsNeverLost(t *testing.T) {
	eachStory(func(story string) {
		if p := fold(t, tell(story+" red")); !p.InCare() || !p.InWard("B") && p.Discharged != "" || p.Triage.Category != "red" {
			t.Fatalf("%q and then a triage reads %q", story, reading(p))
		}
	})
}

func TestOneFilingSettlesWhatIsToSort(t *testing.T) {
	sorted := 0
	eachStory(func(story string) {
		for _, item := range fold(t, tell(story)).ToSort {
			sorted++
			records, _ := json.Marshal(item.Records)
			for _, stay := range []string{item.Earlier.String(), item.Later} {
				s := tell(story)
				filing := s.Write(3, "P", "filing", `{"records":%s,"stay":%q}`, records, stay)
				here := stay == item.Later || item.Later != "new"
				p := fold(t, s)
				// Taking a stay for paperwork can uncover a doubt about the stay before it.
				uncovered := !here && len(p.ToSort) > 0 && !slices.Contains(item.Records, p.ToSort[0].Records[0])
				if !uncovered && (len(p.ToSort) > 0 || p.InCare() != here || (p.Discharged == "") != here) {
					t.Fatalf("%q reads %q once it is filed in %s", story, reading(p), stay)
				}
				s.Write(3, "P", "correction", `{"target":%q}`, filing)
				if len(fold(t, s).ToSort) == 0 {
					t.Fatalf("%q stays sorted though its filing is struck", story)
				}
			}
		}
	})
	if sorted < 1000 {
		t.Errorf("only %d stories had anything to sort", sorted)
	}
}

func TestFilingsThatDisagreeMustBeSortedAgain(t *testing.T) {
	s := tell("admit home red apart")
	arrival, triage := s.Entries[0].ID, s.Entries[2].ID
	s.Write(1, "P", "filing", `{"records":[%q],"stay":%q}`, triage, arrival)
	s.Write(2, "P", "filing", `{"records":[%q],"stay":"new"}`, triage)
	before := reading(fold(t, s))
	s.Write(3, "P", "filing", `{"records":[%q],"stay":"new"}`, triage)
	if after := reading(fold(t, s)); before != "home red on:AB !stay" || after != "home open red on:B" {
		t.Errorf("it reads %q, and then %q", before, after)
	}
}
