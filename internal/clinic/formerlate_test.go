package clinic_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// lateGreen has a phone write green and ward B, and then red and ward C. The first two are stamped last.
// It gives the entries in the order of the history. Between the pairs the phone may restart.
func lateGreen(restarts bool) *clinictest.Story {
	s := clinictest.New()
	s.Write(2, "P", "note", `{"text":"a"}`)
	s.Write(1, "P", "triage", `{"category":"red"}`)
	s.Write(1, "P", "move", `{"ward":"C"}`)
	s.Write(1, "P", "triage", `{"category":"green"}`)
	s.Write(1, "P", "move", `{"ward":"B"}`)
	for n, i := range []int{3, 4, 1, 2} {
		e := &s.Entries[i]
		e.ID = event.ID{Phone: 1, Boot: 9, Counter: uint32(n + 1)}
		e.Time = s.Now.Add(time.Duration(n) * time.Minute).UnixMilli()
		if restarts && n >= 2 {
			e.ID = event.ID{Phone: 1, Boot: 8, Counter: uint32(n - 1)}
		}
		e.Seen = event.Seen{}
	}
	if restarts {
		s.Entries[1].After = s.Entries[4].ID
	}
	s.Entries = order.Arrange(s.Entries)
	return s
}

// importAsNew loses the entries at some positions, and imports them as 0.6.0 did: in the order of the history, in a term of their own.
func importAsNew(s *clinictest.Story, lost func(seq uint32) bool) {
	seq := uint32(0)
	for i := range s.Entries {
		e := &s.Entries[i]
		if e.Moved = nil; e.FirstPlace() == e.Position && lost(e.Position.Seq) {
			seq++
			e.After, e.Position = event.FormerlyAt(e.Position), event.Position{Term: event.NewTerm(1000, 0), Seq: seq}
		}
	}
	slices.SortFunc(s.Entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	s.Entries = order.Arrange(s.Entries)
}

func timelineOf(s *clinictest.Story) (listed []event.ID) {
	p, _ := clinic.Site{Read: s.Read}.Patient("P")
	for _, r := range p.Timeline {
		listed = append(listed, r.ID)
	}
	return listed
}

func TestARecordThatWasStampedLateKeepsItsPlaceOnceALostStretchIsImported(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for from := uint32(1); from <= 5; from++ {
			for to := from; to <= 5; to++ {
				if restarts && from <= 2 && 2 <= to && to < 5 {
					continue // 0.6.0 lost the link, and no import has both sides of it
				}
				s := lateGreen(restarts)
				want := timelineOf(s)
				importAsNew(s, func(seq uint32) bool { return from <= seq && seq <= to })
				if got := timelineOf(s); !slices.Equal(got, want) {
					t.Errorf("restarts %v, with %d to %d lost: the order was %v and is %v", restarts, from, to, want, got)
				}
			}
		}
	}
}

func TestALateRecordPrecedesAnotherPhonesThoughItsSuccessorIsOnAnotherChart(t *testing.T) {
	s := lateGreen(true)
	want := []event.ID{s.Entries[1].ID, s.Entries[2].ID, {Phone: 3, Boot: 1, Counter: 1}}
	s.Entries = s.Entries[1:]
	s.Entries[2].Entities = []event.Entity{clinictest.Entity("Q")}
	s.Entries[3].ID = want[2]
	importAsNew(s, func(uint32) bool { return true })
	if got := timelineOf(s); !slices.Equal(got, want) {
		t.Errorf("the order was %v and is %v", want, got)
	}
}

func TestChartsKeepTheirOrderIfALaterStretchIsImportedFirst(t *testing.T) {
	for seed := range uint64(300) {
		s, ward := clinictest.Draw(seed)
		want := chartsOf(t, s, ward.Keys)
		middle := s.Entries[len(s.Entries)/2].Position
		for i := range s.Entries {
			e := &s.Entries[i]
			seq := uint32(i + 1)
			if e.Position.Before(middle) {
				seq += uint32(len(s.Entries))
			}
			e.After, e.Position = event.FormerlyAt(e.Position), event.Position{Term: event.NewTerm(1000, 0), Seq: seq}
		}
		slices.SortFunc(s.Entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
		s.Entries = order.Arrange(s.Entries)
		if !slices.Equal(chartsOf(t, s, ward.Keys), want) {
			t.Errorf("seed %d: the charts have changed", seed)
		}
	}
}

// Release 0.6.0's export has no link, so the chart can only raise an alert.
func TestALateRecordThatOnlyItsClockShowsToBeLateRaisesAnAlert(t *testing.T) {
	s := lateGreen(true)
	importAsNew(s, func(seq uint32) bool { return seq <= 3 })
	equal(t, "alerts, of the triage and of the place", alertKinds(patient(t, s, "P")), []string{"order", "order"})
}

func TestALateHandoverOrOrderIsNeverCurrentWithNoAlertAfterAnOldImport(t *testing.T) {
	late := func(key, kind, body string, earlier, later any) *clinictest.Story {
		s := clinictest.New()
		s.Offline(1)
		s.Write(1, key, kind, body, later)
		s.Write(1, key, kind, body, earlier)
		s.Entries[1].Time -= time.Hour.Milliseconds()
		s.Entries[0].Time -= 2 * time.Hour.Milliseconds() // the clock was set back at the restart
		s.Entries[0].After = s.Entries[1].ID
		importAsNew(s, func(seq uint32) bool { return seq == 1 })
		return s
	}
	u := unitAs(t, late("G1", "blood_handover", `{"to":%q}`, "ward 1", "theatre"), "G1")
	if !slices.ContainsFunc(u.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertHolder }) {
		t.Errorf("the unit is with %s, and has the alerts %v", u.Holder, u.Alerts)
	}
	const request = `{"resourceType":"MedicationRequest","id":"1","medicationCodeableConcept":{"text":"morphine"},"status":%q}`
	equal(t, "alerts", alertKinds(patient(t, late("P", "drug_order", request, "active", "stopped"), "P")), []string{"order"})
}

