package server_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/held"
	"lifeboat/internal/harness/knownbug"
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

func TestAStatusCostsTheSameHoweverManyRecordsAreHeld(t *testing.T) {
	cost := func(notes int) uint64 {
		s := withHeld(t, notes)
		return leastAllocated(func() { s.server.Status() })
	}
	few, many := cost(10), cost(400)
	knownbug.Expect(t, "S60", many < 2*few, "it takes %d bytes with 10, and %d with 400", few, many)
}

func TestADoseCostsAProgramTheSameOnAnyChart(t *testing.T) {
	const earlier = 1000
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Recalls: clinic.RelatedKinds}}, 3)...)
	p := s.phones[0]
	doseOf := func(patient event.Entity) func() {
		return func() { must(p.Write(s.now, clinical("drug_dose", `{"drug":"morphine"}`, patient))) }
	}
	for range earlier {
		doseOf(inpatient)()
	}
	s.syncAll()
	s.restartOften(s.phones...)
	short, long := leastAllocated(doseOf(event.Entity{Type: "patient", Key: "new"})), leastAllocated(doseOf(inpatient))
	knownbug.Expect(t, "S61", long < 2*short, "it takes %d bytes on a new chart, and %d after %d doses", short, long, earlier)
}
