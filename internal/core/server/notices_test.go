package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// doubtsFileOf reports whether the site doubts an unknown term in a file that has some of its positions, and names no revocation.
func (s *site) doubtsFileOf(extent event.Spans) bool {
	unknown := event.Position{Term: event.NewTerm(90, 7).WithPageSize(64), Seq: 1}
	return s.server.Suspect(extent.Union(event.Spans{unknown.Span()}), roster.KeptOut{}).Has(unknown)
}

func TestAnUnawareReplacementsStampDoesNotShowThatAFileHadHeardOfARevocation(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	all := s.phones
	night, day := all[:3], all[3:]
	s.write(6)
	s.syncAll()
	for _, p := range night {
		s.unplug(p)
	}
	check(t, s.server.RevokeServer(s.root, trust.Key{1}))
	s.run(5 * time.Second)
	s.replace()
	s.phones = night
	s.connect(night...)
	s.run(time.Minute)
	s.write(3)
	s.syncAll()
	unaware := night[0].RunStore().Holdings().Index
	s.phones = all
	s.connect(day...)
	s.run(time.Minute)
	s.restart()
	s.connect(all...)
	s.run(time.Minute)
	s.write(6)
	s.syncAll()
	aware := night[0].RunStore().Holdings().Index
	if unaware.Len() != 9 || !s.doubtsFileOf(unaware) || s.doubtsFileOf(aware) {
		t.Errorf("a file of %v is doubted: %v; one of %v: %v", unaware, s.doubtsFileOf(unaware), aware, s.doubtsFileOf(aware))
	}
}

func TestARevocationNamesItsNextPositionBeforeThatIsStamped(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(3)
	s.syncAll()
	before := s.phones[0].RunStore().Holdings().Index
	check(t, s.server.RevokeServer(s.root, trust.Key{1}))
	s.run(5 * time.Second)
	next := s.server.Roster().KeptOutByRevocations(before).Notices[0].Next
	wasStamped := before.Has(next)
	s.write(1)
	s.syncAll()
	if after := s.phones[0].RunStore().Holdings().Index; wasStamped || !after.Has(next) {
		t.Errorf("it names %v, and the history went from %v to %v", next, before, after)
	}
}
