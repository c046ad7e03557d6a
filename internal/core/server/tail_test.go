package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestMostPhonesWaitForAPageThatFillsWithinTwoSyncs(t *testing.T) {
	const page, period = 256, 100 * time.Second
	for fills, want := range map[time.Duration]int{3 * period / 2: 1, 5 * period / 2: 12} {
		s := newSite(t, server.Config{PageSize: page, SyncPeriod: period}, make([]phone.Config, 12)...)
		s.write(page)
		s.run(fills)
		s.write(page + page/2)
		s.syncAll()
		upToDate := 0
		for _, p := range s.phones {
			if s.now.Wall-p.Status().AsOf <= time.Second.Milliseconds() {
				upToDate++
			}
		}
		if upToDate != want {
			t.Errorf("with pages that fill in %v, %d phones got the tail, want %d", fills, upToDate, want)
		}
	}
}

func TestAFewWritesDoNotWaitForTheTail(t *testing.T) {
	const page, pages, tail = 1024, 8, 1000
	s := newSite(t, server.Config{PageSize: page}, make([]phone.Config, 4)...)
	s.writeScans(pages*page + tail)
	s.syncAll()
	s.replace()
	id := must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "dose", Body: []byte("{}")}))
	s.connect(s.phones...)
	for s.step() && s.told[id] == event.Local {
		s.now.Mono += 20 * time.Millisecond
	}
	if held := s.server.Status().Pages[pages].Held; s.told[id] == event.Local || held == tail {
		t.Errorf("the write is %s with %d entries of the tail in", s.told[id], held)
	}
}

func TestAPhoneThatConnectsDuringALongUploadHasItsWriteStampedAtOnce(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.writeLarge(s.phones[0], 900_000)
	s.syncAll()
	s.replace()
	s.fetched = 0
	s.passes = func(m wire.Message) bool {
		s.now.Mono += time.Duration(len(wire.Encode(m))) * 8 * time.Microsecond // 1 Mbit/s
		return true
	}
	for s.connect(s.phones[1:]...); s.fetched < 200_000; s.now.Mono += time.Millisecond {
		s.step()
	}
	id, before := s.writeLarge(s.phones[0], 10), s.fetched
	for s.connect(s.phones[0]); s.told[id] != event.Stamped && s.step(); {
	}
	if s.told[id] != event.Stamped || s.fetched-before > 150_000 {
		t.Errorf("the write is %s after %d more bytes", s.told[id], s.fetched-before)
	}
}

// The pages' stamps are an hour ahead of the new time, so they say nothing of how old the tail is.
func TestAPhoneThatIsCalledUpToDateHasTheTailAfterTheTimeIsSetBack(t *testing.T) {
	const page = 16
	s := newSite(t, server.Config{PageSize: page, SyncPeriod: 100 * time.Second}, make([]phone.Config, 12)...)
	s.write(2*page + page/2)
	s.run(5 * time.Second)
	s.now.Wall -= time.Hour.Milliseconds()
	s.skew = time.Hour
	for _, p := range s.phones {
		p.Sync(s.now)
	}
	s.run(time.Second)
	for n, p := range s.phones {
		upToDate := p.Status().AsOf <= s.now.Wall && s.now.Wall-p.Status().AsOf < 2*time.Second.Milliseconds()
		if held := p.RunStore().Holdings().Whole.Len(); upToDate && held < 2*page+page/2 {
			t.Errorf("phone %d is called up to date, with %d entries", n, held)
		}
	}
}
