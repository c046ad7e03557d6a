package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// syncOften gives the phones some syncs in which to carry out their plans.
func (s *site) syncOften(syncs int) {
	for range syncs {
		s.run(2 * time.Second)
		s.syncAll()
	}
}

// plainPictures is how many copies of large bodies the phones have between them.
func (s *site) plainPictures() (copies int) {
	for _, p := range s.phones {
		copies += len(p.RunStore().Large())
	}
	return copies
}

func bytesHeld(p *phone.Phone) int64 { return p.RunStore().Bytes() + p.Shares().Bytes() }

func TestPhonesWithLittleRoomKeepNoPictureFromBeingCoded(t *testing.T) {
	for _, c := range []struct{ phones, small int }{{6, 1}, {8, 1}, {8, 3}, {40, 25}} {
		s := sharingSite(t, c.phones, 10_000_000)
		for _, p := range s.phones[:c.small] {
			p.SetBudget(50_000)
		}
		s.syncAll()
		s.photograph(20)
		s.syncOften(4)
		s.expectAllSafe()
		if plain := s.plainPictures(); plain > 0 {
			t.Errorf("with %d small phones of %d, there are still %d plain copies", c.small, c.phones, plain)
		}
		roomy := s.phones[c.small:]
		if got := s.rebuildFrom(roomy[:max(2, len(roomy)/3)]...); got.Pictures.Held != 20 {
			t.Errorf("with %d small phones of %d, a third of the rest gave %+v", c.small, c.phones, got.Pictures)
		}
	}
}

func TestAPhoneWhoseRoomHasFallenIsRelievedOfItsPictures(t *testing.T) {
	for _, phones := range []int{4, 8} { // the first keeps plain copies, and the second shares
		s := sharingSite(t, phones, 10_000_000)
		s.writeWithPhotos(2, 15)
		s.syncOften(3)
		squeezed := s.phones[0]
		for range 12 { // as a full disk does, this leaves it no more than it holds
			squeezed.SetBudget(max(150_000, bytesHeld(squeezed)*103/100))
			s.syncOften(2)
		}
		if status := squeezed.Status(); bytesHeld(squeezed) > 150_000 || len(status.Damage) > 0 {
			t.Errorf("at a site of %d it still holds %d bytes, with damage %q", phones, bytesHeld(squeezed), status.Damage)
		}
		if got := s.rebuildFrom(append(s.phones[3:], squeezed)...); got.Pictures.Held != 30 {
			t.Errorf("without two other phones, a site of %d has %+v", phones, got.Pictures)
		}
	}
}

func TestAnIdleMirrorIsSentAPictureAsSoonAsItsBodyHasCome(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	mirror := s.addMirror()
	mirror.SaveData()
	s.run(20 * time.Second)
	s.takePicture(s.phones[0], 100_000)
	if len(mirror.RunStore().Large()) != 1 {
		t.Errorf("ten seconds later the mirror has %v", mirror.RunStore().Items())
	}
}

func (s *site) addMirror() *phone.Phone {
	mirror := must(phone.OpenMirror(memstore.New(), s.cfg.Identity, s.random))
	s.phones = append(s.phones, mirror)
	s.connect(mirror)
	return mirror
}

func TestAMirrorKeepsThePicturesThatThePhonesHaveNoRoomFor(t *testing.T) {
	s := crowdedSite(t)
	n := slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return len(p.Unsaved()) > 0 })
	author, unsaved := s.phones[n], len(s.phones[n].Unsaved())
	first := author.Unsaved()[0].ID
	expectElsewhere := func(when string, want int) {
		t.Helper()
		s.syncOften(3)
		labelled := slices.DeleteFunc(author.Unsaved(), func(w phone.Progress) bool { return !w.Elsewhere || w.State != event.Stamped })
		if len(labelled) != want || len(author.Unsaved()) != unsaved {
			t.Fatalf("%s, its author has %+v", when, author.Unsaved())
		}
	}
	expectElsewhere("with no mirror", 0)
	mirror := s.addMirror()
	expectElsewhere("with a mirror", unsaved)
	if x := s.server.Exposure().Large; x.Elsewhere != x.Waiting || x.Waiting == 0 || x.Advice == "" {
		t.Fatalf("the room is %+v", x)
	}
	s.unplug(mirror)
	check(t, s.server.Retire(fmt.Sprint("phone-", n)))
	expectElsewhere("once the mirror has gone", 0)

	s.connect(mirror)
	s.syncOften(8)
	if _, err := author.Write(s.now, pressure(0)); !errors.Is(err, phone.ErrRetired) || s.told[first] != event.Stamped {
		t.Fatalf("its author cannot retire, and has %+v", author.Unsaved())
	}
	want := s.server.Status().Pictures.Held
	s.unplug(author)
	allBut := func(gone ...*phone.Phone) []*phone.Phone {
		return slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return slices.Contains(gone, p) })
	}
	s.rebuildFrom(allBut(author)...)
	for range event.SafeCopies {
		s.enrol(phone.Config{Budget: 100_000_000, SyncPeriod: 1000 * time.Hour})
	}
	s.syncOften(6)
	if got := s.rebuildFrom(allBut(author, mirror)...); got.Pictures.Held != want {
		t.Errorf("once they had room, the phones gave %+v of %d pictures", got.Pictures, want)
	}
}

