package bedside_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/bedside"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

const startS = 100

var ana = event.Entity{Type: "patient", Key: "ana"}

// A site is one ward whose phones are told what to show.
type site struct {
	bedside.Start
	phones []*fake
	lost   map[event.ID]bool
	count  uint32
}

type fake struct {
	closed, doubts, unlisted bool
	visitor                  bool // it is of another ward
	records                  map[event.ID]bool
	filed                    map[event.ID]float64
}

func (*fake) Enrolled() bool { return true }

func (f *fake) Ward() string {
	if f.visitor {
		return "theatre"
	}
	return "A"
}

func (f *fake) Screen() bedside.Screen {
	if f.closed {
		return nil
	}
	return f
}

func (f *fake) FiledSince(id event.ID, t float64) bool { return f.records != nil && f.filed[id] >= t }
func (f *fake) Patients() map[event.Entity]bool        { return map[event.Entity]bool{ana: !f.unlisted} }
func (f *fake) Records(event.Entity) map[event.ID]bool { return f.records }

func (f *fake) Doubts(event.Entity) string {
	if f.doubts {
		return "offline"
	}
	return ""
}

// newSite has one patient, whom every phone knows of.
func newSite(phones int) *site {
	s := &site{lost: map[event.ID]bool{}}
	s.Start = bedside.Start{Book: logbook.New(phones), T: startS, Held: func(id event.ID) bool { return !s.lost[id] }}
	for range phones {
		s.phones = append(s.phones, &fake{records: map[event.ID]bool{}, filed: map[event.ID]float64{}})
	}
	s.show(s.write(ana, 1, "register", `{"ward":"A"}`), 1, s.phones...)
	return s
}

func (s *site) write(on event.Entity, due float64, kind, body string) event.ID {
	s.count++
	id := event.ID{Phone: 1, Boot: 1, Counter: s.count}
	s.Book.Wrote(workload.Event{Line: int(s.count), T: due, Write: event.Write{Entities: []event.Entity{on}, Kind: kind, Body: []byte(body)}}, id, nil, true)
	s.Book.Told(due, []phone.Notice{{ID: id, State: event.Stamped}})
	return id
}

func (*site) show(id event.ID, t float64, on ...*fake) {
	for _, f := range on {
		f.records[id], f.filed[id] = true, t
	}
}

// loseVisitor makes the last phone another ward's, which wrote once about the patient and is gone. The first doubts her doses.
func (s *site) loseVisitor(kind string, hoursBeforeItsLastWrite float64) func(float64) {
	const lastWrite = 50
	visitor := len(s.phones) - 1
	s.phones[visitor].visitor, s.phones[visitor].closed, s.phones[0].doubts = true, true, true
	write := func(counter uint32, on event.Entity, due float64, kind string) event.ID {
		id := event.ID{Phone: 2, Boot: 2, Counter: counter}
		s.Book.Wrote(workload.Event{Line: 100 + int(counter), Phone: visitor, T: due, Write: event.Write{Entities: []event.Entity{on}, Kind: kind}}, id, nil, true)
		return id
	}
	s.show(write(1, ana, lastWrite-hoursBeforeItsLastWrite*3600, kind), lastWrite, s.phones...)
	write(2, event.Entity{Type: "patient", Key: "another"}, lastWrite, "vitals")
	return func(float64) {}
}

// watch looks once a second for a minute, after calling each with the seconds since the start.
func (s *site) watch(t *testing.T, each func(second float64)) *bedside.Watch {
	t.Helper()
	var phones []bedside.Phone
	for _, f := range s.phones {
		phones = append(phones, f)
	}
	w := bedside.NewWatch(s.Start, phones)
	for second := 0.0; second < 60; second++ {
		each(second)
		w.Look(t.Context(), startS+second)
	}
	return w
}

