package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func drugRecord(kind, body string) event.Write {
	return event.Write{Entities: pressure(0).Entities, Kind: kind, Body: []byte(body)}
}

// lateAlerts has a phone record an allergy and a dose. It then has something happen, and an outside system give a dose.
// It counts the alerts of lateness once every phone has been heard.
func lateAlerts(t *testing.T, between func(*site)) (late int) {
	s := datedSite(t)
	s.unplug(s.phones[3])
	must(s.phones[0].Write(s.now, drugRecord("allergy", `{"substance":"latex"}`)))
	must(s.phones[0].Write(s.now, drugRecord("drug_dose", `{"drug":"morphine"}`)))
	s.run(time.Second)
	s.expectAllSafe()
	before := s.server.Term()
	between(s)
	if _, at, _ := s.server.WriteState(must(s.server.Submit("k", drugRecord("drug_dose", `{"drug":"ceftriaxone"}`)))); at.Term == before {
		t.Fatal("the dose is in the same term")
	}
	for _, p := range s.phones {
		if !p.Status().Online {
			s.connect(p)
		}
	}
	s.run(5 * time.Second)
	return len(slices.DeleteFunc(s.patient().Alerts, func(a record.Alert) bool { return a.Kind != record.AlertLate }))
}

func TestARecordIsLateInANewTermOnlyIfItsServerLackedIt(t *testing.T) {
	freeze := func(s *site) { s.freeze(0); s.run(time.Second) }
	restart := func(s *site) { s.restartDated(); s.connect(s.phones[:3]...); s.run(2 * time.Second) }
	blank := func(s *site) { s.replace(); s.restartDated(); s.connect(s.phones[3]); s.run(2 * time.Second) }
	for name, c := range map[string]struct {
		steps []func(*site)
		late  int
	}{
		"a freeze":                            {[]func(*site){freeze}, 0},
		"a restart":                           {[]func(*site){restart}, 0},
		"many terms":                          {slices.Repeat([]func(*site){freeze, restart}, event.SeenTerms), 0},
		"a blank server":                      {[]func(*site){blank}, 2},
		"a blank server, and a freeze":        {[]func(*site){blank, freeze}, 2},
		"a freeze, and a blank server":        {[]func(*site){func(s *site) { s.freeze(0) }, blank}, 2},
		"a rebuilt server, in its later term": {[]func(*site){blank, restart, freeze}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			late := lateAlerts(t, func(s *site) {
				for _, step := range c.steps {
					step(s)
				}
			})
			if late != c.late {
				t.Errorf("%d records are late, not %d", late, c.late)
			}
		})
	}
}

func TestADoseAfterAHarmlessTermDoesNotHideWhatABlankServerMissed(t *testing.T) {
	late := lateAlerts(t, func(s *site) {
		s.freeze(0)
		s.run(time.Second)
		must(s.server.Submit("between", drugRecord("drug_order", `{"drug":"paracetamol"}`)))
		s.run(time.Second)
		s.replace()
		s.restartDated()
		s.connect(s.phones[3])
		s.run(2 * time.Second)
	})
	if late != 2 {
		t.Errorf("%d records are late, not 2", late)
	}
}

func TestNoRecordIsLateInABlankServersFirstTermOnceItIsBack(t *testing.T) {
	late := lateAlerts(t, func(s *site) {
		s.replace()
		s.restartDated()
		s.connect(s.phones...)
		s.run(5 * time.Second)
		s.expect(server.Whole, 2)
	})
	if late != 0 {
		t.Errorf("%d records are late, which the server had when the dose came", late)
	}
}
