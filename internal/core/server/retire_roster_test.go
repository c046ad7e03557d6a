package server_test

import (
	"testing"
	"time"
)

func TestARetirementListsOnlyTheTermsOfItsPhonesTime(t *testing.T) {
	s, stayers := withRoles(t, []string{"a", "b", "c"})
	nextTerm := func(phones ...handset) {
		s.restart()
		s.wake(phones...)
		s.allergy(phones[len(phones)-1])
		s.run(2 * time.Second)
	}
	for range 10 {
		nextTerm(stayers...)
	}
	leaver := s.join("leaver")[0]
	s.allergy(leaver)
	s.run(2 * time.Second)
	nextTerm(append(stayers, leaver)...)
	check(t, s.server.Retire("leaver"))
	s.awaitRetired(leaver.Phone)
	if trusted := s.member("leaver").Trusted; len(trusted) != 2 {
		t.Errorf("it worked in two terms, and the roster lists %v", trusted)
	}
	s.replace()
	s.wake(stayers...)
	s.run(10 * time.Second)
	if st := s.server.Status(); st.Events != 12 || st.ForReview > 0 {
		t.Errorf("a replacement has %d events, and %d for review", st.Events, st.ForReview)
	}
}