func TestCareIsReadyOnlyOnceAPlantedFaultHasEnded(t *testing.T) {
	const never = -1
	for name, c := range map[string]struct {
		phones      int
		ready, back float64
		plant       func(s *site) (each func(second float64))
	}{
		"nothing is wrong": {3, 0, 0, func(*site) func(float64) { return func(float64) {} }},
		"a dose of the outage comes late": {3, 20, 20, func(s *site) func(float64) {
			dose := s.write(ana, 50, "drug_dose", `{}`)
			return at(20, func() { s.show(dose, startS+20, s.phones...) })
		}},
		"a dose is six seconds late, after a good spell": {3, 36, 0, func(s *site) func(float64) {
			dose := s.write(ana, startS+30, "drug_dose", `{}`)
			return at(36, func() { s.show(dose, startS+36, s.phones...) })
		}},
		"a dose is two seconds late": {3, 0, 0, func(s *site) func(float64) {
			dose := s.write(ana, startS+30, "drug_dose", `{}`)
			return at(32, func() { s.show(dose, startS+32, s.phones...) })
		}},
		"a note never comes": {3, 0, 0, func(s *site) func(float64) {
			s.write(ana, 50, "note", `{}`)
			return func(float64) {}
		}},
		"an allergy is on no awake phone": {3, 0, 0, func(s *site) func(float64) {
			s.lost[s.write(ana, 50, "allergy", `{}`)] = true
			return func(float64) {}
		}},
		"an allergy is filed and then dropped": {3, never, never, func(s *site) func(float64) {
			allergy := s.write(ana, 50, "allergy", `{}`)
			s.show(allergy, 51, s.phones...)
			return at(5, func() { delete(s.phones[1].records, allergy) })
		}},
		"the last two of a hundred phones drop an allergy": {100, never, never, func(s *site) func(float64) {
			allergy := s.write(ana, 50, "allergy", `{}`)
			s.show(allergy, 51, s.phones...)
			return at(5, func() {
				delete(s.phones[98].records, allergy)
				delete(s.phones[99].records, allergy)
			})
		}},
		"the first and the last of a hundred lack an allergy, until each is read": {100, 23, 23, func(s *site) func(float64) {
			allergy := s.write(ana, 50, "allergy", `{}`)
			s.show(allergy, 51, s.phones...)
			return func(second float64) {
				s.phones[0].records[allergy] = second < 5 || second > 10
				s.phones[99].records[allergy] = second < 5 || second > 22
			}
		}},
		"a patient is not listed": {3, 7, 7, func(s *site) func(float64) {
			return func(second float64) { s.phones[1].unlisted = second < 7 }
		}},
		"a discharged patient stays on the board": {3, never, never, func(s *site) func(float64) {
			s.write(ana, 50, "discharge", `{}`)
			return func(float64) {}
		}},
		"doses are doubted for no reason": {3, 25, 25, func(s *site) func(float64) {
			return func(second float64) { s.phones[1].doubts = second < 25 }
		}},
		"doses are doubted while a colleague is away": {3, 0, 0, func(s *site) func(float64) {
			s.phones[1].doubts, s.phones[2].closed = true, true
			return func(float64) {}
		}},
		"they are doubted for a lost visitor who gave a dose": {3, 0, 0, func(s *site) func(float64) {
			return s.loseVisitor("drug_dose", 1)
		}},
		"for one who recorded surgery in its last four hours": {3, 0, 0, func(s *site) func(float64) {
			return s.loseVisitor("surgery", 3.9)
		}},
		"for one who recorded it before those": {3, never, never, func(s *site) func(float64) {
			return s.loseVisitor("surgery", 4.1)
		}},
		"for one who recorded only vital signs": {3, 0, 0, func(s *site) func(float64) {
			return s.loseVisitor("vitals", 1)
		}},
		"for one who recorded those before its last four hours": {3, never, never, func(s *site) func(float64) {
			return s.loseVisitor("vitals", 4.1)
		}},
		"for one who recorded surgery, and is heard": {3, never, never, func(s *site) func(float64) {
			defer func() { s.phones[2].closed = false }()
			return s.loseVisitor("surgery", 1)
		}},
		"one phone in a hundred is wrong": {100, 0, 0, func(s *site) func(float64) {
			return func(float64) { s.phones[1].doubts = true }
		}},
		"two in a hundred are": {100, never, never, func(s *site) func(float64) {
			return func(float64) { s.phones[1].doubts, s.phones[2].doubts = true, true }
		}},
		"the screens are right only at the very end": {3, never, never, func(s *site) func(float64) {
			return func(second float64) { s.phones[1].doubts = second < 55 }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(c.phones)
			w := s.watch(t, c.plant(s))
			since := func(t float64) float64 {
				if t == logbook.Never {
					return never
				}
				return t - startS
			}
			if ready, back := since(w.ReadyAt()), since(w.BackAt()); ready != c.ready || back != c.back {
				t.Errorf("ready after %v and back after %v, want %v and %v; at the end, %v", ready, back, c.ready, c.back, w.Last())
			}
			if wrong := since(w.WrongAt()); c.ready == never && wrong < 54 || c.ready != never && wrong != c.ready-1 {
				t.Errorf("they were last wrong after %v", wrong)
			}
		})
	}
}

