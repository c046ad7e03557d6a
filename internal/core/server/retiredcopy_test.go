package server_test

import (
	"testing"

	"lifeboat/internal/core/server"
)

func TestWritesFromABackupOfARetiredPhoneAreAnException(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "leaver")
	leaver := phones[3]
	backup := leaver.disk.Clone()
	s.beginRetiring("leaver")
	s.awaitRetired(leaver.Phone)
	s.expectBareWhole(1)

	restored := s.boot(backup)
	s.allergy(restored)
	s.wake(restored)
	s.expectReview(1)
	s.expect(server.Whole, 1)
	s.expectException("retired phone")
}
