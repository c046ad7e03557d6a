package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// runOutOfRoom does what a host does when the sync after a Drain keeps failing, and dials again.
func (s *site) runOutOfRoom(p *phone.Phone) {
	p.Drain(s.now)
	if !p.OutOfRoom() {
		s.t.Fatal("it does not go on")
	}
	s.unplug(p)
	s.connect(p)
	s.run(8 * time.Second)
}

func TestAPhoneWithNoRoomHandsOverWhatItHadStored(t *testing.T) {
	s := newSite(t, server.Config{})
	disks := s.enrolOnDisks(4, phone.Config{})
	s.write(8)
	s.syncAll()
	s.replace()
	stored := s.writeLarge(s.phones[0], 10)
	check(t, disks[0].Sync())
	image := disks[0].Clone()

	full := must(phone.Open(disks[0], phone.Config{Random: s.random}))
	s.phones[0] = full
	unstored := s.writeLarge(full, 10)
	s.runOutOfRoom(full)
	st := s.server.Status()
	if st.Events != 9 || !s.server.Has(stored) || s.server.Has(unstored) || len(st.Unheard) != 4 {
		t.Fatalf("alone, it gives %+v", st)
	}
	s.connect(s.phones[1:3]...)
	s.run(5 * time.Second)
	if state, _, copies := s.server.WriteState(stored); state != event.Stamped || copies != 2 {
		t.Fatalf("with two more phones its write is %s, on %d", state, copies)
	}

	s.unplug(full) // it starts again with room, and with nothing of that boot
	s.phones[0] = must(phone.Open(image, phone.Config{Random: s.random}))
	s.connect(s.phones[0], s.phones[3])
	s.run(5 * time.Second)
	if st := s.expect(server.Whole, 9); len(st.Phones) != 4 || len(st.Except) > 0 || s.told[stored] != event.Safe {
		t.Fatalf("its write is %s, in %+v", s.told[stored], st)
	}
}

func TestAPhoneStopsCountingWhileItHasNoRoom(t *testing.T) {
	s := sharingSite(t, 3, 0)
	id := s.writeLarge(s.phones[0], 10)
	s.run(time.Second)
	s.runOutOfRoom(s.phones[1])
	if _, _, copies := s.server.WriteState(id); copies != 2 {
		t.Fatalf("%d copies count", copies)
	}
	full := func() (names []string) {
		for _, p := range s.server.Status().Phones {
			if p.NoRoom {
				names = append(names, p.Name)
			}
		}
		return names
	}
	if names := full(); len(names) != 1 || names[0] != "phone-1" {
		t.Errorf("the status says that %v have no room", names)
	}
	later := s.writeLarge(s.phones[1], 10)
	s.run(time.Second)
	s.phones[1].RoomAgain()
	s.unplug(s.phones[1])
	s.connect(s.phones[1])
	s.run(2 * time.Second)
	if s.told[later] != event.Safe || len(full()) > 0 {
		t.Fatalf("with room again, its write is %s, and %v are said to have none", s.told[later], full())
	}
}

func TestAPhoneThatGetsNoReceiptsGoesOnWhereItWasCut(t *testing.T) {
	const photos = 12
	for name, revoked := range map[string]bool{"with no room": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			s := sharingSite(t, 4, 0)
			p := s.phones[0]
			s.unplug(p)
			for range photos {
				s.writeLarge(p, 200<<10)
			}
			p.Drain(s.now)
			p.Drain(s.now)
			if revoked {
				check(t, s.server.Revoke("phone-0"))
			} else {
				p.OutOfRoom()
			}
			for range photos {
				cutAt := s.fetched + 1<<20
				s.passes = func(m wire.Message) bool {
					_, chunk := m.(*wire.Chunk)
					return !chunk || s.fetched < cutAt
				}
				p.Disconnected(s.now)
				s.connect(p)
				s.run(time.Second)
				s.unplug(p)
			}
			if got := s.server.Status().Events + len(s.server.ForReview()); got != photos {
				t.Fatalf("%d of %d writes have come", got, photos)
			}
		})
	}
}