func at(when float64, do func()) func(float64) {
	return func(second float64) {
		if second == when {
			do()
		}
	}
}

func decoded[T any](t *testing.T, text string) (answer T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &answer); err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestEachWrongListOfTheServersIsFound(t *testing.T) {
	epoch := drilltime.Epoch(time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC).UnixMilli())
	s := newSite(1)
	bo, unseen := event.Entity{Type: "patient", Key: "bo"}, event.Entity{Type: "patient", Key: "unseen"}
	fresh, used := event.Entity{Type: "blood_unit", Key: "fresh"}, event.Entity{Type: "blood_unit", Key: "used"}
	s.write(bo, 2, "register", `{"ward":"A"}`)
	s.write(bo, 3, "discharge", `{}`)
	s.lost[s.write(unseen, 4, "register", `{"ward":"A"}`)] = true
	s.write(fresh, 5, "blood_receive", `{"expires":"2027-04-01T00:00:00Z"}`)
	s.write(used, 6, "blood_receive", `{"expires":"2027-04-01T00:00:00Z"}`)
	s.write(used, 7, "blood_discard", `{}`)

	board := func(text string) string { return s.BoardFault(decoded[bedside.Board](t, text)) }
	stock := func(text string) string { return s.StockFault(decoded[bedside.Stock](t, text), epoch) }
	report := func(patients string) string {
		text := fmt.Sprintf(`{"day":"2027-03-01","zone":"UTC","rows":[{"patients":[%s]}]}`, patients)
		return s.ReportFault(decoded[bedside.Report](t, text), epoch)
	}
	for i, c := range []struct{ got, want string }{
		{board(`{"patients":[{"keys":["ana"]}]}`), ""},
		{board(`{"patients":[]}`), "lacks ana"},
		{board(`{"patients":[{"keys":["ana"]},{"keys":["bo"],"records":1}]}`), "has bo"},
		{board(`{"patients":[{"keys":["ana"]},{"keys":["bo"],"records":2}]}`), ""},
		{board(`{"unread":3,"patients":[{"keys":["ana"]}]}`), "has 3 charts unread"},
		{stock(`{"units":[{"key":"fresh"}]}`), ""},
		{stock(`{"units":[]}`), "lacks fresh"},
		{stock(`{"units":[{"key":"fresh"},{"key":"used"}]}`), "has used"},
		{report(`{"key":"ana"},{"key":"bo"}`), ""},
		{report(`{"key":"ana"}`), "lacks bo"},
	} {
		if !strings.HasPrefix(c.got, c.want) || c.want == "" && c.got != "" {
			t.Errorf("case %d: got %q, want %q", i, c.got, c.want)
		}
	}
}
