package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestOnlyWhatATokenWroteUnknownToItsRevokerIsFlagged(t *testing.T) {
	for _, revokedAgain := range []bool{false, true} {
		flagsWhatATokenWrote(t, revokedAgain)
	}
}

func flagsWhatATokenWrote(t *testing.T, revokedAgain bool) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	leaked, sound := event.Hash{1}, event.Hash{2}
	must(s.server.SubmitAs(leaked, "before", pressure(120)))
	s.run(time.Second)
	s.putAway(phones...)
	older := s.server
	s.replace()
	s.wake(phones...)
	s.run(3 * time.Second)
	check(t, s.server.RecordToken(roster.Token{Hash: leaked, Revoked: true}))
	s.run(time.Second)
	s.putAway(phones...)

	s.server = older // it has gone on leading, where no phone was
	stolen := must(older.SubmitAs(leaked, "after", pressure(999)))
	must(older.SubmitAs(sound, "other", pressure(80)))
	if revokedAgain { // by an operator who has seen it work here
		s.run(time.Second)
		check(t, older.RecordToken(roster.Token{Hash: leaked, Revoked: true}))
	}
	s.run(time.Minute)
	s.wake(phones...)
	s.run(10 * time.Second)
	if flagged := must(older.Intruded()); len(flagged) != 1 || flagged[0].ID != stolen || len(older.Status().Except) != 1 {
		t.Fatalf("%v are flagged, and the site stands at %+v", flagged, older.Status().Standing)
	}
	check(t, older.AcceptEvents([]event.ID{stolen}))
	if flagged := must(older.Intruded()); len(flagged) > 0 {
		t.Errorf("%v are still flagged", flagged)
	}
}

func TestAnOldDiskThatServesARevokedPhoneIsNotWholeAndFlagsItLater(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "stolen")
	others, stolen := phones[:4:4], phones[4]
	s.putAway(phones...)
	oldDisk, oldIdentity := s.store, s.cfg.Identity
	s.replace()
	s.wake(others...)
	s.run(3 * time.Second)
	check(t, s.server.Revoke("stolen"))
	s.run(time.Second)
	s.putAway(others...)

	s.store, s.cfg.Identity, s.fileCache = oldDisk, oldIdentity, memstore.NewFileCache()
	s.restart()
	s.wake(stolen)
	s.run(3 * time.Second)
	id := must(stolen.Write(s.now, pressure(999)))
	s.run(10 * time.Minute)
	if st := s.server.Status(); !s.server.Has(id) || st.State == server.Whole || len(st.Unheard) != len(others) {
		t.Fatalf("the site stands at %+v", st.Standing)
	}
	s.wake(others...)
	s.run(5 * time.Second)
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != id || !s.member("stolen").Revoked {
		t.Errorf("%v are flagged", flagged)
	}
}
