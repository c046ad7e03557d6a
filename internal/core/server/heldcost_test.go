package server_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

// withHeld is a site whose server holds some notes of a revoked phone for review.
func withHeld(t *testing.T, notes int) *site {
	s, phones := withRoles(t, []string{"a", "b", "c", "stolen"})
	stolen := phones[3]
	s.putAway(stolen)
	check(t, s.server.Revoke("stolen"))
	s.run(time.Second)
	for range notes {
		must(stolen.Write(s.now, noteBy(`{"text":"seen"}`)))
	}
	s.wake(stolen)
	s.run(2 * time.Second)
	s.expectReview(notes)
	return s
}

// leastAllocated is the bytes that a call allocates. It takes the least of several, since other goroutines are counted too.
func leastAllocated(call func()) uint64 {
	var costs []uint64
	for range 10 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		costs = append(costs, after.TotalAlloc-before.TotalAlloc)
	}
	return slices.Min(costs)
}

func TestAcceptingOneHeldRecordReadsFewOthers(t *testing.T) {
	const notes = 60
	s := withHeld(t, notes)
	ids := s.expectReview(notes)
	read := map[string]bool{}
	s.store.FailReads(func(key string) bool {
		if slices.ContainsFunc(ids, func(id event.ID) bool { return key == held.Key(id) }) {
			read[key] = true
		}
		return false
	})
	check(t, s.server.AcceptEvents(ids[:1]))
	if len(read) >= notes/2 {
		t.Errorf("it read the bodies of %d of %d", len(read), notes)
	}
}
