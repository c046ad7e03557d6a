package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// writeOn makes some writes safe from the first of some phones.
func (s *site) writeOn(phones []*phone.Phone, n int) {
	for i := range n {
		must(phones[0].Write(s.now, pressure(i)))
	}
	s.run(2 * time.Second)
	s.expectAllSafe()
}

// replaceAndRevoke has a blank server meet some phones, and revoke its predecessor.
func (s *site) replaceAndRevoke(met []*phone.Phone) {
	s.t.Helper()
	old := s.cfg.Identity.Cert.Key
	s.replaceFor(met...)
	s.run(2 * time.Second)
	if err := s.server.RevokeServer(s.root, old); err != nil {
		s.t.Fatal(err)
	}
	s.run(time.Second)
}

func (s *site) replaceFor(phones ...*phone.Phone) {
	s.replace()
	s.run(10 * time.Second) // phones are loyal to a higher term for a while
	s.connect(phones...)
}

func (s *site) expectReview(n int) (ids []event.ID) {
	s.t.Helper()
	for _, e := range s.server.ForReview() {
		ids = append(ids, e.ID)
	}
	if len(ids) != n {
		s.t.Fatalf("%d events are held for review, want %d", len(ids), n)
	}
	return ids
}

func TestSafeWritesThatARevocationExcludesReachReview(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	s.writeOn(present, 1)
	s.syncAll()
	s.restart()
	s.connect(away...)
	s.run(2 * time.Second)
	s.writeOn(away, 20)
	s.replaceAndRevoke(present)
	s.connect(away...)
	s.run(3 * time.Second)
	s.expectReview(20)
	if st := s.expect(server.Whole, 1); len(st.Except) == 0 {
		t.Fatal("a bare whole, with 20 events under review")
	}

	s.replaceFor(s.phones[2:]...) // two of the three holders are lost with this server
	s.run(3 * time.Second)
	if err := s.server.AcceptReviewed(s.expectReview(20)); err != nil {
		t.Fatal(err)
	}
	s.connect(s.phones[:2]...)
	s.run(5 * time.Second)
	if st := s.expect(server.Whole, 21); len(st.Except) > 0 || st.Unsafe > 0 {
		t.Fatalf("after they are accepted: except %q, %d unsafe", st.Except, st.Unsafe)
	}
	for i, p := range s.phones {
		if n := len(p.RunStore().Withheld()); n > 0 {
			t.Errorf("phone %d still keeps %d excluded runs", i, n)
		}
	}
}

// straddle leaves the first three phones with a page of which a revocation allows only 40 entries. Of the others,
// only phone 3 had those.
func straddle(t *testing.T) *site {
	s := newSite(t, server.Config{PageSize: 64}, make([]phone.Config, 7)...)
	keepers := s.phones[:3]
	s.restart()
	s.connect(s.phones[:4]...)
	s.run(2 * time.Second)
	s.writeOn(keepers, 40)
	s.syncAll()
	for conn, p := range s.conns {
		if p == s.phones[3] {
			s.server.Closed(s.serverNow(), conn)
			p.Disconnected(s.now)
			delete(s.conns, conn)
		}
	}
	s.writeOn(keepers, 24)
	s.syncAll()
	s.replaceAndRevoke(s.phones[3:])
	return s
}

func TestAPageThatRunsPastARevocationIsNoCopyAndIsReplaced(t *testing.T) {
	s := straddle(t)
	s.connect(s.phones[:3]...)
	s.run(5 * time.Second)
	s.expectReview(24)
	for i, p := range s.phones[:3] {
		if n := p.RunStore().Holdings().Whole.Minus(s.server.Snapshot().Wrappers()).Len(); n != 40 {
			t.Errorf("phone %d reports %d entries, want the 40 that are valid", i, n)
		}
	}
	s.replaceFor(s.phones[0])
	s.run(5 * time.Second)
	if events := s.server.Status().Events; events != 40 {
		t.Fatalf("one of the keepers gave back %d of 40", events)
	}
}

func TestTheValidStartOfAnExcludedPageIsSalvaged(t *testing.T) {
	s := straddle(t)
	revocation := s.server.Roster().Beyond(nil)
	if err := s.phones[0].Roster().Merge(revocation); err != nil { // it has heard, and was sent no good copy
		t.Fatal(err)
	}
	s.replaceFor(s.phones[0])
	s.run(5 * time.Second)
	if st := s.server.Status(); st.Events != 40 || st.Missing != 0 {
		t.Fatalf("%d of 40 events, and %d missing", st.Events, st.Missing)
	}
	s.expectReview(24)
}

func TestTheValidStartOfAPageThatARevokedServerSealedForAnotherIsSalvaged(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	keepers, others := s.phones[:3], s.phones[3:]
	s.writeOn(keepers, 10)
	s.syncAll()
	for _, p := range others {
		s.unplug(p)
	}
	s.writeOn(keepers, 5)
	s.replaceFor(keepers...) // which seals all 15 as a page
	s.run(time.Minute)
	s.syncAll()
	check(t, others[0].Roster().Merge(s.server.Roster().Beyond(nil)))
	s.replaceAndRevoke(others)
	check(t, keepers[0].Roster().Merge(s.server.Roster().Beyond(nil)))
	s.replaceFor(keepers[0])
	s.run(5 * time.Second)
	if events := s.server.Status().Events; events != 10 {
		t.Fatalf("%d events, want the 10 that the revocation allows", events)
	}
	s.expectReview(5)
}

func TestPhonesWhoseEnrolmentARevocationUndoesHandOverForReview(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	witnesses, present := s.phones[:3], s.phones[3:]
	s.restart()
	s.connect(witnesses...)
	s.run(2 * time.Second)
	for range 3 {
		s.enrol(phone.Config{})
		s.run(time.Second)
	}
	newcomers := s.phones[7:]
	s.writeOn(newcomers, 20)
	s.syncAll()
	s.replaceAndRevoke(present)
	s.connect(newcomers[1])
	s.run(3 * time.Second)
	s.expectReview(20)
}

func TestAcceptedRecordsHaveStillSeenEachOther(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	s.writeOn(present, 1)
	s.syncAll()
	for _, p := range present {
		s.unplug(p)
	}
	var ids []event.ID
	for _, p := range away {
		ids = append(ids, must(p.Write(s.now, pressure(0))))
		s.run(time.Second)
		s.syncAll()
	}
	s.replaceAndRevoke(present)
	s.connect(away...)
	s.run(3 * time.Second)
	check(t, s.server.AcceptEvents(ids[:1]))
	s.restart()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	check(t, s.server.AcceptEvents(ids[1:]))
	s.run(3 * time.Second)
	entries := map[event.ID]event.Entry{}
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		entries[e.ID] = *e
		return nil
	}))
	for i, later := range ids {
		for j, other := range ids {
			if e, o := entries[later], entries[other]; i != j && e.Saw(&o) != (j < i) {
				t.Errorf("write %d saw write %d: %v", i, j, e.Saw(&o))
			}
		}
	}
}
