package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
)

func TestALeaderThatBecomesTheSpareHandsOverWhatItHeldForReview(t *testing.T) {
	const written = wire.MaxBatch + 1
	s, phones := working(t, "a", "b", "c", "gone")
	check(t, s.server.Revoke("gone"))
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
