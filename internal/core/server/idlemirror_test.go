package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
)

// addIdleMirror adds one that saves data, and waits until it has begun to sync seldom.
func (s *site) addIdleMirror() *phone.Phone {
	mirror := s.addMirror()
	mirror.SaveData()
	s.run(20 * time.Second)
	return mirror
}

func (s *site) expectCopiedSoon(mirror *phone.Phone, entries int) {
	s.t.Helper()
	s.run(10 * time.Second)
	if copied, held := mirror.RunStore().Holdings().Whole.Len(), s.server.Status().Events; copied != entries || held != entries {
		s.t.Errorf("ten seconds later the server has %d entries of %d, and the mirror %d", held, entries, copied)
	}
}

func TestAnIdleMirrorGetsWhatWasWrittenBetweenTwoOfItsLinks(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	mirror := s.addIdleMirror()
	s.unplug(mirror)
	s.write(1)
	s.run(time.Second)
	s.connect(mirror)
	s.expectCopiedSoon(mirror, 1)
}

func TestAnIdleMirrorGetsTheHistoryThatALatePhoneBrings(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.syncAll()
	early, late := s.phones[0], s.phones[1:4]
	s.unplug(early)
	for _, p := range late {
		must(p.Write(s.now, pressure(0)))
	}
	s.syncAll()
	s.replace()
	s.connect(early)
	mirror := s.addIdleMirror()
	s.connect(late...)
	s.expectCopiedSoon(mirror, len(late))
}

func TestAnIdleMirrorGetsABacklogThatCameInARebuild(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 1024}, make([]phone.Config, 3)...)
	s.write(2 * 1024)
	s.run(5 * time.Second)
	s.syncAll()
	s.replace()
	for i := range 400 {
		must(s.phones[1].Write(s.now, pressure(i)))
	}
	s.passes = func(m wire.Message) bool { // so the rebuild goes on
		ask, ok := m.(*wire.Ask)
		return !ok || !ask.Level.Has(run.Rest)
	}
	s.connect(s.phones[0])
	mirror := s.addIdleMirror()
	s.connect(s.phones[1])
	s.run(10 * time.Second)
	if copied := mirror.RunStore().Holdings().Whole.OfTerm(s.server.Term()).Len(); copied != 400 {
		t.Errorf("ten seconds later the mirror has %d entries of the backlog", copied)
	}
}

// The next sync would bring the record, but only after every picture of this one.
func TestARecordReachesAMirrorWhoseLinkHasStalledInAPicture(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.takePicture(s.phones[0], 1_000_000)
	s.passes = func(m wire.Message) bool {
		_, got := m.(*wire.Got)
		return !got
	}
	mirror := s.addMirror()
	mirror.SaveData()
	s.run(15 * time.Second)
	before := mirror.RunStore().Holdings().Whole.Len()
	must(s.phones[0].Write(s.now, pressure(0)))
	s.run(time.Second)
	if got := mirror.RunStore().Holdings().Whole.Len() - before; got != 1 || len(mirror.RunStore().Large()) > 0 {
		t.Errorf("a second later the mirror has %d more records, and these pictures: %v", got, mirror.RunStore().Large())
	}
}

func TestAnIdleMirrorGetsWhatWasWrittenBeforeItJoinedANewTerm(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	mirror := s.addIdleMirror()
	s.restart()
	s.connect(s.phones[:3]...)
	s.write(2)
	s.run(3 * time.Second)
	s.connect(mirror)
	s.expectCopiedSoon(mirror, 2)
}

func TestAMirrorsTransfersAreNotOnTheAir(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.writePhotos(3, 100_000)
	s.syncAll()
	chunks := 0
	s.passes = func(m wire.Message) bool {
		if _, is := m.(*wire.Chunk); is {
			chunks++
			if s.server.Transferring() {
				t.Fatal("a rehearsal would wait for the mirror")
			}
		}
		return true
	}
	s.addMirror()
	if s.run(time.Second); chunks == 0 {
		t.Error("the mirror was sent nothing long")
	}
}
