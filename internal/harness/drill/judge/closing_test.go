package judge

import (
	"testing"

	"lifeboat/internal/model/event"
)

func TestSafeCountsOnlyIfItCameBeforeTheDisksWereRead(t *testing.T) {
	for want, closedFirst := range map[string]bool{"": true, "false": false} {
		s := newSite(12)
		e := s.write(1)
		s.stamp(e, at(first, 13))
		s.Disks[1].Outbox = []event.ID{e.ID}
		if closedFirst {
			s.Close()
		}
		s.Told(e.ID, event.Safe, at(first, 13))
		if v := s.verdict(t); broken(v) != want {
			t.Errorf("closed first: %t; want %q broken, got %+v", closedFirst, want, v)
		}
	}
}

func TestWhatTheServerSaidThatItHadFetchedMustBeExportedButIsNoCopy(t *testing.T) {
	s := newSite(12)
	s.honestGap(5)
	s.Fetched = event.Spans{span(first, 1, 12)}
	if v := s.verdict(t); broken(v) != "lost" {
		t.Errorf("it was not exported: %+v", v)
	}
	s = newSite(12)
	s.prune(5)
	s.Fetched = event.Spans{span(first, 1, 12)}
	if v := s.verdict(t); broken(v) != "false" {
		t.Errorf("it is on no phone: %+v", v)
	}
}
