package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

var parting = event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: []byte(`{"text":"last"}`)}

func heldBy(p *phone.Phone) int64 { return p.RunStore().Bytes() + p.Shares().Bytes() }

// awaitRetired has the phones sync until one has retired. The server drops its link then, so it dials again.
func (s *site) awaitRetired(p *phone.Phone) {
	s.t.Helper()
	for range 10 {
		s.run(2 * time.Second)
		s.syncAll()
		if s.savesScraps {
			s.server.NoteScrapsSaved(s.server.Scraps())
		}
		if !p.Status().Online {
			s.connect(p)
		}
		if p.Needs().Retired {
			return
		}
	}
	s.t.Fatalf("it has not retired: %+v, with %d bytes", p.Needs(), heldBy(p))
}

func (s *site) beginRetiring(name string) {
	s.t.Helper()
	if err := s.server.Retire(name); err != nil {
		s.t.Fatal(err)
	}
}

func TestARetiredPhoneLeavesNothingBehindAndTakesNothingAway(t *testing.T) {
	for _, phones := range []int{4, 8} { // plain copies, and shares
		s := sharingSite(t, phones, 0)
		s.writePages(4)
		s.pass(25 * time.Hour)
		leaver := s.phones[0]
		s.unplug(leaver)
		must(leaver.Write(s.now, parting))
		s.beginRetiring("phone-0")
		s.connect(leaver)
		s.awaitRetired(leaver)
		if _, err := leaver.Write(s.now, parting); err == nil || heldBy(leaver) > 0 {
			t.Errorf("it takes writes, or still has %d bytes", heldBy(leaver))
		}
		if x := s.server.Exposure(); x.TwoPhones != 0 {
			t.Errorf("%d entries would not outlive two more phones", x.TwoPhones)
		}
		s.rebuildFrom(s.phones[1:]...)
		if st := s.expect(server.Whole, 4*sharesPage+1); len(st.Except) > 0 || !st.Phones[0].Retired {
			t.Errorf("the replacement says %v of %+v", st.Except, st.Phones[0])
		}
	}
}

func TestARetiringPhoneWaitsForOthersToTakeItsDuty(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.unplug(s.phones[3])
	s.writePages(2)
	leaver := s.phones[0]
	had := leaver.RunStore().Holdings().Whole
	s.beginRetiring("phone-0")
	s.run(10 * time.Second)
	if !leaver.Needs().Retiring || len(had.Minus(leaver.RunStore().Holdings().Whole)) > 0 {
		t.Fatalf("with two other phones it says %+v, and holds %v of %v", leaver.Needs(), leaver.RunStore().Holdings().Whole, had)
	}
	s.rebuildFrom(s.phones...)
	s.awaitRetired(leaver)
	s.expect(server.Whole, 2*sharesPage)
}

func TestAWriteThatCrossesTheReleaseIsNotErased(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	leaver := s.phones[0]
	wrote := false
	s.passes = func(m wire.Message) bool {
		if _, release := m.(*wire.Erase); release && !wrote {
			wrote = true
			must(leaver.Write(s.now, parting))
		}
		return true
	}
	s.beginRetiring("phone-0")
	s.awaitRetired(leaver)
	s.rebuildFrom(s.phones[1:]...)
	s.expect(server.Whole, sharesPage+1)
}

func TestTheLastThreePhonesCannotRetire(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.beginRetiring("phone-0")
	if s.server.Retire("phone-1") == nil {
		t.Error("two phones would be left")
	}
}

func TestAPhoneDeletesItsStoreOnlyOnceOthersKnowThatItHasRetired(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	leaver, staying := s.phones[0], s.phones[1:]
	s.passes = func(m wire.Message) bool {
		if _, erased := m.(*wire.Erased); erased {
			for _, p := range staying {
				s.unplug(p)
			}
		}
		return true
	}
	s.beginRetiring("phone-0")
	for range 10 {
		s.syncAll()
		if !leaver.Status().Online {
			s.unplug(leaver)
			s.connect(leaver)
		}
	}
	if heldBy(leaver) > 0 || leaver.Needs().Retired {
		t.Fatalf("with the others away it holds %d bytes, and says %+v", heldBy(leaver), leaver.Needs())
	}
	s.passes = nil
	s.rebuildFrom(s.phones...)
	s.awaitRetired(leaver)
	s.rebuildFrom(staying...)
	s.expect(server.Whole, sharesPage)
}

func TestARetirementDoesNotWaitForPhonesThatAreAway(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s := sharingSite(t, 8, 0)
		s.writePages(2)
		s.photograph(2)
		s.write(5)
		s.settle()
		present := s.phones[:5]
		for _, p := range s.phones[len(present):] {
			s.unplug(p)
		}
		if restart {
			s.restart()
			s.connect(present...)
			s.run(time.Second)
		}
		s.beginRetiring("phone-0")
		s.syncAll()
		s.pass(10 * time.Minute) // two sync periods
		s.awaitRetired(present[0])
	}
}

func TestACopyThatIsOneOfTheLastThreeIsNotSaidToKeepNothing(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	original, duplicate := s.copied(phones[2])
	s.wake(duplicate)
	s.wake(original)
	listed := s.server.Status().Phones
	if err := s.server.Retire(listed[len(listed)-1].Name); len(listed) != 4 || err == nil || !strings.Contains(err.Error(), "2 would be left") {
		t.Fatalf("with %d lines, it says %v", len(listed), err)
	}
}
