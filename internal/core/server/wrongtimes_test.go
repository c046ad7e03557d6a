package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// stampFast has a server whose clock is 90 days ahead stamp one write, with one phone and so no vote. Then it is put right.
func (s *site) stampFast() {
	s.skew = 90 * 24 * time.Hour
	s.restart()
	s.connect(s.phones[0])
	s.run(10 * time.Second)
	s.write(1)
	s.run(10 * time.Second)
	s.skew = 0
	s.closePage()
}

func TestOneFastStampKeepsNoLaterPageReadable(t *testing.T) {
	for name, days := range map[string]int{"before its date": 3, "on its date": 90} {
		t.Run(name, func(t *testing.T) {
			s := sharingSite(t, 6, 0)
			s.stampFast()
			s.writePages(4)
			written := s.server.Term()
			s.syncAll()
			s.pass(time.Duration(days) * 24 * time.Hour)
			s.syncAll()
			for n, p := range s.phones {
				if held := p.RunStore().Holdings().Whole.OfTerm(written); len(held) > 0 {
					t.Errorf("phone %d can still read %v", n, held)
				}
			}
		})
	}
}

func TestATimeThatWasGivenUpDoesNotComeBackAtARestart(t *testing.T) {
	for name, start := range map[string]func(*site){"its own disk": (*site).restart, "a blank one": (*site).replace} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
			s.stampFast()
			s.write(1)
			s.syncAll()
			s.closePage()
			s.write(1)
			s.syncAll()
			start(s)
			s.expectWaitingWriteIsNotLate(4)
		})
	}
}

func TestATimeThatWasGivenUpDoesNotComeBackWithASpareThatMissedIt(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.skew = 90 * 24 * time.Hour
	s.restart()
	s.connect(s.phones[0])
	s.run(10 * time.Second)
	s.write(1)
	disk := memstore.New()
	spare := must(phone.OpenMirror(disk, s.cfg.Identity, s.random))
	s.run(10 * time.Second)
	s.connect(spare)
	s.run(10 * time.Second)
	if entriesOn(spare) != 1 {
		t.Fatalf("the spare has %d entries", entriesOn(spare))
	}
	s.skew = 0
	s.closePage()
	s.write(1)
	s.syncAll()

	s.store, s.fileCache = disk, memstore.NewFileCache()
	s.restart()
	s.expectWaitingWriteIsNotLate(3)
}

// expectWaitingWriteIsNotLate has a phone make the site's last write two minutes before it reaches a server that has just started.
func (s *site) expectWaitingWriteIsNotLate(events int) {
	s.t.Helper()
	s.write(1)
	s.now.Wall += 120_000
	s.connect(s.phones...)
	s.run(5 * time.Second)
	s.expect(server.Whole, events)
	var last event.Entry
	check(s.t, s.server.Snapshot().History(func(e *event.Entry) error { last = *e; return nil }))
	if late := time.Duration(last.Stamped*1000-last.Time) * time.Millisecond; late > 3*time.Minute {
		s.t.Errorf("a write that waited two minutes is stamped %s after", late)
	}
}

func TestAPhoneThatLeftStopsCountingThoughTheClockGoesBack(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.write(4)
	s.syncAll()
	for _, p := range s.phones[2:] {
		s.unplug(p)
	}
	s.skew = -72 * time.Hour
	s.run(time.Second)
	s.pass(25 * time.Hour)
	if x := s.server.Exposure(); x.TwoPhones != 4 {
		t.Errorf("two phones are left, and %d entries would go with two", x.TwoPhones)
	}
}

func TestAPhoneWithSharesOfAnotherSealIsSentMoreInItsFirstVisit(t *testing.T) {
	s := newSite(t, server.Config{PageSize: sharesPage})
	disk := s.enrolOnDisks(6, onRequest)[0]
	s.writePages(1)
	s.syncAll()
	p := s.phones[0]
	for _, it := range slices.Clone(p.Shares().Items()) {
		p.Shares().Remove(it.Block)
	}
	for _, other := range s.sharesOfAnotherSeal(p) {
		p.Shares().Put(other)
	}
	before := len(p.Shares().Items())
	s.unplug(p)
	s.writePages(2)
	s.phones[0] = must(phone.Open(disk, onRequest))
	s.connect(s.phones[0])
	s.run(10 * time.Second)
	if now := len(s.phones[0].Shares().Items()); now <= before {
		t.Errorf("it had %d shares, and has %d", before, now)
	}
}
