package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/phone"
	"lifeboat/internal/server"
)

// These follow what an author had seen from the phone that records it to the fold that relies on it.

var inpatient = event.Entity{Type: "patient", Key: "Q"}

func (s *site) treat(p *phone.Phone, kind, body string) {
	must(p.Write(s.now, event.Write{Entities: []event.Entity{inpatient}, Kind: kind, Body: []byte(body)}))
	s.syncAll()
}

func (s *site) admit(p *phone.Phone) {
	s.treat(p, "triage", `{"category":"red"}`)
	s.treat(p, "move", `{"ward":"3"}`)
}

func (s *site) expectDischarge(p *phone.Phone) {
	s.t.Helper()
	s.treat(p, "triage", `{"category":"green"}`)
	s.treat(p, "discharge", `{"outcome":"home"}`)
	read := func(e event.Entity) ([]event.Entry, error) { return s.server.Entries(e)() }
	if got := must(clinic.Site{Read: read}.Summary(inpatient.Key)); got.Triage.Category != "green" || got.Discharged != "home" {
		s.t.Fatalf("got %+v", got)
	}
}

func TestAStayCanEndAfterManyRestarts(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.admit(s.phones[0])
	for range 20 {
		s.restart()
		s.connect(s.phones...)
		s.write(3)
		s.syncAll()
	}
	s.expectDischarge(s.phones[1])
}

func TestAStayCanEndAfterAPageIsLost(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 3)...)
	s.admit(s.phones[0])
	s.write(1000)
	s.syncAll()
	for _, p := range s.phones {
		for _, it := range p.Stock().Items() {
			if it.Span.Page().From == 257 {
				p.Stock().Remove(it)
			}
		}
	}
	s.replace()
	s.connect(s.phones...)
	s.syncAll()
	s.expect(server.Gaps, 1002-256)
	s.phones[1].OpenChart(s.now, inpatient)
	for n := range 100 {
		s.phones[1].OpenChart(s.now, event.Entity{Type: "patient", Key: fmt.Sprint(n)})
		s.run(20 * time.Millisecond)
	}
	s.expectDischarge(s.phones[1])
}
