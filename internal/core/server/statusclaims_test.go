package server_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestARestartCallsNothingUnsafeOrThinWhileItsPhonesAnswer(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(20)
	s.syncAll()
	s.restart()
	for tick := range 300 {
		if tick%45 == 0 && tick/45 < len(s.phones) {
			s.connect(s.phones[tick/45])
		}
		s.run(20 * time.Millisecond)
		if st := s.server.Status(); st.Unsafe+st.Thin.Entries > 0 {
			t.Fatalf("at tick %d, %d are unsafe and %d thin", tick, st.Unsafe, st.Thin.Entries)
		}
	}
	s.restart()
	s.connect(s.phones[0])
	if s.run(10 * time.Second); s.server.Status().Thin.Entries != 20 {
		t.Errorf("with one phone heard, %+v", s.server.Status().Thin)
	}
}

func TestAStoppedFolderSaysThatItIsDamaged(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(20)
	s.syncAll()
	check(t, s.store.Sync())
	s.cfg.Stopped = true
	random := rand.New(rand.NewPCG(1, 2))
	for damaged := range 2 {
		s.store.Corrupt(random, damaged)
		s.store.Crash(random)
		s.restart()
		except := s.server.Snapshot().Standing().Except
		if slices.ContainsFunc(except, func(text string) bool { return strings.Contains(text, "damaged") }) != (damaged > 0) {
			t.Errorf("with %d damaged records, the exceptions are %q", damaged, except)
		}
	}
}
