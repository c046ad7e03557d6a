package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

func TestWriteOffsCannotOutgrowAMessage(t *testing.T) {
	half := func(e *event.Entry, i int, _, _ roster.Member) bool { return e.Entities[i].Key < "P-5" }
	s := newSite(t, server.Config{PageSize: 1024, NoCustody: true}, phone.Config{Scope: half}, phone.Config{}, phone.Config{})
	s.write(8 * 1024)
	s.syncAll()
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	s.replace()
	s.connect(s.phones[0])
	s.run(5 * time.Second)

	for size := 0; size < 2*wire.MaxMessage; size = len(pack.Encode(s.server.Roster().Beyond(nil))) {
		check(t, s.server.WriteOffGap(all, true))
	}
	expectSendable(t, s, s.server.Roster())
	if err := s.server.WriteOffGap(all, false); err != nil || len(s.server.Roster().WrittenOff()) > 0 {
		t.Fatalf("undoing the write-offs: %v", err)
	}
}

func TestIdlePhonesKeepUpWithALongRoster(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 10)...)
	for range 290 {
		s.enrol(phone.Config{})
	}
	s.run(2 * time.Second)
	for i, p := range s.phones {
		if known := p.Status().Phones; known < 300-256 {
			t.Fatalf("phone %d knows of only %d others, and the next term would have to send it the rest", i, known)
		}
	}
}

func TestEnrolmentsCannotOutgrowAMessage(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	long := s.server.Term()
	if err := s.server.AddAddress("https://" + strings.Repeat("a", wire.MaxMessage/2)); err != nil { // as 8,000 enrolments would
		t.Fatal(err)
	}
	s.enrol(phone.Config{})
	s.run(time.Second)
	if joined := s.phones[3].Status(); !joined.Enrolled || joined.Self.Record.Term == long {
		t.Fatalf("the enrolment should be in a new term: %+v", joined.Self)
	}
	s.write(20)
	s.syncAll()
	s.expect(server.Whole, 20)
	s.expectAllSafe()
}

func TestAWriteOffEndsOnceItsGapIsBackAndSafe(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.writePages(2)
	s.settle()
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	loseAllButOnePhone := func() {
		t.Helper()
		s.rebuildFrom(s.phones[0])
		s.pass(time.Hour)
		if st := s.server.Status(); st.State != server.Gaps {
			t.Fatalf("the site is %s, with %d missing", st.State, st.Missing)
		}
	}
	loseAllButOnePhone()
	check(t, s.server.WriteOffGap(all, true))
	s.run(10 * time.Second)
	if st := s.server.Status(); st.State == server.Gaps {
		t.Fatal("the write-off ended while its gap was open")
	}
	s.connect(s.phones[1:]...)
	s.run(10 * time.Second)
	s.settle()
	loseAllButOnePhone()
}
