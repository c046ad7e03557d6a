package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestABacklogsAuthorKeepsOneOfItsThreeCopies(t *testing.T) {
	const backlog = 600
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{SyncPeriod: time.Hour}}, 6)...)
	s.write(1)
	s.syncAll()
	s.replace()
	all, author := s.phones, s.phones[5]
	s.phones = all[5:]
	s.writeScans(backlog)
	s.phones = all
	s.now.Wall += time.Minute.Milliseconds()
	s.connect(all...)
	s.run(3 * time.Second)
	s.expectAllSafe()
	stamped, holders := event.Span{Term: s.server.Term(), From: 1, To: backlog}, 0
	for _, p := range all {
		if p.RunStore().Holdings().Whole.Covers(stamped) {
			holders++
		}
	}
	if holders != event.SafeCopies || author.Status().Stamped > 0 {
		t.Fatalf("%d phones hold the backlog, and its author's outbox has %d writes", holders, author.Status().Stamped)
	}
	s.replace()
	s.connect(author)
	s.run(3 * time.Second)
	if events := s.server.Status().Events; events < backlog {
		t.Errorf("%d events came back from the author alone", events)
	}
}
