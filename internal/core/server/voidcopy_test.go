package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

// beforeACopysLineIsVoid has one server put a phone's copy on the roster, and another revoke that server without knowing
// of it. A third has met the phones that know only of the copy. The others, which know of the revocation, are away.
func beforeACopysLineIsVoid(t *testing.T) (s *site, phones []handset, duplicate handset) {
	s, phones = working(t, "a", "b", "c", "d", "e", "f", "g")
	s.putAway(phones[4:]...)
	phones[3], duplicate = s.copied(phones[3])
	for _, h := range []handset{duplicate, phones[3], duplicate} {
		s.wake(h)
		s.putAway(h)
	}
	first := s.cfg.Identity.Cert.Key
	s.replaceFor()
	s.wake(phones[4:]...)
	s.run(10 * time.Second)
	check(t, s.server.RevokeServer(s.root, first))
	s.run(time.Second)
	s.replaceFor()
	s.wake(phones[:4]...)
	return s, phones, duplicate
}

func isCopy(name string) bool { return strings.Contains(name, "(copy") }

func TestACopyWhoseLineTurnsVoidIsAwaitedAfterARestart(t *testing.T) {
	s, phones, duplicate := beforeACopysLineIsVoid(t)
	s.wake(duplicate)
	s.putAway(duplicate)
	s.allergy(duplicate)
	for range 2 {
		s.restart()
		s.wake(phones...)
		s.run(10 * time.Second)
		if st := s.server.Status(); st.State != server.CaughtUp || len(st.Unheard) != 1 || !isCopy(st.Unheard[0]) {
			t.Fatalf("the copy has a write that nobody else has, and the server says %+v", st.Standing)
		}
	}
	s.wake(duplicate)
	s.run(10 * time.Second)
	if st := s.server.Status(); st.State != server.Whole {
		t.Errorf("with the copy back, it says %+v", st.Standing)
	}
}

func TestNoCopyIsAwaitedOnARevokedServersWordAlone(t *testing.T) {
	s, phones, _ := beforeACopysLineIsVoid(t)
	s.wake(phones...)
	s.run(10 * time.Second)
	if members := s.server.Roster().Members(); slices.ContainsFunc(members, func(m roster.Member) bool { return isCopy(m.Name) }) {
		t.Errorf("the roster has %+v", members)
	}
}

func TestAVoidCopyThatHasSinceBeenAdmittedIsNotAwaitedTwice(t *testing.T) {
	s, phones, duplicate := beforeACopysLineIsVoid(t)
	before := s.store.List()
	s.wake(duplicate)
	s.putAway(duplicate)
	// An earlier release did not restate the void line. Hiding its boots for a while has the same effect.
	hidden := map[string][]byte{}
	for key := range s.store.List() {
		if _, old := before[key]; !old && strings.HasPrefix(key, "sb") {
			hidden[key] = must(s.store.Get(key))
			s.store.Delete(key)
		}
	}
	for range 2 {
		s.restart()
		s.wake(phones...)
		s.wake(duplicate)
		s.wake(phones...)
		s.run(10 * time.Second)
		if st := s.server.Status(); st.State != server.Whole || len(hidden) != 1 {
			t.Fatalf("every device is here, %d lines were hidden, and the server says %+v", len(hidden), st.Standing)
		}
		for key, boots := range hidden {
			s.store.Put(key, boots)
		}
	}
}
