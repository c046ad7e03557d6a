package clinic_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// A step is one write of a story: its keys, kind and fields, and how long before its typing it is dated, if at all.
type step struct {
	keys, kind, fields string
	ago                time.Duration
}

// afterQuietDays tells some steps, three days after a stay began with a record of some kind.
func afterQuietDays(began string, steps ...step) *clinictest.Story {
	s := clinictest.New()
	s.Write(1, "P", began, `{"admit":true,"ward":"w1","category":"green"}`)
	s.Now = s.Now.Add(3 * day)
	for _, one := range steps {
		if one.ago > 0 {
			one.fields += fmt.Sprintf(`,"at":%d`, ago(s, one.ago))
		}
		s.Write(2, one.keys, one.kind, "{%s}", one.fields)
	}
	return s
}

func (one step) dated(ago time.Duration) step {
	one.ago = ago
	return one
}

var (
	leaving    = step{keys: "P", kind: "discharge", fields: `"outcome":"home"`}
	admitting  = step{keys: "P", kind: "register", fields: `"admit":true,"ward":"w2"`}
	moving     = step{keys: "P", kind: "move", fields: `"ward":"w2"`}
	triaging   = step{keys: "P", kind: "triage", fields: `"category":"red"`}
	ordering   = step{keys: "P", kind: "drug_order", fields: `"drug":"insulin"`}
	tagReading = step{keys: "T", kind: "vitals", fields: `"pulse":99`}
	tagMerging = step{keys: "T P", kind: "merge", fields: `"into":"P"`}
)

// onAnotherWardsPhone folds a chart from what such a phone keeps of it.
func onAnotherWardsPhone(t *testing.T, s *clinictest.Story) clinic.Summary {
	phone := site(s)
	phone.Read = func(entity event.Entity) (kept []event.Entry, _ error) {
		whole, _ := s.Read(entity)
		for i, keep := range (clinic.Care{}).Keep(entity, whole, 0) {
			if keep {
				kept = append(kept, whole[i])
			}
		}
		return kept, nil
	}
	sum, err := phone.Summary("P")
	equal(t, "the error", err, nil)
	return sum
}

func TestAPatientWhoMayBeBackIsOnABoardUntilSomebodySaysWhich(t *testing.T) {
	left := leaving.dated(2 * day)
	for name, c := range map[string]struct {
		began string
		steps []step
	}{
		"a move and a triage, then the old discharge": {"register", []step{moving, triaging, left}},
		"a move with its time, then that":             {"register", []step{moving.dated(time.Hour), left}},
		"a registration, then that":                   {"triage", []step{admitting, left}},
		"a tag, that, its merge and an order":         {"register", []step{tagReading, left, tagMerging, ordering}},
		"a tag, a forgotten discharge and a triage":   {"register", []step{tagReading, leaving, tagMerging, triaging}},
		"a forgotten discharge, a move and a triage":  {"move", []step{leaving, moving.dated(time.Hour), triaging.dated(time.Hour)}},
		"a tag that was used in both stays": {"register", []step{
			left, tagReading.dated(50 * time.Hour), tagReading.dated(time.Hour), tagMerging, triaging,
		}},
	} {
		s := afterQuietDays(c.began, c.steps...)
		p := expectOnBoard(t, name, s, "w2", true)
		equal(t, name, []any{openKinds(p.Alerts), onAnotherWardsPhone(t, s).InCare()}, []any{[]string{"stay"}, true})
		if t.Failed() {
			continue
		}
		s.Write(2, "P", "acknowledge", `{"alert":%q}`, p.Alerts[0].ID)
		expectOnBoard(t, name+", and acknowledged", s, "w2", false)

		p = expectOnBoard(t, name+", and discharged", afterQuietDays(c.began, append(c.steps, leaving)...), "w2", false)
		equal(t, name+", and discharged", openKinds(p.Alerts), nil)
		p = expectOnBoard(t, name+", and registered", afterQuietDays(c.began, append(c.steps, admitting)...), "w2", true)
		equal(t, name+", and registered", p.Discharged, "")
	}
}

func TestPlainPaperworkRaisesNoReturn(t *testing.T) {
	left := leaving.dated(2 * day)
	for name, steps := range map[string][]step{
		"each with its time":                  {moving.dated(50 * time.Hour), triaging.dated(49 * time.Hour), left, ordering},
		"a second stay, all typed afterwards": {left, admitting, triaging, leaving.dated(time.Hour)},
		"a move in a busy stay":               {triaging, leaving, moving.dated(time.Hour), ordering},
		"a slip with two readings":            {left, tagReading.dated(51 * time.Hour), tagReading.dated(50 * time.Hour), tagMerging, triaging},
		"a return that has ended":             {moving.dated(5 * time.Hour), triaging, leaving, left},
	} {
		equal(t, name, openKinds(expectOnBoard(t, name, afterQuietDays("register", steps...), "w2", false).Alerts), nil)
	}
}

func TestAnotherWardsPhoneKeepsAFinishedOrderThatSuggestsAReturn(t *testing.T) {
	s := afterQuietDays("register", leaving, moving.dated(time.Hour))
	order := s.Write(2, "P", "drug_order", `{"drug":"morphine"}`)
	s.Write(2, "P", "drug_dose", `{"drug":"morphine","order":%q}`, order)
	expectOnBoard(t, "the whole chart", s, "w2", true)
	equal(t, "on the phone's boards", onAnotherWardsPhone(t, s).InCare(), true)
}
