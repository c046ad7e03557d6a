package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// The keepers of live writes were once sent the whole backlog, and every receipt waited behind it.
func TestABacklogIsSharedAmongKeepers(t *testing.T) {
	const backlog = 6000
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 30)...)
	s.write(1) // a site with no record cannot prove its roster to a replacement
	s.syncAll()
	s.replace()
	s.write(backlog)
	s.connect(s.phones...)
	s.run(5 * time.Second)
	s.expect(server.Whole, 1+backlog)
	s.expectAllSafe()
	for _, p := range s.phones {
		if held := p.RunStore().Holdings().Whole.Len(); held > backlog/4 {
			t.Errorf("%s was sent %d of the %d writes", p.Status().Self.Name, held, backlog)
		}
	}
}

func TestOneOfThreePhonesEmptiesAnOutboxFarOverItsBudget(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 256}, slices.Repeat([]phone.Config{{Budget: 400_000}}, 3)...)
	s.replace()
	all := s.phones
	s.phones = all[:1]
	s.write(16_000)
	s.phones = all
	s.connect(all...)
	s.run(time.Minute)
	s.expectAllSafe()
}

func TestWritingOfflineBreaksNoCustody(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 256}, slices.Repeat([]phone.Config{{Budget: 400_000}}, 3)...)
	s.write(6000)
	s.syncAll()
	s.expectAllSafe()
	s.replace()
	s.write(3 * 4000)
	for _, p := range s.phones {
		if p.Drain(s.now); p.RunStore().Holdings().Whole.Len() < 6000 {
			t.Fatalf("%s holds %d of 6000 safe writes", p.Status().Self.Name, p.RunStore().Holdings().Whole.Len())
		}
	}
}

func TestWithNoHistoryToFetchABacklogsPagesDoNotWaitForTheLastOutbox(t *testing.T) {
	const phones, backlog = 12, 2400
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, phones)...)
	s.write(phones)
	s.syncAll()
	s.restart()
	s.write(backlog)
	asked := 0
	s.passes = func(m wire.Message) bool {
		if _, ok := m.(*wire.AskOutbox); ok {
			asked++
			return asked != phones
		}
		return true
	}
	s.connect(s.phones...)
	for i := 0; i < 500 && asked < phones; i++ {
		s.run(20 * time.Millisecond)
	}
	s.run(500 * time.Millisecond) // too soon for the silent phone to be passed over
	safe := 0
	for _, state := range s.told {
		if state == event.Safe {
			safe++
		}
	}
	if state := s.server.Status().State; state != server.Rebuilding || safe < backlog*3/4 {
		t.Errorf("the site is %s, and %d of %d writes are safe", state, safe, backlog)
	}
}
