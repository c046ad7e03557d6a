package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestExcludedRunsAreKeptWhileTheReviewIsFull(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	s.writeOn(present, 1)
	s.syncAll()
	s.restart()
	s.connect(away...)
	s.run(2 * time.Second)
	s.writeOn(away, 20)
	s.replaceAndRevoke(present)

	s.replaceFor(away...) // it has the 20 before it hears of the revocation
	s.run(3 * time.Second)
	const filler = "sh-filler"
	s.store.Put(filler, make([]byte, 256<<20))
	s.restart()
	s.run(10 * time.Second)
	s.connect(present...)
	s.run(3 * time.Second)
	if events := s.server.Status().Events; events != 1 {
		t.Fatalf("the history has %d events, so the revocation was not heard", events)
	}
	s.store.Delete(filler)
	s.restart()
	s.expectReview(20)
}
