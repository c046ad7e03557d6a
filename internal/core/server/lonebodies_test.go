package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/harness/knownbug"
)

func TestScatteredBodiesGetTheirCopiesBack(t *testing.T) {
	const pageSize = 2048 // one entry in five is essential
	s := newSite(t, server.Config{PageSize: pageSize}, slices.Repeat([]phone.Config{onRequest}, 4)...)
	s.write(pageSize)
	s.run(3 * time.Second)
	s.syncAll()
	for n, p := range s.phones { // only the first keeps anything: the page's essentials
		for _, it := range slices.Clone(p.RunStore().Items()) {
			if n == 0 {
				p.RunStore().Shrink(it, must(p.RunStore().Read(it)).Only(run.Index|run.Essential))
			} else {
				p.RunStore().Remove(it)
			}
		}
	}
	recovered := s.rebuildFrom(s.phones...).Events
	s.run(15 * time.Second)
	s.syncAll()
	if thin := s.server.Thin(); recovered <= 256 || thin.Entries > 0 && thin.Warning == "" {
		t.Fatalf("%d events are back, and it says %+v", recovered, thin)
	}
	left := s.rebuildFrom(s.phones[1:]...).Events
	knownbug.Expect(t, "K7", left == recovered, "without the first phone, %d of %d recovered events are left", left, recovered)
}
