package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func (s *site) writeOffAndClose(all event.Spans) {
	s.t.Helper()
	s.pass(time.Hour)
	check(s.t, s.server.WriteOffGap(all, true))
	s.run(time.Second)
	s.closeMission(s.archive())
}

func TestAPhoneErasesItsShareOfAWrittenOffPageOnceTheServerHasIt(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.writePages(2)
	s.settle()
	all, events := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}, s.server.Status().Events
	s.rebuildFrom(s.phones[0])
	s.writeOffAndClose(all)
	s.expectErased(s.phones[0])

	s.restart()
	s.connect(s.phones[1]) // which was thought lost
	s.run(10 * time.Second)
	if got := s.server.Status().Events; got != events {
		t.Errorf("with the erased phone's share and another's, %d of %d are back", got, events)
	}
}

func TestAPhoneErasesItsSlicesOnceTheyAreArchived(t *testing.T) {
	var scoped []phone.Config
	for _, in := range []func(string) bool{func(key string) bool { return key < "P-5" }, func(key string) bool { return key == "P-7" }} {
		scoped = append(scoped, phone.Config{Scope: func(e *event.Entry, i int, _, _ roster.Member) bool { return in(e.Entities[i].Key) }})
	}
	s := newSite(t, server.Config{PageSize: 256, NoCustody: true}, append(scoped, make([]phone.Config, 3)...)...)
	s.write(1024)
	for range 3 {
		s.syncAll()
	}
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	s.rebuildFrom(s.phones[0])
	s.writeOffAndClose(all)
	s.expectErased(s.phones[0])

	late := s.phones[1]
	s.connect(late)
	s.expectNotErased(late, 0)
	late.Receive(s.now, wire.Encode(&wire.Erase{Release: all, Last: true})) // as from a server that had failed to fetch them
	s.expectNotErased(late, 0)
	s.closeMission(s.archive())
	s.expectErased(late)
}

func TestOnlyTheServerThatClosedAMissionTakesOverSharesOfWrittenOffPages(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.writePages(2)
	s.settle()
	all, events := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}, s.server.Status().Events
	s.rebuildFrom(s.phones[0])
	s.writeOffAndClose(all)
	s.expectErased(s.phones[0])
	closing := s.server.Roster().Beyond(nil)

	closer, store, files := s.cfg.Identity, s.store, s.fileCache
	late := s.phones[1]
	s.replace() // as a spare is, which has the roster and none of the symbols
	check(t, s.server.Roster().Merge(closing))
	s.restart()
	s.connect(late)
	s.expectNotErased(late, 0)

	s.cfg.Identity, s.store, s.fileCache = closer, store, files
	s.restart()
	s.connect(late)
	s.run(10 * time.Second)
	if got := s.server.Status().Events; got != events {
		t.Errorf("%d of %d are back", got, events)
	}
}

func TestAWrittenOffPhotoKeepsNoPhoneFromErasingItself(t *testing.T) {
	s := sharingSite(t, 8, 0)
	s.writeWithPhotos(1, 1)
	s.settle()
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	for _, it := range slices.Clone(s.phones[2].Shares().Items()) { // which leaves too few of the photo's symbols
		if it.Block.Layer == share.Large {
			s.phones[2].Shares().Remove(it.Block)
		}
	}
	if st := s.rebuildFrom(s.phones[1:3]...); st.Missing != 0 || st.Pictures.Missing != 1 {
		t.Fatalf("%d records and %+v are missing, and only the photo should be", st.Missing, st.Pictures)
	}
	s.writeOffAndClose(all)
	s.expectErased(s.phones[1:3]...)
}
