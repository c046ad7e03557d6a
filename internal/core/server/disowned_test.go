package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
)

func TestAPhoneThatARevokedServerEnrolledIsAnExceptionOnceHeard(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d", "e", "f", "g")
	s.putAway(phones[3:]...)
	late := s.join("late")[0]
	s.putAway(late)
	s.allergy(late)
	s.replaceAndRevoke(s.phones[3:7])
	s.wake(append(phones[:3:3], late)...)
	s.run(2 * time.Second)
	s.expectReview(1)
	s.expect(server.Whole, 1)
	s.expectException("phone late")
}

func TestAPhoneThatARevokedServerEnrolledIsNamedBeforeItIsHeard(t *testing.T) {
	s, night, _, last := shifts(t, func(s *site) { s.putAway(s.join("nurse")...) })
	s.wake(append(night, last)...)
	s.expectException("phone nurse, enrolled by a revoked server")
}
