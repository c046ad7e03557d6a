package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/phone"
	"lifeboat/internal/server"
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
		if held := p.Stock().Holdings().Whole.Len(); held > backlog/4 {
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
		if p.Drain(s.now); p.Stock().Holdings().Whole.Len() < 6000 {
			t.Fatalf("%s holds %d of 6000 safe writes", p.Status().Self.Name, p.Stock().Holdings().Whole.Len())
		}
	}
}