func TestALateRecordIsNeverCurrentWithNoAlertOnceALostStretchIsImported(t *testing.T) {
	for _, setBack := range []bool{false, true} {
		for lost := range uint32(1 << 5) {
			s := lateGreen(true)
			for i := range s.Entries {
				e := &s.Entries[i]
				e.Time -= 10 * time.Minute.Milliseconds() // before any stamp
				if setBack && e.ID.Boot == 8 {
					e.Time -= time.Hour.Milliseconds()
				}
			}
			importAsNew(s, func(seq uint32) bool { return lost>>(seq-1)&1 == 1 })
			p := patient(t, s, "P")
			alerted := func(remedy string) bool {
				return slices.ContainsFunc(p.Alerts, func(a record.Alert) bool { return strings.HasPrefix(english.Of(a.Remedy), remedy) })
			}
			if (p.Triage.Category != "red") != alerted("Triage again") || (p.Place.Ward != "C") != alerted("Record a move") {
				t.Errorf("with %05b lost, and the clock set back %v, it is %s in %s, with %v", lost, setBack, p.Triage.Category, p.Place.Ward, p.Alerts)
			}
			s.Now = s.Now.Add(time.Hour)
			s.Write(3, "P", "triage", `{"category":"red"}`)
			s.Write(3, "P", "move", `{"ward":"C"}`)
			equal(t, "alerts once it is settled", len(patient(t, s, "P").Alerts), 0)
		}
	}
}

func TestAClockThatWasSetBackAtARestartRaisesNoAlertIfTheOrderIsPlain(t *testing.T) {
	for name, plain := range map[string]func(first, second *event.Entry){
		"it had seen the first": func(first, second *event.Entry) { second.Seen.All = event.Spans{first.Position.Span()} },
		"it links to the first": func(first, second *event.Entry) { second.After = first.ID },
		"they came together":    func(first, second *event.Entry) { second.Stamped = first.Stamped + 1 },
	} {
		s := clinictest.New()
		s.Offline(1)
		s.Write(1, "P", "triage", `{"category":"red"}`)
		s.Write(1, "P", "triage", `{"category":"green"}`)
		s.Entries[1].Time -= time.Hour.Milliseconds()
		equal(t, "alerts with nothing to go by", len(patient(t, s, "P").Alerts), 1)
		plain(&s.Entries[0], &s.Entries[1])
		p := patient(t, s, "P")
		equal(t, name, []any{p.Triage.Category, len(p.Alerts)}, []any{"green", 0})
	}
}

func TestAThinnedChainKeepsAFirstRecordThatWasImportedAsNew(t *testing.T) {
	s := clinictest.New()
	first := s.Write(1, "P", record.KindNote, `{"text":"a"}`)
	for range 400 {
		s.Write(2, "P", record.KindNote, `{"text":"b"}`)
	}
	importAsNew(s, func(seq uint32) bool { return seq <= 200 })
	for name, need := range map[string]clinic.Need{"a list": {}, "a long chart": {Weight: 10_000}} {
		site, _ := clinic.Site{}.Within(s.Thin, need)
		if p, err := site.Patient("P"); err != nil || p.Timeline[0].ID != first {
			t.Errorf("%s begins with %v, %v", name, p.Timeline[0].ID, err)
		}
	}
	at := slices.IndexFunc(s.Entries, func(e event.Entry) bool { return e.ID == first })
	for recent := range 2 {
		if !(clinic.Care{}).Keep(clinictest.Entity("P"), s.Entries, recent)[at] {
			t.Errorf("a phone that keeps %d observations drops it", recent)
		}
	}
}
