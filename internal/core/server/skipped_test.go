package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestWritesThatAwaitReviewAreNoHoleHoweverMany(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	e := event.Event{ID: s.writeOneNote(s.phones[0]), Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`)}
	s.run(time.Second)
	for range 5000 {
		e.ID.Counter++
		check(t, s.server.ImportUndecided(e, event.Position{}))
	}
	check(t, s.server.AcceptEvents([]event.ID{e.ID}))
	s.run(time.Second)
	if except := s.server.Status().Except; slices.ContainsFunc(except, func(e string) bool { return strings.Contains(e, "not arrived") }) {
		t.Errorf("except %q", except)
	}
}
