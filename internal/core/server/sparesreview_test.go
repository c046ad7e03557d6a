package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/storage/store/memstore"
)

func TestALeaderThatBecomesTheSpareHandsOverWhatItHeldForReview(t *testing.T) {
	const written = wire.MaxBatch + 1
	s, phones := working(t, "a", "b", "c", "gone")
	check(t, s.server.Revoke("gone"))
	s.run(time.Second)
	s.putAway(phones[:3]...) // so no wrapper is copied
	for i := range written {
		must(phones[3].Write(s.now, pressure(i)))
	}
	s.wake(phones[3])
	s.run(5 * time.Second)
	s.expectReview(written)

	spare := must(phone.OpenMirror(s.store, s.cfg.Identity, s.random))
	s.replace()
	s.wake(phones[:3]...)
	s.expectReview(0)
	s.connect(spare)
	s.run(10 * time.Second)
	s.expectReview(written)
}

func TestRecordsThatASpareHandsOverHaveStillSeenEachOther(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	for _, p := range present {
		s.unplug(p)
	}
	for i, category := range []string{"red", "green"} {
		must(away[i].Write(s.now, triage(category)))
		s.run(time.Second)
		s.syncAll()
	}
	s.replaceAndRevoke(present)
	s.connect(away...)
	s.run(3 * time.Second)

	spare := must(phone.OpenMirror(s.store, s.cfg.Identity, s.random))
	s.replaceFor(append(present, spare)...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(2)))
	s.run(3 * time.Second)
	if p := s.patient(); p.Triage.Category != "green" || len(p.Alerts) > 0 {
		t.Errorf("the triage is %s, with alerts %+v", p.Triage.Category, p.Alerts)
	}
}

func TestASpareThatTakesOverHasWhatWasHeldForReview(t *testing.T) {
	const before, written = wire.MaxBatch + 1, wire.MaxBatch + 3
	s, phones := working(t, "a", "b", "c", "gone")
	check(t, s.server.Revoke("gone"))
	disk := memstore.New()
	for i := range written {
		if i == before {
			s.wake(phones[3])
			s.connect(must(phone.OpenMirror(disk, s.cfg.Identity, s.random)))
			s.run(5 * time.Second)
		}
		must(phones[3].Write(s.now, pressure(i)))
	}
	s.wake(phones[3])
	s.run(30 * time.Second)
	s.expectReview(written)
	s.takeOverWith(disk)
	s.wake(phones[:3]...)
	s.expectReview(written)
}

func TestRecordsThatASpareHasCopiedHaveStillSeenEachOther(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	for _, p := range present {
		s.unplug(p)
	}
	for i, category := range []string{"red", "green"} {
		must(away[i].Write(s.now, triage(category)))
		s.run(time.Second)
		s.syncAll()
	}
	s.replaceAndRevoke(present)
	disk := memstore.New()
	s.connect(must(phone.OpenMirror(disk, s.cfg.Identity, s.random)))
	s.connect(away...)
	s.run(10 * time.Second)

	s.takeOverWith(disk)
	s.connect(present...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(2)))
	s.run(3 * time.Second)
	if p := s.patient(); p.Triage.Category != "green" || len(p.Alerts) > 0 {
		t.Errorf("the triage is %s, with alerts %+v", p.Triage.Category, p.Alerts)
	}
}

// takeOverWith has a spare's disk become the server's.
func (s *site) takeOverWith(disk *memstore.Store) {
	s.store, s.fileCache = disk, memstore.NewFileCache()
	s.restart()
}
