package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
)

func TestAWriteOffKeepsWhatTheSnapshotInAFileHad(t *testing.T) {
	s, disks := withoutItsSecondPage(t)
	absent, present := s.phones[0], s.phones[1:]
	for i := range present {
		directory.Open(disks[i+1]).Fit(0, 0)
		present[i] = must(phone.Open(disks[i+1], phone.Config{Random: s.random}))
	}
	s.connect(present...)
	s.run(10 * time.Second)
	for _, part := range absent.SnapshotAndCounts() {
		check(t, s.server.ReceivePart(absent.Key(), part))
	}
	s.writeOffGaps()
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != longPages {
		t.Errorf("%d of %d allergies are in the chart", n, longPages)
	}
}

func TestARescueTakesWhatSnapshotsHaveOfItsGaps(t *testing.T) {
	s, _ := withoutItsSecondPage(t)
	for found, keys := range []directory.Keys{nil, {shortPaged.DirectoryKey}} {
		pool := rescue.Pool{DirectoryKeys: keys}
		for _, p := range s.phones {
			check(t, pool.Add(must(bundle.Parse(bundle.Of(p).Marshal()))))
		}
		if got := must(pool.Merge()).Report; got.Missing.Len() != shortPage-found || got.LockedSnapshot != (keys == nil) {
			t.Errorf("with %d keys: %+v", len(keys), got)
		}
	}
}
