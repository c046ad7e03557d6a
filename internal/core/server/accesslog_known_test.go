package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/audit"
)

func TestTheAccessLogHasAConnectedPhonesEntriesOrSaysThatItLacksThem(t *testing.T) {
	const readings = 300
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.putAway(phones[0])
	s.openCharts(phones[0], 0, readings)
	s.wake(phones[0])
	s.run(10 * time.Second)
	log := must(audit.Ask(t.Context(), s, audit.Question{}))
	doubts := log.Missing + len(log.Away) + len(log.Cuts)
	knownbug.Expect(t, "S51", len(log.Entries) == readings || doubts > 0, "it has %d entries of %d, and says that it lacks none", len(log.Entries), readings)
}

func TestAServerThatIsLostInItsRollCallLeavesItsAccessLog(t *testing.T) {
	s := newSite(t, server.Config{SyncPeriod: time.Minute, Dealer: unlock.NewDealer([32]byte{7})})
	phones := s.join(strings.Fields("a b c d e f g h i")...)
	s.allergy(phones[0])
	s.syncAll()
	s.replace()
	s.wake(phones[:4]...)
	s.run(10 * time.Second)
	s.export("in the roll call")
	s.run(10 * time.Second)
	s.expect(server.Rebuilding, 1)

	s.replace()
	s.wake(phones...)
	s.run(30 * time.Second)
	s.expect(server.Whole, 1)
	knownbug.Expect(t, "S52", slices.Contains(s.loggedDetails(), "in the roll call"), "an export of ten seconds before the loss has no entry")
}