func TestAPhoneThatIsLowOnBatteryIsSentNoSharesThatCanWait(t *testing.T) {
	s := sharingSite(t, 12, 10_000_000)
	low := s.phones[3]
	low.SetBatteryLow(true)
	s.photograph(5)
	for _, p := range s.phones { // a picture that has too few shares cannot wait
		if p != low {
			p.Sync(s.now)
		}
	}
	s.run(2 * time.Second)
	s.syncOften(2)
	if got := low.Shares().Holdings().Layer(share.Large).Len(); got > 0 {
		t.Errorf("it has shares of %d pictures", got)
	}
	low.SetBatteryLow(false)
	s.syncOften(2)
	if got := low.Shares().Holdings().Layer(share.Large).Len(); got != 5 {
		t.Errorf("once it is charged, it has shares of %d pictures", got)
	}
}

func TestTheDayOnWhichRoomForPicturesEndsIsForecast(t *testing.T) {
	for budget, advised := range map[int64]bool{3_000_000: true, 30_000_000: false} {
		s := sharingSite(t, 12, budget)
		s.photograph(10)
		s.syncOften(2)
		x := s.server.Exposure().Large
		want := s.server.Time().AddDate(0, 0, int(x.Left/x.PerDay)).UTC()
		until, err := time.Parse(time.DateOnly, x.Until)
		if err != nil || until.Sub(want).Abs() > 24*time.Hour || (x.Advice != "") != advised || x.Add > 0 {
			t.Errorf("with budgets of %d, the room is %+v", budget, x)
		}
	}
}

// Earlier releases gave each phone only the symbols that keep a picture thick, as this one does while room is short.
func TestShortSharesAreLengthenedOnceThereIsRoom(t *testing.T) {
	for _, phones := range []int{6, 12} {
		s := sharingSite(t, phones, 2_400_000/int64(phones))
		s.photograph(14)
		s.syncOften(2)
		before := *s.server.Exposure().PicturesCanLose
		for _, p := range s.phones {
			p.SetBudget(10_000_000)
		}
		s.syncOften(3)
		if after := *s.server.Exposure().PicturesCanLose; before >= phones*2/3 || after < phones*2/3 {
			t.Errorf("of %d phones, pictures could lose %d, and with room %d", phones, before, after)
		}
	}
}

func TestALeaverKeepsASavedPictureThoughAMirrorHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		leavers int
		fault   func(*site)
	}{
		"all its keepers leave, and the server restarts":         {3, (*site).restart},
		"its other keepers are away, and the server is replaced": {1, (*site).replace},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
			leavers := slices.Clone(s.phones[:c.leavers])
			s.takePicture(s.phones[0], 2_000_000)
			s.expectAllSafe()
			for range event.SafeCopies {
				s.enrol(phone.Config{Budget: 300_000})
			}
			mirror := s.addMirror()
			s.syncOften(3)
			for _, p := range leavers {
				check(t, s.server.Retire(p.Status().Self.Name))
			}
			s.syncOften(3)
			if copies := s.plainPictures(); copies != event.SafeCopies+1 || len(leavers[0].RunStore().Large()) != 1 {
				t.Fatalf("the keepers and the mirror should have it, and there are %d copies", copies)
			}
			s.phones = slices.Delete(s.phones, c.leavers, event.SafeCopies)
			c.fault(s)
			s.connect(s.phones...)
			s.syncOften(10)
			if len(mirror.RunStore().Large()) != 1 {
				t.Fatal("the mirror lacks the picture")
			}
			for n, p := range leavers {
				if len(p.RunStore().Large()) != 1 {
					t.Errorf("leaver %d has erased it, and %d copies are left", n, s.plainPictures())
				}
			}
		})
	}
}

func TestACopyOnTheServersOwnDiskKeepsNoPictureInThePhonesPlace(t *testing.T) {
	s := crowdedSite(t)
	n := slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return len(p.Unsaved()) > 0 })
	author, copied := s.phones[n], must(phone.OpenMirror(memstore.New(), s.cfg.Identity, s.random))
	copied.NoteServersDisk()
	s.phones = append(s.phones, copied)
	s.connect(copied)
	check(t, s.server.Retire(fmt.Sprint("phone-", n)))
	s.syncOften(10)
	if x := s.server.Exposure().Large; x.Elsewhere > 0 || x.Waiting == 0 || len(author.Unsaved()) == 0 || author.Unsaved()[0].Elsewhere {
		t.Errorf("the room is %+v, and their author has %+v", x, author.Unsaved())
	}
}
