package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// misordered has one write made safe, and then another stamped below it: by a replacement whose clock is an hour behind
// its predecessor's, and which meets only a phone that slept through that one's term.
func misordered(t *testing.T, earlier, later func(s *site, awake *phone.Phone)) *site {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	awake, slept := s.phones[:3], s.phones[3]
	restart := func() {
		s.cfg.Identity.Founded = 1.8e9 - 24*60*60
		s.restart()
	}
	s.now.Wall += time.Hour.Milliseconds() // or the last term that the sleeper knows would show the slow clock to be wrong
	restart()
	s.connect(awake...)
	s.run(2 * time.Second)
	earlier(s, awake[0])
	s.syncAll()
	higher := s.server.Term()

	s.skew = -time.Hour
	s.replace()
	restart()
	s.connect(slept)
	s.run(10 * time.Second)
	if s.server.Term() > higher {
		t.Fatalf("the replacement's term %s is above %s", s.server.Term(), higher)
	}
	later(s, slept)
	s.run(time.Second)
	s.skew = 0
	s.connect(awake...)
	s.run(10 * time.Second)
	s.syncAll()
	return s
}

func alertsOf(sum clinic.Summary) (kinds []string) {
	for _, a := range sum.Alerts {
		kinds = append(kinds, a.Kind)
	}
	return kinds
}

func TestAWriteThatIsListedTooEarlyIsNeverPassedOverInSilence(t *testing.T) {
	authors := map[string]func(kind, body string) func(*site, *phone.Phone){
		"a caller": func(kind, body string) func(*site, *phone.Phone) {
			return func(s *site, _ *phone.Phone) { must(s.server.Submit(body, clinical(kind, body, inpatient))) }
		},
		"a phone": func(kind, body string) func(*site, *phone.Phone) {
			return func(s *site, p *phone.Phone) { must(p.Write(s.now, clinical(kind, body, inpatient))) }
		},
		"a phone with its server's clock": func(kind, body string) func(*site, *phone.Phone) {
			return func(s *site, p *phone.Phone) { must(p.Write(s.serverNow(), clinical(kind, body, inpatient))) }
		},
	}
	for _, c := range []struct{ kind, earlier, later, alert string }{
		{"triage", `{"category":"green"}`, `{"category":"red"}`, record.AlertTriage},
		{"move", `{"ward":"1"}`, `{"ward":"2"}`, record.AlertPlace},
		{"vitals", `{"systolic":125}`, `{"systolic":70}`, record.AlertOrder},
		{"register", `{"blood_group":"A+"}`, `{"blood_group":"O-"}`, record.AlertGroup},
		{"register", `{"ward":"1"}`, `{"ward":"2"}`, record.AlertPlace},
		{"register", `{"complaint":"cough"}`, `{"complaint":"chest pain"}`, record.AlertOrder},
	} {
		for first, writeFirst := range authors {
			for second, writeSecond := range authors {
				t.Run(fmt.Sprint(c.later, " by ", second, " after ", first), func(t *testing.T) {
					s := misordered(t, writeFirst(c.kind, c.earlier), writeSecond(c.kind, c.later))
					s.expectLast(c.earlier)
					if got := alertsOf(s.summary()); !slices.Contains(got, c.alert) {
						t.Fatalf("the alerts are %q", got)
					}
					again := strings.Replace(c.later, "}", `,"note":"again"}`, 1)
					if first == "a caller" && second == "a caller" {
						must(s.server.Submit(again, clinical(c.kind, again, inpatient)))
					} else {
						s.treatFromChart(s.phones[0], c.kind, again)
					}
					if got := alertsOf(s.summary()); len(got) > 0 {
						t.Fatalf("after one more write the alerts are %q", got)
					}
				})
			}
		}
	}
}

func TestACallersWritesReplaceEachOtherThroughRestartsWhateverTheClocksSay(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	write := func(kind, body string) {
		must(s.server.Submit(body, clinical(kind, body, inpatient)))
		s.syncAll()
	}
	write("triage", `{"category":"red"}`)
	write("move", `{"ward":"3"}`)
	write("vitals", `{"pulse":130}`)
	s.skew = -time.Hour
	s.replace()
	s.connect(s.phones...)
	s.run(2 * time.Second)
	write("triage", `{"category":"green"}`)
	s.restartOften(s.phones...)
	write("vitals", `{"pulse":70}`)
	write("discharge", `{"outcome":"home"}`)
	if got := s.summary(); got.Triage.Category != "green" || got.Discharged != "home" || len(got.Alerts) > 0 {
		t.Fatalf("got %+v", got)
	}
}

func TestACallerHasNotSeenWhatAPhoneWrote(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.treat(s.phones[0], "triage", `{"category":"red"}`)
	must(s.server.Submit("k", clinical("triage", `{"category":"green"}`, inpatient)))
	if got := s.summary().Triage; got.Category != "red" || !got.Disputed {
		t.Fatalf("got %+v", got)
	}
}

func TestAWriteComesBackWhateverPositionItsCallerNamed(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	for i, at := range []event.Position{{}, {Seq: 1}, {Term: 1}, {Term: 1, Seq: event.MaxSeq}, {Term: 1, Seq: event.MaxSeq + 1}} {
		check(t, s.server.StampAfter(at))
		must(s.server.Submit(fmt.Sprint(i), pressure(70+i)))
	}
	s.syncAll()
	s.replace()
	s.connect(s.phones...)
	s.syncAll()
	s.expect(server.Whole, 5)
}
