package clinic_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// A serverless is some phones that write with no server. Those in one group are shown each other's records, as through a hub.
type serverless struct {
	now     time.Time
	written []event.Entry
	held    [serverlessPhones][]event.Entry // by each phone, in the order of their arrival
	group   [serverlessPhones]int
	counter [serverlessPhones]uint32
}

const serverlessPhones = 4

// siteOf folds some entries. Phones 1 and 2 are in ward A, and the others in ward B.
func siteOf(entries []event.Entry) clinic.Site {
	story := &clinictest.Story{Entries: entries, PhoneWards: map[event.PhoneID]string{1: "A", 2: "A", 3: "B", 4: "B"}}
	return clinic.Site{Read: story.Read, Kin: story.SiteKin(), Ward: story.Ward}
}

// write records as the app does, with the edges that Basis gives.
func (s *serverless) write(phone int, keys, kind, body string) event.ID {
	for other := range s.held {
		for _, e := range s.held[other] {
			if s.group[other] == s.group[phone] && !slices.ContainsFunc(s.held[phone], func(have event.Entry) bool { return have.ID == e.ID }) {
				s.held[phone] = append(s.held[phone], e)
			}
		}
	}
	w := event.Write{Kind: kind, Body: []byte(body)}
	for key := range strings.FieldsSeq(keys) {
		w.Entities = append(w.Entities, clinictest.Entity(key))
	}
	w.Basis, _ = siteOf(s.held[phone]).Basis(w)
	w.Replaces = w.Basis.Superseded
	s.counter[phone]++
	s.now = s.now.Add(time.Minute)
	e := event.Entry{Event: event.Event{
		ID: event.ID{Phone: event.PhoneID(phone + 1), Boot: 1, Counter: s.counter[phone]}, Time: s.now.UnixMilli(),
		Kind: kind, Entities: w.Entities, Body: w.Body, Fields: w.Fields().WithCircumstances(event.NoServer | event.InTouch),
	}}
	s.written, s.held[phone] = append(s.written, e), append(s.held[phone], e)
	return e.ID
}

// stamped gives the history that a server makes an hour later, taking the phones' outboxes in a random interleaving.
func (s *serverless) stamped(r *rand.Rand) (history []event.Entry) {
	waiting := slices.Clone(s.written)
	for len(waiting) > 0 {
		phone := waiting[r.IntN(len(waiting))].ID.Phone
		for range 1 + r.IntN(20) {
			if i := slices.IndexFunc(waiting, func(e event.Entry) bool { return e.ID.Phone == phone }); i >= 0 {
				e := waiting[i]
				e.Position, e.Stamped = event.Position{Term: event.NewTerm(1, 0), Seq: uint32(len(history) + 1)}, s.now.Add(time.Hour).Unix()
				history, waiting = append(history, e), slices.Delete(waiting, i, i+1)
			}
		}
	}
	return history
}

// reading is all that a chart says, but for its timeline and its records' positions.
func reading(t *testing.T, entries []event.Entry, key string) []string {
	t.Helper()
	p, err := siteOf(entries).Patient(key)
	if err != nil {
		t.Fatal(err)
	}
	p.Timeline = nil
	text, _ := json.MarshalIndent(p, "", " ")
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return strings.Contains(line, `"position"`) })
}

func TestAChartReadsTheSameBeforeAndAfterStampingInAnyOrder(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 48))
		s, ward := &serverless{now: clinictest.New().Now}, clinictest.NewWard(seed)
		for range 3 + r.IntN(40) {
			if seed%2 == 1 && r.IntN(6) == 0 {
				s.group[r.IntN(serverlessPhones)] = r.IntN(2)
			}
			s.now = s.now.Add(time.Duration(r.IntN(90)) * time.Minute)
			ward.Step(s.now, func(keys, kind, body string) event.ID { return s.write(r.IntN(serverlessPhones), keys, kind, body) })
		}
		stamped := s.stamped(r)
		for _, key := range ward.Keys {
			before, after := reading(t, s.written, key), reading(t, stamped, key)
			if !slices.Equal(before, after) {
				i := 0
				for before[i] == after[i] {
					i++
				}
				t.Errorf("seed %d: %s reads %s, and once stamped %s", seed, key, before[i], after[i])
				break
			}
		}
	}
}

func TestOnlyWhatAColleagueHadNotSeenRaisesAnAlert(t *testing.T) {
	const morphine = `{"drug":"morphine","dose":"5 mg"}`
	for name, c := range map[string]struct {
		first, second [2]string // the kind and the body of each
		ifApart       []string
	}{
		"two doses":             {[2]string{"drug_dose", morphine}, [2]string{"drug_dose", morphine}, []string{"late", "dose"}},
		"two drugs":             {[2]string{"drug_dose", morphine}, [2]string{"drug_dose", `{"drug":"cefazolin"}`}, nil},
		"an allergy and a dose": {[2]string{"allergy", `{"substance":"latex"}`}, [2]string{"drug_dose", morphine}, []string{"late"}},
		"two orders":            {[2]string{"drug_order", morphine}, [2]string{"drug_order", morphine}, []string{"duplicate"}},
		"two triages":           {[2]string{"triage", `{"category":"red"}`}, [2]string{"triage", `{"category":"green"}`}, []string{"triage"}},
		"a move, and home":      {[2]string{"move", `{"ward":"B"}`}, [2]string{"discharge", `{"outcome":"home"}`}, []string{"place"}},
	} {
		for group, want := range [][]string{nil, c.ifApart} {
			s := &serverless{now: clinictest.New().Now}
			s.group[1] = group
			s.write(0, "P", c.first[0], c.first[1])
			s.write(1, "P", c.second[0], c.second[1])
			for _, entries := range [][]event.Entry{s.written, s.stamped(rand.New(rand.NewPCG(1, 1)))} {
				if p, err := siteOf(entries).Patient("P"); err != nil || !slices.Equal(alertKinds(p), want) {
					t.Errorf("%s, in %d groups: the alerts are %v, want %v: %v", name, group+1, alertKinds(p), want, err)
				}
			}
		}
	}
}
