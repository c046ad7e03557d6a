package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/held"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/store/memstore"
)

func (s *site) awaitsReview(patient string) bool {
	return slices.ContainsFunc(s.server.Status().Silences, func(q silence.Silence) bool { return q.Held.Key == patient })
}

// revokedWithAnAllergy gives a phone that is off, and has one to hand in.
func revokedWithAnAllergy(t *testing.T) (s *site, others []handset, lost handset, allergy event.ID) {
	s = newSite(t, server.Config{SyncPeriod: 3 * time.Second, Dealer: unlock.NewDealer([32]byte{1})})
	phones := s.join("a", "b", "c", "lost")
	s.allergy(phones[0])
	s.syncAll()
	s.putAway(phones[3])
	allergy = s.allergy(phones[3])
	check(t, s.server.Revoke("lost"))
	s.run(time.Second)
	return s, phones[:3], phones[3], allergy
}

func TestAWriteThatAFullReviewTurnsAwayMarksItsChartAndComesOnceThereIsRoom(t *testing.T) {
	s, others, lost, allergy := revokedWithAnAllergy(t)
	filler := event.Event{ID: event.ID{Phone: allergy.Phone, Boot: 1, Counter: 1}}
	filler.Entities, filler.Kind, filler.Body = []event.Entity{{Type: "patient", Key: "Q"}}, "note", []byte(`{}`)
	s.store.Put(held.Key(filler.ID), append(filler.Append([]byte{1}), make([]byte, 256<<20)...))
	s.restart()
	s.wake(append(others, lost)...)
	s.run(15 * time.Second)
	s.putAway(append(others, lost)...)
	s.restart() // so that only the roster knows of the allergy
	s.wake(others...)
	if s.expectException("held for review"); !s.awaitsReview("P") {
		t.Fatal("after a restart, the allergy's chart is not marked")
	}
	s.wake(lost)
	s.run(15 * time.Second)
	if s.expectException("makes room"); !s.awaitsReview("P") {
		t.Fatal("the allergy's chart is not marked")
	}
	check(t, s.server.RejectEvents([]event.ID{filler.ID}))
	s.run(15 * time.Second)
	if waiting := s.server.HeldForReview().Waiting(); !slices.Equal(waiting, []event.ID{allergy}) {
		t.Fatalf("%v are waiting", waiting)
	}
	if except := strings.Join(s.server.Status().Except, "; "); strings.Contains(except, "makes room") {
		t.Errorf("the site still says %q", except)
	}
}

func TestAChartStaysMarkedIfAnAcceptanceOutlivesItsRecord(t *testing.T) {
	s, others, lost, allergy := revokedWithAnAllergy(t)
	s.passes = func(m wire.Message) bool {
		_, isCopy := m.(*wire.Runs)
		return !isCopy
	}
	s.wake(lost)
	s.run(15 * time.Second)
	s.putAway(lost)
	check(t, s.server.AcceptEvents([]event.ID{allergy}))
	s.run(100 * time.Millisecond)
	s.passes = nil
	s.replace()
	s.wake(others...)
	s.run(10 * time.Second)
	if !s.server.Roster().Accepted(allergy) || s.server.Has(allergy) {
		t.Fatal("the acceptance was to outlive the server, and the record was not")
	}
	if !s.awaitsReview("P") {
		t.Errorf("the chart is not marked: %+v", s.server.Status().Standing)
	}
}

func TestAnAcceptedRecordIsNotListedAgainWhileARestartedServerReadsItsHistory(t *testing.T) {
	s, others, lost, allergy := revokedWithAnAllergy(t)
	s.wake(lost)
	s.run(15 * time.Second)
	check(t, s.server.AcceptEvents([]event.ID{allergy}))
	s.syncAll()
	s.fileCache, s.jobsInATick = memstore.NewFileCache(), -1
	s.restart()
	s.wake(others...)
	if s.server.Has(allergy) {
		t.Fatal("the history was not to be read yet")
	}
	if listed, st := must(s.server.HeldForReview().Agenda().InOrder()), s.server.Status(); len(listed)+st.ForReview > 0 {
		t.Errorf("%v is listed, and %d counted", listed, st.ForReview)
	}
	if s.server.RejectEvents([]event.ID{allergy}) == nil {
		t.Error("it was rejected")
	}
	s.jobsInATick = 0
	s.run(5 * time.Second)
	s.expect(server.Whole, 2)
}
