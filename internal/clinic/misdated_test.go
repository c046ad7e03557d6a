package clinic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// misdate shifts the date of a story's last record, as a clock does that jumps in an outage.
func misdate(s *clinictest.Story, by time.Duration) *event.Entry {
	e := &s.Entries[len(s.Entries)-1]
	e.Time += by.Milliseconds()
	while := event.NoServer | event.ClockUnchecked
	if by < 0 {
		while |= event.ClockSetBack
	}
	e.Fields = e.Fields.WithCircumstances(while)
	return e
}

// inOutage starts a story in which no phone sees another's records.
func inOutage() *clinictest.Story {
	s := clinictest.New()
	s.Offline(1)
	s.Offline(2)
	s.Write(1, "P", "register", `{"age":"30","blood_group":"O+"}`)
	return s
}

func alertsOfKind(p *clinic.Patient, kind string) int {
	return len(slices.DeleteFunc(slices.Clone(p.Alerts), func(a record.Alert) bool { return a.Kind != kind }))
}

func TestADoseFromAClockThatWasSetBackLeavesItsOrderInDoubt(t *testing.T) {
	for _, named := range []bool{true, false} {
		s := inOutage()
		order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
		if named {
			s.Write(2, "P", "drug_dose", `{"order":%q}`, order)
		} else {
			s.Write(2, "P", "drug_dose", `{"drug":"morphine"}`)
		}
		misdate(s, -9*time.Hour)
		p := patient(t, s, "P")
		equal(t, "due", p.Orders[0].DueState, drugs.DueUnknown)
		equal(t, "alerts", alertsOfKind(p, "clock"), 1)

		s.Now = s.Now.Add(4 * time.Hour)
		s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
		p = patient(t, s, "P")
		equal(t, "due after the next dose", p.Orders[0].DueState, drugs.DueYes)
		equal(t, "alerts after the next dose", alertsOfKind(p, "clock"), 0)
	}
}

func TestAWrongClockNeverHidesTheWorseVitalSigns(t *testing.T) {
	const normal, failing = `{"pulse":80,"spo2":98,"systolic":120}`, `{"pulse":150,"spo2":80,"systolic":70}`
	for _, by := range []time.Duration{-9 * time.Hour, 24 * time.Hour} {
		for _, sets := range [][2]string{{normal, failing}, {failing, normal}, {normal, normal}} {
			s := inOutage()
			s.Write(1, "P", "vitals", sets[0])
			s.Write(2, "P", "vitals", sets[1])
			misdate(s, by)
			p := patient(t, s, "P")
			equal(t, "flagged", p.Flag != nil, sets[0] != sets[1])
			equal(t, "alerted", alertsOfKind(p, "clock") == 1, sets[0] != sets[1])

			s.Write(3, "P", "vitals", normal)
			p = patient(t, s, "P")
			equal(t, "after new readings", p.Flag == nil && alertsOfKind(p, "clock") == 0, true)
		}
	}
}

func TestVitalSignsNameTheUnstampedOnesThatTheyFollow(t *testing.T) {
	s := inOutage()
	seen := s.Write(1, "P", "vitals", `{"pulse":80}`)
	s.Entries[1].Position, s.Entries[1].Stamped = event.Position{}, 0
	basis, err := clinic.Site{Read: s.Read}.Basis(event.Write{Kind: "vitals", Entities: s.Entries[1].Entities, Body: []byte(`{"pulse":150}`)})
	equal(t, "named", err == nil && slices.Contains(basis.Unstamped, seen), true)
}

func TestBloodThatHadExpiredByItsStampIsAHazardIfTheClockWasSetBack(t *testing.T) {
	s := inOutage()
	s.Write(1, "G1", "blood_receive", `{"group":"O+","product":"red cells","expires":"2026-02-26"}`)
	s.Write(2, "P G1", "transfusion", `{}`)
	misdate(s, -10*24*time.Hour)
	equal(t, "hazards", alertsOfKind(patient(t, s, "P"), record.AlertUnfit), 1)
}

func TestAFastClockPutsOffNoDoseAndNoTourniquet(t *testing.T) {
	s := inOutage()
	order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
	s.Write(2, "P", "drug_dose", `{"order":%q}`, order)
	dosed := misdate(s, 24*time.Hour).Stamped
	s.Write(2, "P", "task", `{"task":"tourniquet"}`)
	tied := misdate(s, 24*time.Hour).Stamped
	p := patient(t, s, "P")
	equal(t, "the dose", p.Orders[0].DueAt, (dosed+4*3600)*1000)
	equal(t, "the tourniquet", p.Open.Recorded[0].Due, (tied+2*3600)*1000)
	equal(t, "alerts", alertsOfKind(p, "clock"), 2)

	for i := 2; i < 4; i++ {
		s.Entries[i].Position, s.Entries[i].Stamped = event.Position{}, 0
	}
	brief := patient(t, s, "P").Doubted(record.Doubt{Now: s.Now.UnixMilli()})
	equal(t, "with no stamp, it is asked about now", len(brief.DueUnknown) == 1 && brief.DueUnknown[0].At == s.Now.UnixMilli(), true)
}

func TestATimeThatIsTypedByAWrongClockIsAsDoubtfulAsTheClock(t *testing.T) {
	for _, by := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		for typedOff, alerts := range map[time.Duration]int{by: 1, 0: 0} {
			s := inOutage()
			order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
			s.Now = s.Now.Add(time.Hour)
			s.Write(2, "P", "drug_dose", `{"order":%q,"at":%d}`, order, s.Now.Add(typedOff-10*time.Minute).UnixMilli())
			misdate(s, by)
			equal(t, "alerts", alertsOfKind(patient(t, s, "P"), "clock"), alerts)
		}
	}
}

