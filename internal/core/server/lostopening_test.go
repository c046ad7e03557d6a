package server_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// loseOpening deletes one term's log from the roster on a disk.
func loseOpening(disk store.Store, term event.Term) {
	for key := range disk.List() {
		if roster.IsKey(key) && strings.HasPrefix(key[1:], string(binary.BigEndian.AppendUint64(nil, uint64(term)))) {
			disk.Delete(key)
		}
	}
}

func TestRunsThatWereSealedInALostTermAreSignedAgain(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	s.writeLarge(phones[0].Phone, 2*run.LargeBody)
	s.syncAll()
	want := s.history()
	s.putAway(phones...)

	// In a term that no phone hears of, the server seals all that it has. The phones lose their copies.
	s.restart()
	s.run(3 * time.Second)
	lost := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret, HoldsApart: true}
	var entries []event.Entry
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		entries = append(entries, *e)
		return nil
	}))
	for _, disk := range []store.Store{s.store, phones[0].disk, phones[1].disk, phones[2].disk} {
		for _, it := range runstore.Open(disk).Items() {
			disk.Delete(it.Key)
		}
	}
	for _, r := range append(lost.SealAll(entries, run.Page, codec.Quick), lost.Seal(entries[1:], run.Whole, codec.Quick)) {
		_, _, err := runstore.Open(s.store).Add(r)
		check(t, err)
	}
	loseOpening(s.store, lost.Term)

	s.restart()
	for i := range phones {
		phones[i] = s.boot(phones[i].disk)
	}
	s.wake(phones...)
	s.run(time.Minute) // a phone that hangs up fails the test
	s.syncAll()
	s.putAway(phones...)
	s.replace()
	s.wake(phones...)
	s.run(10 * time.Second)
	if got := s.history(); !slices.Equal(got, want) {
		t.Errorf("the phones give back %d of %d events", len(got), len(want))
	}
}

func TestARetiringPhoneHandsOverRecordsOfALostTermThroughReview(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "leaver")
	s.putAway(phones...)
	s.replace()
	s.wake(phones[3])
	s.run(3 * time.Second)
	id := must(s.server.SubmitAs(event.Hash{1}, "key", pressure(120)))
	s.syncAll()
	s.putAway(phones[3])
	loseOpening(phones[3].disk, s.server.Term())
	phones[3] = s.boot(phones[3].disk)
	leaver := phones[3].Phone

	s.replace()
	s.wake(phones...)
	s.run(10 * time.Second)
	s.expectReview(0)
	s.beginRetiring("leaver")
	s.expectExcludedRuns("before the review", leaver)
	if s.server.Has(id) {
		t.Fatal("a record that nobody can verify is in the history with no review")
	}
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.expectErased(leaver)
	s.putAway(phones...)
	s.replace()
	s.wake(phones[:3]...)
	if s.run(10 * time.Second); !s.server.Has(id) {
		t.Error("the record has gone with the phone")
	}
}

// This is why the outside check accepts an unknown author while a damaged disk is being mended.
func TestADiskThatHasLostAnEnrolmentStillShowsThatPhonesRecords(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	enrolledIn := s.server.Term()
	s.restart()
	s.wake(phones...)
	id := s.allergy(phones[2])
	loseOpening(s.store, enrolledIn)
	s.restart()
	s.run(3 * time.Second)
	if _, named := s.server.Roster().Member(id.Phone); named || !s.server.Has(id) {
		t.Fatalf("the author is known: %v, and the record is held: %v", named, s.server.Has(id))
	}
	s.wake(phones...)
	if author, _ := s.server.Roster().Member(id.Phone); author.Name != "c" {
		t.Errorf("with the phones back, the author is %q", author.Name)
	}
}
