package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// cutDown leaves a phone with some parts of each of its runs, as a small budget does.
func cutDown(p *phone.Phone, parts run.Parts) {
	for _, it := range p.RunStore().Items() {
		r := must(p.RunStore().Read(it))
		p.RunStore().Remove(it)
		if _, _, err := p.RunStore().Add(r.Only(parts)); err != nil {
			panic(err)
		}
	}
}

// closedWithGaps is a mission whose archive has no body at all, since only a phone with an index met the last server.
func closedWithGaps(t *testing.T) (*site, []*memstore.Store) {
	s := newSite(t, server.Config{PageSize: 256, NoCustody: true})
	disks := s.enrolOnDisks(3, phone.Config{})
	s.write(256)
	for range 3 {
		s.syncAll()
	}
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	cutDown(s.phones[0], run.Index)
	s.rebuildFrom(s.phones[0])
	s.pass(time.Hour)
	if err := s.server.WriteOffGap(all, true); err != nil {
		t.Fatal(err)
	}
	s.run(time.Second)
	s.closeMission(s.archive())
	s.expectErased(s.phones[0])
	return s, disks
}

func TestALatePhoneKeepsEssentialsThatWereWrittenOff(t *testing.T) {
	s, _ := closedWithGaps(t)
	late := s.phones[1]
	cutDown(late, run.Index|run.Essential)
	s.connect(late)
	s.expectNotErased(late, 0)
	s.closeMission(s.archive())
	s.expectErased(late)
	if n := s.server.Roster().Archived().Len(); n != 52 {
		t.Errorf("%d allergies are archived", n)
	}
}

func TestALatePhoneKeepsWhatWasWrittenOffWhileItCannotReadIt(t *testing.T) {
	s, disks := closedWithGaps(t)
	late := s.phones[1]
	disk := disks[1]
	disk.FailReads(runstore.IsKey)
	s.connect(late)
	for range 5 {
		s.syncAll()
	}
	if member, _ := s.server.Roster().Member(late.Status().Self.Phone); member.Retired {
		t.Fatal("it has given up the only copy")
	}
	disk.FailReads(nil)
	s.pass(time.Hour)
	s.syncAll()
	s.closeMission(s.archive())
	s.expectErased(late)
	if n := s.server.Roster().Archived().Len(); n != 256 {
		t.Errorf("%d entries are archived", n)
	}
}
