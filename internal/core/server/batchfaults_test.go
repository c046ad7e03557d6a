package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

func allergyOf(patient string) event.Write {
	return clinical("allergy", `{"substance":"latex"}`, event.Entity{Type: "patient", Key: patient})
}

// Neither phone gets receipts, so each takes the next request as proof that the server has its last batch.
func TestABatchThatTheDiskInterruptsIsAskedForAgain(t *testing.T) {
	for name, revoked := range map[string]bool{"with no room": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			s, phones := withRoles(t, []string{"a", "b", "c", "away"})
			away := phones[3]
			s.putAway(away)
			first := must(away.Write(s.now, allergyOf("P")))
			second := must(away.Write(s.now, allergyOf("Q")))
			away.Drain(s.now)
			away.Drain(s.now)
			e, _ := away.OwnWrite(first)
			must(s.server.HeldForReview().Hold(&e)) // so that the server must read its disk to judge the first
			if revoked {
				check(t, s.server.Revoke("away"))
			} else {
				away.OutOfRoom()
			}
			s.run(time.Second)
			s.store.FailReads(func(key string) bool { return key == held.Key(first) })
			s.wake(away)
			s.run(8 * time.Second)
			s.store.FailReads(nil)
			s.wake(away) // if it has been dropped
			s.run(30 * time.Second)
			if !s.server.Has(second) && !s.server.HeldForReview().Has(second) {
				t.Fatal("the write after the one that could not be judged never came")
			}
		})
	}
}

func TestEveryWriteOfAFileThatAFullReviewTurnsAwayMarksItsChart(t *testing.T) {
	s, others, lost, allergy := revokedWithAnAllergy(t)
	must(lost.Write(s.now, allergyOf("R")))
	filler := event.Event{ID: event.ID{Phone: allergy.Phone, Boot: 1, Counter: 1}}
	filler.Entities, filler.Kind, filler.Body = []event.Entity{{Type: "patient", Key: "Q"}}, "note", []byte(`{}`)
	s.store.Put(held.Key(filler.ID), append(filler.Append([]byte{1}), make([]byte, 256<<20)...))
	s.restart()
	s.wake(others...)
	s.run(5 * time.Second)
	var writes []event.Event
	for _, w := range lost.Outbox() {
		writes = append(writes, w.Event)
	}
	if err := s.server.ReceiveWrites(s.member("lost").Key, writes, &server.ReceivedWrites{}); !errors.Is(err, review.ErrFull) {
		t.Fatalf("it gives %v", err)
	}
	if !s.awaitsReview("P") || !s.awaitsReview("R") {
		t.Fatalf("only these are marked: %+v", s.server.Status().Silences)
	}
}
