package server_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func (s *site) export(detail string) {
	s.server.OnBehalfOf("lab", func(srv *server.Server) { srv.LogAccess(access.Exported, event.Entity{}, detail) })
}

func (s *site) logLacks() (missing int, cuts []auditing.Cut) {
	log := s.server.AccessLog()
	_, cuts = log.Each(func([]access.Entry) {})
	return log.Missing, cuts
}

func (s *site) loggedDetails() (details []string) {
	for e := range s.logged() {
		details = append(details, e.Detail)
	}
	return slices.Sorted(slices.Values(details))
}

func TestARestartLosesNothingOfTheAccessLog(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.server.OnBehalfOf("lab", func(srv *server.Server) { srv.LogReading(access.ReadList, event.Entity{}, "at the last moment") })
	s.restart()
	s.export("before any term")
	s.restart()
	s.wake(phones...)
	s.run(10 * time.Second)
	if got := s.loggedDetails(); !slices.Equal(got, []string{"at the last moment", "before any term"}) {
		t.Errorf("the log has %q", got)
	}
	if missing, cuts := s.logLacks(); missing+len(cuts) > 0 {
		t.Errorf("it says that it lacks %d entries, and has the cuts %v", missing, cuts)
	}
}

func TestTheAccessLogSaysWhenALostServerMayHaveTakenEntries(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.run(time.Minute)
	s.export("copied")
	copied := s.now.Wall / 1000
	s.run(time.Minute)
	s.export("lost")
	lost := s.now.Wall / 1000
	s.replace()
	s.wake(phones...)
	s.run(20 * time.Second)
	if _, cuts := s.logLacks(); len(cuts) != 1 || cuts[0].From < copied-1 || cuts[0].From > lost || cuts[0].Until < lost || cuts[0].Until > lost+20 {
		t.Errorf("entries were made at %d and %d, and the cuts are %v", copied, lost, cuts)
	}
}

func TestAPartOfTheAccessLogWhosePhonesAreAllGoneIsMissing(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		s, phones := withRoles(t, strings.Fields("a b c d e f g h i"))
		s.export("first")
		s.run(10 * time.Second)
		if restarted {
			s.restart()
			s.wake(phones...)
			s.run(10 * time.Second)
		}
		s.replace()
		s.wake(slices.DeleteFunc(phones, func(h handset) bool { return len(keysWith(h, "L")) > 0 })...)
		s.run(20 * time.Second)
		if missing, _ := s.logLacks(); missing != 1 {
			t.Errorf("restarted: %v; %d entries are missing", restarted, missing)
		}
	}
}

func TestEachWrongPINIsLoggedOnceThoughItIsHandedOverTwice(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer("Amal", "1234", s.random)), must(roster.NewCarer("Bea", "5678", s.random))}))
	check(t, s.server.RemoveCarers([]string{"Bea"}))
	s.run(time.Second)
	s.putAway(phones[2]) // so that the entries stay on their phone
	for _, name := range []string{"Amal", "Amal", "Amal", "bea", "1234"} {
		if phones[0].SignIn(s.now, name, "5678") == nil {
			t.Fatal(name, "was let in")
		}
	}
	for range 2 {
		s.run(10 * time.Second)
		s.putAway(phones[0])
		s.wake(phones[0])
	}
	tries := map[string]int{}
	for e := range s.logged() {
		tries[e.Actor.Name]++
	}
	if want := map[string]int{"Amal": 3, "Bea": 1, "": 1}; !maps.Equal(tries, want) {
		t.Errorf("the log has %v, want %v", tries, want)
	}
}

func TestANewSlipIsNotLoggedAsCancelled(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.replace()
	s.wake(phones...)
	s.run(10 * time.Second)
	s.server.OnBehalfOf("Omar", func(srv *server.Server) { must(srv.Invite("tablet", "", false)) })
	if got := s.loggedDetails(); len(got) != 1 {
		t.Errorf("the log has %q", got)
	}
	s.server.OnBehalfOf("Omar", func(srv *server.Server) { check(t, srv.CancelSlip("tablet")) })
	if got := s.loggedDetails(); len(got) != 2 {
		t.Errorf("after a real cancellation, the log has %q", got)
	}
}

func TestAnOutvotedClockDatesNothingInTheAccessLog(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.skew = -96 * time.Hour
	s.replace()
	s.export("before the vote")
	s.wake(phones...)
	s.run(10 * time.Second)
	s.export("after it")
	for e := range s.logged() {
		if age := s.now.Wall/1000 - e.Time; age < 0 || age > 60 {
			t.Errorf("the export %s is dated %d s ago", e.Detail, age)
		}
	}
	if len(s.logged()) != 2 {
		t.Errorf("the log has %q", s.loggedDetails())
	}
}
