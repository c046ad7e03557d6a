package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// withoutItsSecondPage is a long mission whose phones have an allergy of that page only in their snapshots.
func withoutItsSecondPage(t *testing.T) (*site, []*memstore.Store) {
	s := newSite(t, shortPaged)
	disks := s.enrolOnDisks(3, phone.Config{})
	s.workLong()
	for _, p := range s.phones {
		for _, it := range p.RunStore().Items() {
			if it.Span.Page().From == shortPage+1 {
				p.RunStore().Remove(it)
			}
		}
	}
	return s, disks
}

func (s *site) writeOffGaps() {
	s.pass(time.Hour)
	s.expect(server.Gaps, (longPages-1)*shortPage)
	check(s.t, s.server.WriteOffGap(event.Spans{{Term: s.server.Roster().Vector()[0].Term, From: 1, To: event.MaxSeq}}, true))
	s.syncAll()
}

func TestAWriteOffKeepsTheRecordsThatASnapshotHad(t *testing.T) {
	s, _ := withoutItsSecondPage(t)
	s.connect(s.phones...)
	s.run(10 * time.Second)
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != longPages {
		t.Fatalf("the early chart has %d allergies", n)
	}
	s.writeOffGaps()
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != longPages {
		t.Fatalf("after the write-off it has %d", n)
	}
	archived := s.archive()
	if archived.Len() != (longPages-1)*shortPage+1 {
		t.Fatalf("%d entries are archived", archived.Len())
	}
	s.closeMission(archived)
	s.expectErased(s.phones...)
}

func TestALatePhoneKeepsItsSnapshotUntilAnArchiveHasWhatWasWrittenOff(t *testing.T) {
	s, disks := withoutItsSecondPage(t)
	late, present := s.phones[0], s.phones[1:]
	for i := range present {
		disk := disks[i+1]
		for key := range disk.List() {
			if directory.IsKey(key) {
				disk.Delete(key)
			}
		}
		present[i] = must(phone.Open(disk, phone.Config{Random: s.random}))
	}
	s.connect(present...)
	s.run(10 * time.Second)
	s.writeOffGaps()
	s.closeMission(s.archive())
	s.connect(late)
	s.expectNotErased(late, 0)
	s.closeMission(s.archive())
	s.expectErased(late)
	if n := s.server.Roster().Archived().Len(); n != (longPages-1)*shortPage+1 {
		t.Errorf("%d entries are archived", n)
	}
}

func TestAWriteOffKeepsWhatASnapshotHadOfATermShorterThanAPage(t *testing.T) {
	s := newSite(t, shortPaged, make([]phone.Config, 3)...)
	lost := event.Span{Term: s.server.Term(), From: 1, To: 1}
	must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: "allergy", Body: []byte(`{"substance":"latex"}`)}))
	s.syncAll()
	s.restart()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	const later = (directory.VolumePages + 2) * shortPage // so that the snapshot covers the first term alone
	for range later {
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: []byte(`{}`)}))
		s.run(100 * time.Millisecond)
	}
	s.syncAll()
	s.replace()
	for _, p := range s.phones {
		for _, it := range p.RunStore().Items() {
			if it.Span.Term == lost.Term {
				p.RunStore().Remove(it)
			}
		}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	s.expect(server.Gaps, later)
	check(t, s.server.WriteOffGap(event.Spans{lost}, true))
	s.syncAll()
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != 1 {
		t.Errorf("the chart has %d allergies", n)
	}
}
