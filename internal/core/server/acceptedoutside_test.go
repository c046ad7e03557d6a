package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func triage(category string) event.Write {
	return event.Write{Entities: pressure(0).Entities, Kind: "triage", Body: []byte(`{"category":"` + category + `"}`)}
}

// patient is the chart that pressure and triage write on.
func (s *site) patient() *clinic.Patient {
	snapshot := s.server.Snapshot()
	return must(clinic.Site{
		Read:     func(entity event.Entity) ([]event.Entry, error) { return snapshot.Charts()(entity, nil) },
		Unheard:  func(term event.Term) []event.Unheard { return snapshot.Unheard()[term] },
		Holdings: snapshot.Holdings(),
		Copied:   func(phone event.PhoneID) bool { return slices.Contains(snapshot.CopiedPhones(), phone) },
	}.Patient("P-1"))
}

func TestAnAcceptedOutsideWriteGivesWayToThoseThatFollowedIt(t *testing.T) {
	for name, namesPredecessor := range map[string]bool{"named": true, "not named": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
			away, present := s.phones[:3], s.phones[3:]
			for _, p := range present {
				s.unplug(p)
			}
			ids := []event.ID{must(s.server.Submit("1", triage("green"))), must(s.server.Submit("2", triage("yellow")))}
			s.run(time.Second)
			_, last, _ := s.server.WriteState(ids[1])
			s.replaceAndRevoke(present)
			if namesPredecessor {
				check(t, s.server.StampAfter(last))
			}
			must(s.server.Submit("3", triage("red")))
			s.connect(away...)
			s.run(3 * time.Second)
			check(t, s.server.AcceptEvents(ids))
			s.run(3 * time.Second)

			p := s.patient()
			if disputed := len(p.Alerts) > 0; disputed == namesPredecessor || namesPredecessor && p.Triage.Category != "red" {
				t.Errorf("the triage is %s, with alerts %+v", p.Triage.Category, p.Alerts)
			}
		})
	}
}

func TestAnAcceptedRecordReplacesOneThatItSawAndIsListedBefore(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	for _, p := range present {
		s.unplug(p)
	}
	var ids []event.ID
	for i, category := range []string{"red", "green"} {
		ids = append(ids, must(away[i].Write(s.now, triage(category))))
		s.run(time.Second)
		s.syncAll()
	}
	s.replaceAndRevoke(present)
	s.connect(away...)
	s.run(3 * time.Second)
	must(away[1].Write(s.now, pressure(120)))
	s.run(time.Second)
	check(t, s.server.AcceptEvents(ids))
	s.run(3 * time.Second)
	t.Log(s.history())
	if p := s.patient(); p.Triage.Category != "green" || len(p.Alerts) > 0 {
		t.Errorf("the triage is %s, with alerts %+v", p.Triage.Category, p.Alerts)
	}
}

func TestAnAcceptedOutsideWriteOfAnEarlierReleaseDoesNotUndoALaterOneInSilence(t *testing.T) {
	for name, namesPredecessor := range map[string]bool{"named": true, "not named": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
			away, present := s.phones[:3], s.phones[3:]
			for _, p := range present {
				s.unplug(p)
			}
			w := triage("green")
			undated := event.Event{ID: event.ID{Boot: 1, Counter: 1}, Time: s.now.Wall, Entities: w.Entities, Kind: w.Kind, Body: w.Body}
			at := must(s.server.Import(undated, 0))
			s.run(time.Second)
			s.syncAll()
			s.replaceAndRevoke(present)
			if namesPredecessor {
				check(t, s.server.StampAfter(at))
			}
			must(s.server.Submit("later", triage("red")))
			s.connect(away...)
			s.run(3 * time.Second)
			check(t, s.server.AcceptEvents(s.expectReview(1)))
			s.run(3 * time.Second)

			p := s.patient()
			if disputed := len(p.Alerts) > 0; disputed == namesPredecessor || namesPredecessor && p.Triage.Category != "red" {
				t.Errorf("the triage is %s, with alerts %+v", p.Triage.Category, p.Alerts)
			}
		})
	}
}
