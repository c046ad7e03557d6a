package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// resentToAnOlderLeader has a caller make two safe writes at one server, and send the second again to another that
// leads in an older term, with no phones. It gives the site once that server has the phones back.
func resentToAnOlderLeader(t *testing.T, namesPredecessor bool) *site {
	s := datedSite(t)
	older := s.server
	s.replace()
	s.restartDated()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	_, first, _ := s.server.WriteState(must(s.server.Submit("first", pressure(125))))
	second := must(s.server.Submit("second", pressure(70)))
	s.run(time.Second)
	if state, _, _ := s.server.WriteState(second); state != event.Safe {
		t.Fatalf("the second write is %s", state)
	}

	s.server = older
	s.conns = map[server.Conn]*phone.Phone{}
	for _, p := range s.phones {
		p.Disconnected(s.now)
	}
	older.Tick(s.serverNow())
	if namesPredecessor {
		check(t, older.StampAfter(first))
	}
	must(older.Submit("second", pressure(70)))
	s.run(time.Minute) // for a while, phones refuse a server that is behind the last
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.expect(server.Whole, 2)
	return s
}

func TestAWriteThatIsSentAgainAfterItsPredecessorStaysThere(t *testing.T) {
	if history := resentToAnOlderLeader(t, true).history(); !strings.HasSuffix(history[1], ":70}") {
		t.Errorf("the history is %q", history)
	}
}

// This is a stated limit of promise 3: no server can tell which of the two stamps was made first.
func TestAWriteThatTwoLeadersStampedIsListedOnceAtItsLowerStampAndShowsBoth(t *testing.T) {
	s := resentToAnOlderLeader(t, false)
	chart := must(s.server.Charts()(pressure(70).Entities[0], nil))
	if len(chart) != 2 || !strings.HasSuffix(string(chart[0].Body), ":70}") || len(chart[0].Again) != 1 {
		t.Fatalf("the chart is %+v", chart)
	}
	if !chart[1].Position.Before(chart[0].Again[0]) || chart[0].Postdates(&chart[1]) || chart[1].Postdates(&chart[0]) {
		t.Errorf("one of them is taken to follow the other: %+v", chart)
	}
}

func TestAWriteThatHasMovedBeforeItsPredecessorRaisesAnAlert(t *testing.T) {
	if alerts := resentToAnOlderLeader(t, false).patient().Alerts; len(alerts) != 1 || alerts[0].Kind != record.AlertOrder {
		t.Errorf("the alerts are %+v", alerts)
	}
}

func outsideTriage(category string) event.Write {
	return clinical("triage", `{"category":"`+category+`"}`, event.Entity{Type: "patient", Key: "P-1"})
}

// sentAgainAfterALaterOne has a write made safe at one leader, and a later one at an older leader. The first is then
// sent again to that, which has not heard of it.
func sentAgainAfterALaterOne(t *testing.T, earlier, later event.Write) *site {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	s.putAway(phones...)
	older, events := s.server, s.server.Status().Events
	s.replace()
	s.wake(day...)
	s.run(3 * time.Second)
	must(s.server.Submit("earlier", earlier))
	s.run(3 * time.Second)
	s.expectAllSafe()
	s.putAway(day...)

	s.server = older
	s.wake(night...)
	must(older.Submit("later", later))
	s.run(3 * time.Second)
	must(older.Submit("earlier", earlier))
	s.run(time.Minute)
	s.wake(day...)
	s.run(10 * time.Second)
	s.expect(server.Whole, events+2)
	return s
}

func TestAWriteThatIsSentAgainToAnOlderLeaderUndoesNoLaterOneInSilence(t *testing.T) {
	for kind, writes := range map[string][2]event.Write{"triage": {outsideTriage("green"), outsideTriage("red")}, "vitals": {pressure(125), pressure(70)}} {
		s := sentAgainAfterALaterOne(t, writes[0], writes[1])
		byPage, _ := clinic.Site{}.Within(s.server.Charts(), clinic.Need{})
		for _, p := range []*clinic.Patient{s.patient(), must(byPage.Patient("P-1"))} {
			if len(p.Alerts) != 1 || len(p.Alerts[0].Events) != 2 {
				t.Errorf("of the %s, the alerts are %+v", kind, p.Alerts)
			}
		}
	}
}

func TestAWriteThatIsSentAgainAfterAFailoverStillReplacesTheOneBefore(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d", "e")
	green := outsideTriage("green")
	must(s.server.Submit("red", outsideTriage("red")))
	s.syncAll()
	s.putAway(phones[3:]...)
	id := must(s.server.Submit("green", green))
	s.run(3 * time.Second)
	s.putAway(phones...)
	s.replace()
	s.wake(phones[3:]...)
	s.run(5 * time.Second)
	must(s.server.Submit("green", green))
	s.wake(phones[:3]...)
	s.run(10 * time.Second)
	chart := must(s.server.Charts()(green.Entities[0], nil))
	if last := chart[len(chart)-1]; last.ID != id || len(last.SeenAgain) != 1 {
		t.Fatalf("the write was not stamped twice: %+v", last)
	}
	if p := s.patient(); p.Triage.Category != "green" || len(p.Alerts) > 0 {
		t.Errorf("the triage is %+v, with %+v", p.Triage, p.Alerts)
	}
}

// This is a stated limit of promise 6. The history would be the same if the second server had taken green first, and red
// were the caller's last word.
func TestAWriteThatIsSentAgainToAServerThatKnowsOfNoneIsInDisputeWithTheOneBefore(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d", "e")
	green := outsideTriage("green")
	s.putAway(phones[3:]...)
	must(s.server.Submit("red", outsideTriage("red")))
	must(s.server.Submit("green", green))
	s.run(3 * time.Second)
	s.putAway(phones...)
	s.replace()
	s.wake(phones[3:]...)
	s.run(5 * time.Second)
	must(s.server.Submit("green", green))
	s.wake(phones[:3]...)
	s.run(10 * time.Second)
	p := s.patient()
	if p.Triage.Category != "red" || len(p.Alerts) != 1 || len(p.Alerts[0].Events) != 2 {
		t.Fatalf("the triage is %s, with the alerts %+v", p.Triage.Category, p.Alerts)
	}
	must(s.server.Submit("green again", green))
	if p := s.patient(); p.Triage.Category != "green" || len(p.Alerts) > 0 {
		t.Errorf("after a new triage it is %s, with the alerts %+v", p.Triage.Category, p.Alerts)
	}
}

func TestTheHistoryThatIsExportedKeepsTheDisputeOfAWriteThatWasSentAgain(t *testing.T) {
	red := outsideTriage("red")
	var exported []event.Entry
	check(t, sentAgainAfterALaterOne(t, outsideTriage("green"), red).server.Snapshot().History(func(e *event.Entry) error {
		if e.Entities[0] == red.Entities[0] {
			exported = append(exported, *e)
		}
		return nil
	}))
	p := must(clinic.Site{Read: func(event.Entity) ([]event.Entry, error) { return exported, nil }}.Patient("P-1"))
	if len(p.Alerts) != 1 {
		t.Errorf("the triage is %s, with the alerts %+v", p.Triage.Category, p.Alerts)
	}
}
