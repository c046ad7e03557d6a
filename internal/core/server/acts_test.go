package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// restore starts the server on a copy of its disk.
func (s *site) restore(backup *memstore.Store) {
	s.cfg.Disk += "copy"
	s.store, s.fileCache = backup, memstore.NewFileCache()
	s.restart()
}

func TestAnActIsPendingUntilThreePhonesHoldIt(t *testing.T) {
	for want, act := range map[string]func(*server.Server) error{
		"the revocation of phone d": func(s *server.Server) error { return s.Revoke("d") },
		"the write-off of phone d":  func(s *server.Server) error { return s.WriteOffPhone("d", true) },
		"the token lab":             func(s *server.Server) error { return s.RecordToken(roster.Token{Name: "lab"}) },
		"the cancellation of a slip for e": func(s *server.Server) error {
			must(s.Invite("e", "", false))
			return s.CancelSlip("e")
		},
	} {
		s, phones := working(t, "a", "b", "c", "d")
		s.putAway(phones...)
		check(t, act(s.server))
		for _, h := range phones[:3] {
			if got := s.server.Status().Pending; !slices.Equal(got, []string{want}) {
				t.Fatalf("pending: %q, want %q", got, want)
			}
			s.wake(h)
			s.putAway(h)
		}
		if got := s.server.Status().Pending; len(got) > 0 {
			t.Errorf("on three phones, and still pending: %q", got)
		}
	}
}

func TestAnEnrolmentByOverrideIsPendingAndWitnessesNothing(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	s.putAway(phones...)
	for _, name := range []string{"x", "y", "z"} {
		s.joinWith(must(s.server.Invite(name, "", true)))
	}
	if pending := s.server.Status().Pending; len(pending) != 3 || s.refusal(must(s.server.Invite("late", "", false))) == "" {
		t.Fatalf("pending: %q", pending)
	}
	s.wake(phones...)
	if pending := s.server.Status().Pending; len(pending) > 0 {
		t.Errorf("pending: %q", pending)
	}
}

func TestAClaimIsStaleOnceThreePhonesAreSilent(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	for away, want := range []server.State{server.Whole, server.Whole, server.CaughtUp} {
		s.putAway(phones[away])
		s.run(11 * time.Second)
		if st := s.expect(server.Whole, 1); st.Now() != want {
			t.Errorf("with %d phones silent, a reader is told %s", away+1, st.Now())
		}
	}
}

func TestASiteWithNoRecordIsFoundedByRunningOrByTheOperator(t *testing.T) {
	for _, ran := range []time.Duration{0, 11 * time.Second} {
		s := newSite(t, server.Config{})
		phones := s.join("a", "b", "c")
		s.restart()
		s.wake(phones...)
		s.expectBareWhole(0)
		s.run(ran)
		s.replace()
		s.wake(phones...)
		if ran == 0 {
			s.expect(server.CaughtUp, 0)
			check(t, s.server.ConfirmRoster())
			s.run(time.Second)
			s.replace()
			s.wake(phones...)
		}
		s.expectBareWhole(0)
	}
}

func TestASiteOfTwoPhonesIsWholeButForPhonesThatItCannotRuleOut(t *testing.T) {
	s, phones := working(t, "a", "b")
	s.replace()
	s.wake(phones...)
	s.join("c")
	s.expect(server.Whole, 1)
	s.expectException("fewer than three")
}

func TestAcceptingAFlaggedWriteOutlivesTheServer(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	s.putAway(phones[3])
	check(t, s.server.Revoke("stolen"))
	s.run(time.Second)
	s.replace()
	s.wake(phones[3])
	id := s.allergy(phones[3])
	s.wake(phones[:3]...)
	s.syncAll()
	if listed := must(s.server.Intruded()); len(listed) != 1 || listed[0].ID != id {
		t.Fatalf("listed: %v", listed)
	}
	check(t, s.server.AcceptEvents([]event.ID{id}))
	s.run(time.Second)
	s.replace()
	s.wake(phones[:3]...)
	if st := s.expect(server.Whole, 2); st.ForReview != 0 || s.server.Snapshot().Author(id) != "stolen" {
		t.Errorf("%d for review, by %q", st.ForReview, s.server.Snapshot().Author(id))
	}
}

func TestOnlyUnusedSlipsAreListed(t *testing.T) {
	s, _ := working(t, "a", "b", "c")
	for _, name := range []string{"d", "d", "e", "f"} {
		must(s.server.Invite(name, "1", false))
	}
	check(t, s.server.CancelSlip("e"))
	s.restart()
	if got := must(s.server.Slips()); !slices.Equal(got, []server.Slip{{Name: "d", Ward: "1"}, {Name: "f", Ward: "1"}}) {
		t.Errorf("listed: %v", got)
	}
}
