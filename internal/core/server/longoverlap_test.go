package server_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/share"
)

// Until the leavers go, this is a site that has grown, and whose writes must become safe in its new room.
func TestOldPagesOutliveTwoPhonesAndAreWarnedOfWhenLeaversOverlapForDays(t *testing.T) {
	const staff, budget = 12, 400_000
	s := sharingSite(t, staff, budget)
	for s.server.Status().Unsafe < 8*sharesPage {
		s.writePages(4)
	}
	old := s.symbolsOfEachBlock()
	maps.DeleteFunc(old, func(_ share.Block, symbols int) bool { return symbols < 2*share.Enough })
	work := func(shifts int) {
		for range shifts {
			s.writePages(4)
			s.pass(13 * time.Hour)
		}
	}
	s.pass(25 * time.Hour)
	for range staff / 4 {
		s.enrol(phone.Config{Budget: budget, SyncPeriod: 1000 * time.Hour})
		s.run(time.Second)
	}
	work(6)
	for _, p := range s.phones[:staff/4] {
		s.unplug(p) // and nobody tells the server
	}
	work(4)
	s.run(15 * time.Second)

	fewest := 2 * share.Enough
	for block := range old {
		var counts []int
		for _, p := range s.phones[staff/4:] {
			for _, it := range p.Shares().Items() {
				if it.Block == block {
					counts = append(counts, it.Count)
				}
			}
		}
		slices.Sort(counts)
		if left := sumOf(counts[:len(counts)-2]); left < share.Enough {
			t.Fatalf("without two phones, %+v has %d symbols", block, left)
		}
		fewest = min(fewest, sumOf(counts))
	}
	if thin := s.server.Thin(); fewest < 2*share.Enough && thin.Warning == "" {
		t.Fatalf("a page has %d symbols, and it says %+v", fewest, thin)
	}
}

func sumOf(counts []int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
