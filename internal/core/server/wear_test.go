package server_test

import (
	"maps"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/share"
)

// symbolsOfEachBlock counts what the connected phones have.
func (s *site) symbolsOfEachBlock() map[share.Block]int {
	symbols := map[share.Block]int{}
	for _, p := range s.phones {
		if p.Status().Online {
			for _, it := range p.Shares().Items() {
				symbols[it.Block] += it.Count
			}
		}
	}
	return symbols
}

// For a day, those who have left count beside those who took their place. A site that planned on the room of both
// would code more pages than it could keep, and each newcomer would get less of the old ones.
func TestOldPagesStayThickWhileAFullSiteReplacesItsStaff(t *testing.T) {
	const staff, budget = 12, 400_000
	s := sharingSite(t, staff, budget)
	for s.server.Status().Unsafe < 8*sharesPage {
		s.writePages(4)
	}
	old := s.symbolsOfEachBlock()
	maps.DeleteFunc(old, func(_ share.Block, symbols int) bool { return symbols < 2*share.Enough })
	s.pass(25 * time.Hour)
	for week := range 4 {
		for n := range staff / 4 {
			s.unplug(s.phones[week*staff/4+n]) // and nobody tells the server
		}
		for range staff / 4 {
			s.enrol(phone.Config{Budget: budget, SyncPeriod: 1000 * time.Hour})
			s.run(time.Second)
		}
		for range 4 {
			s.writePages(8)
			s.pass(13 * time.Hour)
		}
		now := s.symbolsOfEachBlock()
		for block := range old {
			if now[block] < 2*share.Enough {
				t.Fatalf("after %d changes of staff, %+v has only %d symbols", week+1, block, now[block])
			}
		}
	}
}

func TestOldPagesStayThickWhenLeaversOverlapWithNewcomers(t *testing.T) {
	const staff, budget = 12, 400_000
	s := sharingSite(t, staff, budget)
	for s.server.Status().Unsafe < 8*sharesPage {
		s.writePages(4)
	}
	old := s.symbolsOfEachBlock()
	maps.DeleteFunc(old, func(_ share.Block, symbols int) bool { return symbols < 2*share.Enough })
	s.pass(25 * time.Hour)
	for week := range 4 {
		for range staff / 4 {
			s.enrol(phone.Config{Budget: budget, SyncPeriod: 1000 * time.Hour})
			s.run(time.Second)
		}
		s.restart()
		s.connect(s.phones[week*staff/4:]...)
		s.run(3 * time.Second)
		s.pass(time.Hour) // they hand over
		s.writePages(8)
		for n := range staff / 4 {
			s.unplug(s.phones[week*staff/4+n])
		}
		for range 4 {
			s.writePages(8)
			s.pass(13 * time.Hour)
		}
	}
	now, fewest := s.symbolsOfEachBlock(), 2*share.Enough
	for block := range old {
		fewest = min(fewest, now[block])
	}
	if fewest < 2*share.Enough {
		t.Errorf("a page is left with %d symbols", fewest)
	}
}
