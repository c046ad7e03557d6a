package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/knownbug"
)

// The late phones went on with a second server. Its snapshot ends in sound pages, and begins with the first server's void ones.
func TestASnapshotWhoseVoidRecordsAreAllOldIsReviewed(t *testing.T) {
	s := newSite(t, shortPaged)
	before := s.enrolOnDisks(3, phone.Config{})[0].Clone()
	s.workLong()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	second := s.server.Roster().Highest()
	s.workLong()
	s.phones[0] = must(phone.Open(before, phone.Config{Random: s.random}))
	late := s.phones[1:]
	for _, p := range late {
		for _, it := range p.RunStore().Items() {
			if it.Span.Term < second {
				p.RunStore().Remove(it)
			}
		}
	}
	s.connect(s.phones[0])
	s.revokeFirstServerLater()
	rescued := s.rescuedWith(shortPaged.DirectoryKey).ForReview
	if rescued == 0 {
		t.Fatal("a rescue finds nothing for review")
	}
	s.connect(late...)
	s.run(20 * time.Second)
	held := len(s.server.ForReview())
	knownbug.Expect(t, "N922", held == rescued, "the server holds %d events, and a rescue finds %d", held, rescued)
}
