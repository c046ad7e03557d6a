package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
)

// withArchivist is a site with shares, and one more phone that is to keep everything.
func withArchivist(t *testing.T, budget int64) (*site, *phone.Phone) {
	s := sharingSite(t, 6, 0)
	s.enrol(phone.Config{KeepAll: true, Budget: budget, SyncPeriod: onRequest.SyncPeriod})
	s.writePages(12)
	s.write(5)
	s.settle()
	return s, s.phones[6]
}

func (s *site) expectRebuildsAlone(p *phone.Phone) {
	s.t.Helper()
	s.syncAll()
	want := s.server.Status().Events
	if got := s.rebuildFrom(p).Events; got != want {
		s.t.Fatalf("it alone gives %d of %d events", got, want)
	}
}

func TestAPhoneThatKeepsAllIsSentWhatItHasLost(t *testing.T) {
	s, archivist := withArchivist(t, 0)
	cutDown(archivist, run.Index)
	s.expectRebuildsAlone(archivist)
}

// Each loss is found at a different sync, and all of them well within the pause that follows a refill.
func TestAPhoneThatKeepsAllFindsItsDamagedPhotosAndIsSentThemAgain(t *testing.T) {
	s, archivist := withArchivist(t, 0)
	s.photograph(4)
	s.syncAll()
	photos := slices.Clone(archivist.RunStore().Large())
	if len(photos) != 4 {
		t.Fatalf("it has %d photos", len(photos))
	}
	for _, photo := range photos {
		s.stores[6].Put(photo.Key, []byte("damaged"))
	}
	for range 4 * archivist.RunStore().Len() {
		archivist.Sync(s.now)
		s.run(200 * time.Millisecond)
	}
	s.expectRebuildsAlone(archivist)
}

func TestAPhoneThatKeepsAllIsRefilledOnceItHasRoom(t *testing.T) {
	s, archivist := withArchivist(t, 0)
	archivist.SetBudget(120_000)
	s.syncAll()
	if held := archivist.RunStore().Holdings(); held.Whole.Len() == held.Index.Len() {
		t.Fatal("it has pruned nothing")
	}
	s.bytes = 0
	for range 3 {
		s.pass(2 * time.Hour)
	}
	if s.bytes > 60_000 {
		t.Errorf("while it had no room, %d bytes crossed", s.bytes)
	}
	archivist.SetBudget(0)
	s.expectRebuildsAlone(archivist)
}

func recallingSite(t *testing.T, pageSize, phones int, maxAge time.Duration) *site {
	cfg := phone.Config{Recalls: clinic.RelatedKinds, SyncPeriod: onRequest.SyncPeriod, MaxAge: maxAge, Strict: true}
	return newSite(t, server.Config{PageSize: pageSize}, slices.Repeat([]phone.Config{cfg}, phones)...)
}

func TestAPhotosKeeperStillSeesWhatFollowsIt(t *testing.T) {
	s := recallingSite(t, 0, 5, 0)
	s.write(1)
	s.syncAll()
	s.photograph(1)
	keeper := s.phones[slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return len(p.RunStore().Large()) > 0 })]
	for len(keeper.RunStore().Large()) > 0 && s.now.Mono < time.Minute {
		s.syncAll()
	}
	if index := keeper.RunStore().Holdings().Index; len(index) != 1 || index.Len() != 2 {
		t.Errorf("having forgotten the photo, it names %v", index)
	}
	s.admit(s.phones[0])
	s.expectDischarge(keeper, s.treat)
}

func TestAPhoneWithAnAgeLimitSeesTheRestOfThePage(t *testing.T) {
	s := recallingSite(t, 0, 5, time.Hour)
	s.write(1)
	s.syncAll()
	s.pass(2 * time.Hour)
	reader := s.phones[slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return len(p.RunStore().Holdings().Whole) == 0 })]
	s.admit(s.phones[0])
	s.expectDischarge(reader, s.treat)
}

func TestAPhoneThatHasForgottenOnePartOfAPageSeesTheOther(t *testing.T) {
	s := recallingSite(t, 256, 5, 0)
	s.writeInParts()
	s.admit(s.phones[0])
	s.write(100)
	s.syncAll()
	reader := s.phones[1]
	for _, it := range slices.Clone(reader.RunStore().Items()) {
		if it.Span.From <= 3*run.MaxApart {
			reader.RunStore().Remove(it)
		}
	}
	must(reader.Write(s.now, clinical("triage", `{"category":"green"}`, inpatient)))
	if seen := reader.Outbox()[0].Event.Seen; seen.All.Len() < 100 {
		t.Fatalf("it has seen %v", seen.All)
	}
}

func TestAPhotoThatWasNeverSeenKeptHoldsUpNoOther(t *testing.T) {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{SyncPeriod: time.Second}}, 3)...)
	keeper := s.phones[0].RunStore()
	s.passes = func(m wire.Message) bool {
		if _, ack := m.(*wire.Ack); ack && len(keeper.Large()) > 0 { // it is gone before any count of copies
			keeper.Remove(keeper.Large()[0])
			s.phones[0].Sync(s.now)
			s.passes = nil
		}
		return true
	}
	s.photograph(3)
	s.run(10 * time.Second)
	s.expectAllSafe()
}

func TestAnIndexAheadOfAPhotoIsNotDeclined(t *testing.T) {
	s := sharingSite(t, 7, 0)
	s.passes = func(m wire.Message) bool {
		if ack, ok := m.(*wire.Ack); ok && ack.Declined {
			t.Errorf("a phone with room has declined: %+v", ack)
		}
		return true
	}
	for range 6 {
		s.writeLarge(s.phones[0], 20_000)
	}
	s.run(time.Second)
	s.expectAllSafe()
}
