package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
)

func TestAPartOfAPageThatCannotBeCheckedIsAnExceptionUntilTheRestComes(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.writeOn(s.phones, 3)
	s.syncAll()
	thief, forged := s.forge()
	s.replaceAndRevoke(s.phones)
	s.syncAll()
	s.expectBareWhole(3)
	carryOnly(t, s.phones[0], thief.Seal(forged[:2], run.Whole, codec.Quick))
	for range 2 { // the second server is given the first one's seal
		s.replaceFor(s.phones[0])
		s.run(5 * time.Second)
		s.pass(time.Hour)
		s.expectException("2 entries that a revoked server's key could have sealed")
	}
	for range 2 { // a server that finds a forgery ends its connections
		for _, p := range s.phones {
			s.unplug(p)
		}
		s.connect(s.phones...)
		s.run(5 * time.Second)
	}
	s.syncAll()
	s.expectBareWhole(3)
}

func TestWhatWasVouchedForIsMissingUntilItComes(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 5)...)
	away, others := s.phones[0], s.phones[1:]
	s.writeOn(s.phones, 2)
	s.syncAll()
	s.unplug(away)
	s.writeOn(others, 1)
	s.syncAll()
	s.replaceAndRevoke(others)
	s.syncAll()
	check(t, away.Roster().Merge(s.server.Roster().Beyond(nil)))
	s.replaceFor(away)
	s.run(5 * time.Second)
	s.pass(time.Hour)
	if st := s.expect(server.Gaps, 2); st.Missing != 1 {
		t.Errorf("%d are missing", st.Missing)
	}
}

func TestWhatAStolenKeyPutsInAGapIsAnException(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.writeOn(s.phones, 3)
	s.syncAll()
	thief, forged := s.forge()
	carry := func(seq uint32) {
		e := forged[0]
		e.Position.Seq = seq
		e.ID.Counter = seq
		_, _, err := s.phones[0].RunStore().Add(thief.Seal(append(forged[:0:0], e), run.Whole, codec.Quick))
		check(t, err)
	}
	carry(100)
	s.replaceAndRevoke(s.phones)
	const words = "entries that came only after a server was revoked"
	if except := s.server.Status().Except; slices.ContainsFunc(except, func(line string) bool { return strings.Contains(line, words) }) {
		t.Fatalf("nothing has come yet, and it excepts %q", except)
	}
	carry(50)
	s.pass(time.Minute)
	s.expectException("1 " + words)
	s.syncAll()
	s.replaceFor(s.phones...)
	s.run(5 * time.Second)
	s.expectException("1 " + words)
}
