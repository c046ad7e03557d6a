package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
)

// withOldVoidRecordsInSnapshots has late phones that went on with a second server. Its snapshot ends in sound pages, and
// begins with the first server's void ones.
func withOldVoidRecordsInSnapshots(t *testing.T) (*site, []*phone.Phone) {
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
	return s, late
}

// oldVoidRecords is an allergy for each page, and the note that begins the short stay.
const oldVoidRecords = longPages + 1

func TestASnapshotWhoseVoidRecordsAreAllOldIsReviewed(t *testing.T) {
	s, late := withOldVoidRecordsInSnapshots(t)
	if got := s.rescuedWith(); !got.LockedSnapshot {
		t.Errorf("a rescue with no kit does not say that it may lack some: %+v", got)
	}
	s.connect(late...)
	s.run(20 * time.Second)
	s.expectReview(oldVoidRecords)
	s.syncAll() // which must not replace those snapshots
	s.replace()
	s.connect(s.phones...)
	s.run(20 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(oldVoidRecords)))
	s.run(5 * time.Second)
	if n := allergies(must(s.server.Chart(longStay)())); n != 2*longPages {
		t.Errorf("the chart has %d of %d allergies", n, 2*longPages)
	}
}

func TestASnapshotWhoseVoidRecordsAreAllOldIsReviewedFromAFile(t *testing.T) {
	s, late := withOldVoidRecordsInSnapshots(t)
	must(s.server.ReceiveRoster(late[0].Key(), late[0].Roster().Beyond(nil)))
	for _, part := range late[0].SnapshotAndCounts() {
		check(t, s.server.ReceivePart(late[0].Key(), part))
	}
	s.expectReview(oldVoidRecords)
}

func TestNoSnapshotIsDoubtedAfterRevocationsThatEveryServerHeardOf(t *testing.T) {
	s := newSite(t, shortPaged, make([]phone.Config, 3)...)
	for range 4 {
		s.write(3)
		s.syncAll()
		dead, _ := s.server.Roster().ServerOf(s.server.Roster().Highest())
		s.replace()
		s.connect(s.phones...)
		s.run(10 * time.Second)
		s.pass(time.Hour)
		check(t, s.server.RevokeServer(s.root, dead))
		s.run(5 * time.Second)
		s.write(3)
		s.restart()
		s.connect(s.phones...)
		s.run(10 * time.Second)
	}
	r := s.server.Roster()
	for _, signer := range r.Vector() {
		for _, stamped := range s.server.Snapshot().Extent() {
			if stamped.Term <= signer.Term && r.WentOnUnaware(signer.Term, stamped.Last()) {
				t.Errorf("every phone would have to send term %v's snapshot up to %v", signer.Term, stamped.Last())
			}
		}
	}
}
