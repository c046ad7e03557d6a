package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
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

func TestExcludedRunsThatAFullReviewTurnedAwayComeOnceThereIsRoom(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	s.writeOn(present, 1)
	s.syncAll()
	for _, p := range present {
		s.unplug(p)
	}
	s.writeOn(away, 20)
	s.replaceAndRevoke(present)
	filler := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: 1}, Entities: []event.Entity{{Type: "patient", Key: "Q"}}, Kind: "note", Body: []byte(`{}`)}
	s.store.Put(held.Key(filler.ID), append(filler.Append([]byte{1}), make([]byte, 256<<20)...))
	s.restart()
	s.connect(s.phones...)
	s.run(15 * time.Second)
	s.expectException("20 events that must wait")
	check(t, s.server.RejectEvents([]event.ID{filler.ID}))
	s.run(15 * time.Second)
	if waiting := s.server.HeldForReview().Waiting(); len(waiting) != 20 {
		t.Errorf("%d of the 20 are held", len(waiting))
	}
}
