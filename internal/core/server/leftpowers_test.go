package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// This is a limit of promise 7. A part of a page cannot be checked against the fingerprint of all of it.
func TestAForgedPartOfAPageIsDeclaredUncheckedAndGoesOnceTheRestComes(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.writeOn(s.phones, 3)
	s.syncAll()
	thief := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}
	var forged []event.Entry
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		forged = append(forged, *e)
		return nil
	}))
	forged[0].Body = []byte(`{"systolic":999}`)
	s.replaceAndRevoke(s.phones)
	s.syncAll()

	carrier := s.phones[0].RunStore()
	for _, it := range slices.Clone(carrier.Items()) {
		carrier.Remove(it)
	}
	_, _, err := carrier.Add(thief.Seal(forged[:2], run.Whole, codec.Quick))
	check(t, err)
	s.replaceFor(s.phones[0])
	s.run(5 * time.Second)
	s.pass(time.Hour)
	s.expect(server.Gaps, 2)
	s.expectException("2 entries that a revoked server's key could have sealed")

	for range 2 { // a server that finds a forgery ends its connections
		for _, p := range s.phones {
			s.unplug(p)
		}
		s.connect(s.phones...)
		s.run(5 * time.Second)
	}
	s.syncAll()
	s.expectBareWhole(3)
	if history := strings.Join(s.history(), ""); strings.Contains(history, ":999}") {
		t.Errorf("the history is %s", history)
	}
}

func TestARevokedTokensWriteIsFlaggedThoughItsServerDiedFirst(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	leaked := event.Hash{1}
	must(s.server.SubmitAs(leaked, "before", pressure(120)))
	s.syncAll()
	s.putAway(phones...)
	older := s.server
	s.replace()
	s.wake(day...)
	s.run(3 * time.Second)
	check(t, s.server.RecordToken(roster.Token{Hash: leaked, Revoked: true}))
	s.run(time.Second)
	s.putAway(day...)

	s.server = older // it has gone on leading
	s.wake(night...)
	stolen := must(older.SubmitAs(leaked, "after", pressure(999)))
	must(older.SubmitAs(event.Hash{2}, "other", pressure(80)))
	s.run(3 * time.Second)
	s.putAway(night...)
	s.replace()
	s.wake(phones...)
	s.run(10 * time.Second)
	if !s.server.Has(stolen) {
		t.Fatal("the write was not rebuilt")
	}
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != stolen {
		t.Errorf("%v are flagged", flagged)
	}
}
