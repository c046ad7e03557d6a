package server_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// allocatedBy is the bytes that a function allocates.
func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestWaitingForPhonesCostsNoMemoryForEachHole(t *testing.T) {
	const page, pages = 8192, 4
	s := newSite(t, server.Config{PageSize: page}, make([]phone.Config, 30)...)
	for i := range page * pages {
		kind := []string{"allergy", "note"}[i%2]
		w := event.Write{Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", i%100)}}, Kind: kind, Body: []byte(`{}`)}
		must(s.phones[0].Write(s.now, w))
	}
	s.run(5 * time.Second)
	for range 4 {
		s.syncAll()
	}
	s.letAuthorsForget()
	s.pass(25 * time.Hour)
	s.expectNothingReadable()

	s.rebuildFrom(s.phones[:4]...) // just enough for the essentials
	s.pass(time.Hour)
	s.syncAll()
	s.expect(server.Gaps, page*pages/2)
	// The scrub of one page takes as much as eight lists.
	const stretchBytes = 16
	if got, oneList := allocatedBy(s.syncAll), uint64(page*pages/2*stretchBytes); got > 16*oneList {
		t.Errorf("four syncs allocated %d bytes, and a list of the holes takes %d", got, oneList)
	}
	if thin := s.server.Thin(); thin.Entries != 0 || len(keepersOf(s.phones)) < event.SafeCopies {
		t.Errorf("four phones' shares are too few, so they must keep the essentials, but %+v", thin)
	}
}
