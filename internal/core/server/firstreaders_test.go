package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestSyncsWaitForTheFirstReadersAfterARebuildButNotForEver(t *testing.T) {
	const writes = 640
	s := newSite(t, server.Config{PageSize: 64}, make([]phone.Config, 4)...)
	s.write(writes)
	s.syncAll()
	s.replace()
	for range 8 { // more than there are cores, and none ever finishes
		s.server.BeginRead()
	}
	s.connect(s.phones...)
	p := s.phones[0]
	before := p.Status().AsOf
	p.Sync(s.now)
	s.run(8 * time.Second)
	s.expect(server.Whole, writes)
	if p.Status().AsOf != before {
		t.Error("a sync took the cores from the first readers")
	}
	s.run(8 * time.Second)
	if p.Status().AsOf == before {
		t.Error("readers hold syncs back for ever")
	}
}
