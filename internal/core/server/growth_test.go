package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// routineCosts is the bytes that each of a site's routine jobs allocates.
func (s *site) routineCosts() map[string]uint64 {
	return map[string]uint64{
		"a status":   leastAllocated(func() { s.server.Status() }),
		"a snapshot": leastAllocated(func() { s.server.Snapshot().Losses() }),
		"a chart's losses": leastAllocated(func() {
			snapshot := s.server.Snapshot()
			snapshot.WrittenOff().Minus(snapshot.Cleared(inpatient, inpatient))
		}),
		"an exposure": leastAllocated(func() { s.server.Exposure() }),
		"two idle seconds": leastAllocated(func() {
			for range 4 {
				s.now.Mono, s.now.Wall = s.now.Mono+500*time.Millisecond, s.now.Wall+500
				s.server.Tick(s.serverNow())
				s.server.Drain(s.serverNow()) // its jobs, such as the scrub of a page, are paced and run elsewhere
			}
		}),
		"a write and a status": leastAllocated(func() {
			must(s.server.Submit(fmt.Sprint(s.random.Uint64()), noteBy(`{"text":"seen"}`)))
			s.server.Status()
		}),
	}
}

func expectLevelCosts(t *testing.T, few, many map[string]uint64) {
	t.Helper()
	for job, bytes := range many {
		if bytes > few[job]*3/2 {
			t.Errorf("%s takes %d bytes with few, and %d with many", job, few[job], bytes)
		}
	}
}

func TestRoutineWorkCostsTheSameHoweverManyRecordsAreInReview(t *testing.T) {
	for fate, decide := range map[string]func(*site, []event.ID){
		"held":     func(*site, []event.ID) {},
		"rejected": func(s *site, ids []event.ID) { check(s.t, s.server.RejectEvents(ids)) },
		"accepted": func(s *site, ids []event.ID) { check(s.t, s.server.AcceptEvents(ids)) },
	} {
		t.Run(fate, func(t *testing.T) {
			costs := func(notes int) map[string]uint64 {
				s := withHeld(t, notes)
				decide(s, s.expectReview(notes))
				s.run(5 * time.Second)
				for range 2 { // so that both histories have several runs
					for range 1000 - notes {
						must(s.phones[0].Write(s.now, noteBy(`{"text":"seen"}`)))
					}
					s.run(5 * time.Second)
				}
				return s.routineCosts()
			}
			expectLevelCosts(t, costs(10), costs(1000))
		})
	}
}

func TestRoutineWorkCostsTheSameHoweverManyHeldRecordsHaveNoRoomOnThePhones(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "stolen"})
	check(t, s.server.Revoke("stolen"))
	stolen, held := phones[3].Status().Self.Phone, 0
	hold := func(notes, bytes int) map[string]uint64 {
		for range notes {
			held++
			e := event.Event{ID: event.ID{Phone: stolen, Boot: 1, Counter: uint32(held)}}
			e.Entities, e.Kind, e.Body = []event.Entity{inpatient}, "note", fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", bytes))
			must(s.server.HeldForReview().Hold(&e))
		}
		s.run(10 * time.Second)
		return s.routineCosts()
	}
	few := hold(300, 30_000)
	if len(s.server.HeldForReview().Unwrapped()) == 0 {
		t.Fatal("all of them are wrapped")
	}
	expectLevelCosts(t, few, hold(2000, 10))
}

func TestRoutineWorkCostsTheSameHoweverManyRecordsAreFlagged(t *testing.T) {
	costs := func(flagged int) map[string]uint64 {
		s, phones := withRoles(t, []string{"a", "b", "c"})
		var ids []event.ID
		for range 1000 {
			ids = append(ids, must(phones[0].Write(s.now, noteBy(`{"text":"seen"}`))))
		}
		s.run(5 * time.Second)
		check(t, s.server.Flag(ids[:flagged]))
		if s.run(time.Second); s.server.Status().ForReview != flagged {
			t.Fatalf("%d of %d are flagged", s.server.Status().ForReview, flagged)
		}
		return s.routineCosts()
	}
	expectLevelCosts(t, costs(10), costs(1000))
}

func TestRoutineWorkCostsLittleMoreOnceManyGapsAreWrittenOff(t *testing.T) {
	s := sharingSite(t, 40, 130_000)
	s.writePages(40)
	s.settle()
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	s.rebuildFrom(s.phones[:12]...)
	s.giveUp(s.server.Status().Unheard...)
	s.pass(time.Hour)
	backup := s.store.Clone()
	before := s.routineCosts()

	s.restore(backup)
	s.connect(s.phones[:12]...)
	s.run(10 * time.Second)
	check(t, s.server.WriteOffGap(all, true))
	s.run(10 * time.Second)
	if gaps := len(s.server.Roster().WrittenOff()); gaps < 100 {
		t.Fatalf("only %d separate gaps are written off", gaps)
	}
	after := s.routineCosts()
	expectLevelCosts(t, before, after)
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
	if long >= 2*short {
		t.Errorf("it takes %d bytes on a new chart, and %d after %d doses", short, long, earlier)
	}
}

func TestAWriteCostsAProgramTheSameHoweverManyPhotosAreWaiting(t *testing.T) {
	cost := func(photos int) uint64 {
		s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Budget: 400_000, Recalls: clinic.RelatedKinds}}, 4)...)
		for range photos {
			s.photograph(1)
			must(s.phones[0].Write(s.now, noteBy(`{"text":"seen"}`)))
		}
		s.syncAll()
		if waiting := s.waiting()["photo"]; waiting < photos-10 {
			t.Fatalf("only %d of %d photos are waiting", waiting, photos)
		}
		return leastAllocated(func() {
			must(s.phones[0].Write(s.now, clinical("note", `{}`, event.Entity{Type: "patient", Key: "new"})))
		})
	}
	if few, many := cost(15), cost(150); many > few*3/2 {
		t.Errorf("it takes %d bytes with 15, and %d with 150", few, many)
	}
}

func TestAReadCopiesNothingForEachRetiredPhone(t *testing.T) {
	s, _ := withRoles(t, []string{"a", "b", "c"})
	retired := 0
	costs := func(total int) uint64 {
		for ; retired < total; retired++ {
			name := fmt.Sprint("leaver-", retired)
			leaver := s.join(name)[0]
			check(t, s.server.Retire(name))
			s.awaitRetired(leaver.Phone)
			s.putAway(leaver)
		}
		s.restart()
		s.connect(s.phones[:3]...)
		s.run(5 * time.Second)
		return leastAllocated(func() { s.server.Snapshot() })
	}
	if few, many := costs(3), costs(30); many > few*3/2 {
		t.Errorf("a snapshot takes %d bytes with 3, and %d with 30", few, many)
	}
}
