package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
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

func TestASafeWriteThatIsSentAgainToAnOlderLeaderKeepsItsPlace(t *testing.T) {
	history := resentToAnOlderLeader(t, false).history()
	knownbug.Expect(t, "K15", strings.HasSuffix(history[1], ":70}"), "it has moved before its predecessor: %q", history)
}

func TestAWriteThatHasMovedBeforeItsPredecessorRaisesAnAlert(t *testing.T) {
	if alerts := resentToAnOlderLeader(t, false).patient().Alerts; len(alerts) != 1 || alerts[0].Kind != clinic.AlertOrder {
		t.Errorf("the alerts are %+v", alerts)
	}
}
