package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAWriteFollowsOneThatCouldNotBeReadAtItsStart(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	start := func(failing func(string) bool) *phone.Phone {
		s.unplug(s.phones[0])
		disk.FailReads(failing)
		s.phones[0] = must(phone.Open(disk, phone.Config{LeaveUnreadableWrites: true, Random: s.random}))
		return s.phones[0]
	}
	s.treat(s.phones[0], "triage", `{"category":"yellow"}`)
	must(start(nil).Write(s.now, clinical("triage", `{"category":"green"}`, inpatient)))
	s.connect(start(func(key string) bool { return key[0] == 'o' }))
	s.treat(s.phones[0], "triage", `{"category":"red"}`)
	s.connect(start(nil))
	s.run(3 * time.Second)
	s.expect(server.Whole, 3)
	s.expectLast(`{"category":"red"}`)
	s.expectNoCopies()
}

func TestAFileFromAReplacedHandsetShowsThatItsPhoneWasCopied(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	s.allergy(phones[0])
	s.run(time.Second)
	original, absent := s.copied(phones[0]) // which has written, out of range
	s.wake(original)
	s.allergy(original)
	s.run(time.Second)
	if copied := s.server.Snapshot().CopiedPhones(); len(copied) > 0 {
		t.Fatalf("%v is taken to have been copied, with nothing to show it", copied)
	}
	check(t, s.server.ReceiveWrites(absent.Key(), []event.Event{absent.Outbox()[0].Event}, &server.ReceivedWrites{}))
	s.run(time.Second)
	if m, _ := phones[1].Roster().Member(original.Status().Self.Phone); !m.Copied {
		t.Error("other phones take its writes to have seen each other")
	}
}

func TestAFileShowsACopyThatWasMadeBeforeThePhonesFirstWrite(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	original, absent := s.copied(phones[3])
	s.wake(original)
	s.allergy(original)
	s.run(time.Second)
	check(t, s.server.ReceiveWrites(absent.Key(), []event.Event{absent.Outbox()[0].Event}, &server.ReceivedWrites{}))
	s.run(time.Second)
	if len(s.server.Snapshot().CopiedPhones()) != 1 {
		t.Error("its writes are taken to have seen each other")
	}
}

func TestTwoFirstWritesOfOnePhoneShowACopyThoughNoServerStampedBoth(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d", "e", "f", "g")
	night, day := phones[:3:3], phones[3:6:6]
	original, absent := s.copied(phones[6])
	s.putAway(day...)
	check(t, s.server.ReceiveWrites(absent.Key(), []event.Event{absent.Outbox()[0].Event}, &server.ReceivedWrites{}))
	s.run(5 * time.Second)
	s.putAway(night...)
	s.replace()
	s.wake(append(day, original)...)
	s.allergy(original)
	s.run(5 * time.Second)
	s.expectNoCopies()
	s.replace()
	s.wake(slices.Concat(night, day)...)
	s.run(10 * time.Second)
	if len(s.server.Snapshot().CopiedPhones()) != 1 {
		t.Errorf("the writes of %q are taken to have seen each other", s.history())
	}
}