func TestALonePhonesWrongClockHidesNoFlag(t *testing.T) {
	for _, by := range []time.Duration{-9 * time.Hour, 24 * time.Hour} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"age":"30"}`)
		s.Write(1, "P", "triage", `{"category":"green"}`)
		s.Offline(2)
		s.Write(1, "P", "vitals", `{"spo2":80}`)
		s.Write(2, "P", "vitals", `{"spo2":98}`)
		e := misdate(s, by)
		e.Fields = e.Fields.WithCircumstances(event.ClockUnchecked)
		p := patient(t, s, "P")
		equal(t, "flagged, and alerted", []bool{p.Flag != nil, alertsOfKind(p, "clock") == 1}, []bool{true, true})
	}
}

func TestAReturnThatOnlyADoubtedClockHidesGoesUnderToSort(t *testing.T) {
	for _, kind := range []string{"vitals", "drug_dose", "triage"} {
		for _, seen := range []bool{false, true} {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"admit":true}`)
			s.Now = s.Now.Add(12 * time.Hour)
			if !seen {
				s.Offline(1)
			}
			s.Write(2, "P", kind, `{"pulse":140,"drug":"morphine"}`)
			e := misdate(s, -5*time.Hour)
			e.Fields = e.Fields.WithCircumstances(event.ClockUnchecked) // it was set back while the phone slept
			s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 3*time.Hour))
			listing, _ := site(s).Within(s.Thin, clinic.Need{SkipLeft: true})
			listed, _, err := listing.AnyInCare("P")
			equal(t, fmt.Sprint(kind, ", seen: ", seen), []any{len(patient(t, s, "P").ToSort), listed, err}, []any{1, true, nil})
		}
	}
}

// unchecked has the last record written some time before its stamp, by an unchecked clock, after those that it names.
func unchecked(s *clinictest.Story, waited time.Duration, while event.Circumstances, named ...event.ID) {
	e := misdate(s, -waited)
	e.Fields = event.Write{Basis: event.Basis{Unstamped: named}}.Fields().WithCircumstances(event.ClockUnchecked | while)
}

const throughHub = event.NoServer | event.InTouch

func TestAReturnThatOnlyADischargesClockHidesGoesUnderToSort(t *testing.T) {
	for _, kind := range []string{"vitals", "drug_dose"} {
		for _, c := range []struct {
			seen   bool
			waited time.Duration
			toSort bool
		}{{false, 3 * time.Hour, true}, {true, 3 * time.Hour, false}, {false, time.Minute, false}} {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"admit":true}`)
			if !c.seen {
				s.Offline(1)
			}
			s.Now = s.Now.Add(12 * time.Hour)
			s.Write(2, "P", kind, `{"pulse":140,"drug":"morphine"}`)
			s.Now = s.Now.Add(5 * time.Hour)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			unchecked(s, c.waited, 0) // so it seems, though its clock may have been five hours fast
			listing, _ := site(s).Within(s.Thin, clinic.Need{SkipLeft: true})
			listed, _, err := listing.AnyInCare("P")
			equal(t, fmt.Sprint(kind, c), []any{len(patient(t, s, "P").ToSort) == 1, listed, err}, []any{c.toSort, c.toSort, nil})
		}
	}
}

func TestCareGoesUnderToSortOnlyIfItsHubWasNotTheDischarges(t *testing.T) {
	for _, oneHub := range []bool{true, false} {
		s := inOutage()
		s.Offline(3)
		s.Now = s.Now.Add(12 * time.Hour)
		dose := s.Write(2, "P", "drug_dose", `{"drug":"morphine"}`)
		unchecked(s, 6*time.Hour, throughHub)
		shown := []event.ID{s.Write(3, "P", "vitals", `{"pulse":140}`)}
		unchecked(s, 5*time.Hour, throughHub, dose)
		if !oneHub {
			shown = nil
		}
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		unchecked(s, 3*time.Hour, throughHub, shown...)
		equal(t, fmt.Sprint("in care, with one hub: ", oneHub), patient(t, s, "P").InCare(), !oneHub)
	}
}

func TestFluidsThatOnlyAnUncheckedClockPutsInALaterStayGoUnderToSort(t *testing.T) {
	s := inOutage()
	s.Now = s.Now.Add(12 * time.Hour)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "register", `{"admit":true,"stay":"new"}`)
	s.Now = s.Now.Add(2 * time.Hour)
	s.Write(2, "P", "fluid_balance", `{"oral_ml":100}`)
	unchecked(s, time.Hour, 0)
	equal(t, "to sort", len(patient(t, s, "P").ToSort), 1)
}

func TestAnUncheckedClockHidesNoFlag(t *testing.T) {
	for _, waited := range []time.Duration{time.Hour, 3 * time.Hour} { // so it is dated after the other set, or before it
		for _, low := range []int{1, 2} {
			s, spo2 := inOutage(), []int{98, 98, 98}
			s.Now, spo2[low] = s.Now.Add(12*time.Hour), 80
			s.Write(1, "P", "vitals", `{"spo2":%d}`, spo2[1])
			s.Now = s.Now.Add(2 * time.Hour)
			s.Write(2, "P", "vitals", `{"spo2":%d}`, spo2[2])
			unchecked(s, waited, 0)
			for _, doubted := range []bool{true, false} {
				p := patient(t, s, "P")
				equal(t, fmt.Sprint(waited, low, ": flagged, and alerted"), []bool{p.Flag != nil, alertsOfKind(p, "clock") == 1}, []bool{doubted, doubted})
				s.Write(1, "P", "vitals", `{"spo2":98}`)
			}
		}
	}
}
