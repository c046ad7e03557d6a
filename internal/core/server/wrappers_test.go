package server_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

var formerVoid = event.Position{Term: event.NewTerm(1, 7).WithPageSize(64), Seq: 3}

// importUndecided imports two events for review. Only the first has a void position.
func (s *site) importUndecided() (events []event.Event) {
	for i, void := range []event.Position{formerVoid, {}} {
		e := event.Event{
			ID: event.ID{Phone: 7, Boot: 1, Counter: uint32(i + 1)}, Time: 1000, Kind: "note",
			Entities: []event.Entity{{Type: "patient", Key: "Q-1"}}, Body: fmt.Appendf(nil, `{"text":"%d"}`, i),
		}
		check(s.t, s.server.ImportUndecided(e, void))
		events = append(events, e)
	}
	s.run(5 * time.Second)
	return events
}

func (s *site) labelOf(p *phone.Phone) string {
	m, _ := s.server.Roster().Member(roster.IDOf(p.Key()))
	return m.Label
}

// wrapperKeepers is the phones that have every wrapper.
func (s *site) wrapperKeepers() []*phone.Phone {
	wrappers := s.server.Snapshot().Wrappers()
	return slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return len(wrappers.Minus(p.RunStore().Holdings().Whole)) > 0 })
}

func withUndecided(t *testing.T) (*site, []event.Event) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	s.write(6)
	events := s.importUndecided()
	if n := len(s.wrapperKeepers()); n < event.SafeCopies || s.server.UncopiedUndecided() != 0 {
		t.Fatalf("%d phones keep the wrappers, and %d events count as uncopied", n, s.server.UncopiedUndecided())
	}
	return s, events
}

func (s *site) expectHeld(events []event.Event) {
	s.t.Helper()
	if got := s.server.ForReview(); !reflect.DeepEqual(got, events) {
		s.t.Fatalf("%d events are held, and not the %d that were", len(got), len(events))
	}
}

func TestImportedEventsAwaitReviewOnAnyOneOfThreePhonesUntilTheyAreAccepted(t *testing.T) {
	s, events := withUndecided(t)
	keeper := s.wrapperKeepers()[2]
	s.replaceFor(keeper)
	s.run(10 * time.Second)
	s.expectHeld(events)
	s.connect(slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return p == keeper })...)
	s.run(10 * time.Second)
	s.expect(server.Whole, 6)
	check(t, s.server.AcceptEvents(s.server.HeldForReview().IDs()))
	s.run(5 * time.Second)
	s.expect(server.Whole, 8)
	if !slices.Equal(s.server.Returned(), event.Spans{formerVoid.Span()}) {
		t.Errorf("the former positions are %v", s.server.Returned())
	}
}

func TestHeldAndRejectedEventsOutliveEveryPhoneThatFirstKeptThem(t *testing.T) {
	for name, leave := range map[string]func(*site, *phone.Phone){
		"retired": func(s *site, p *phone.Phone) { check(t, s.server.Retire(s.labelOf(p))) },
		"revoked": func(s *site, p *phone.Phone) { check(t, s.server.Revoke(s.labelOf(p))) },
		"written off": func(s *site, p *phone.Phone) {
			s.unplug(p)
			check(t, s.server.WriteOffPhone(s.labelOf(p), true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, events := withUndecided(t)
			check(t, s.server.RejectEvents([]event.ID{events[0].ID}))
			first := s.wrapperKeepers()[:event.SafeCopies]
			for _, p := range first {
				leave(s, p)
				s.run(20 * time.Second)
			}
			s.replaceFor(s.phones[slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return !slices.Contains(first, p) })])
			s.run(10 * time.Second)
			s.expectHeld(events)
		})
	}
}

func TestARecordIsWrappedOnlyOnce(t *testing.T) {
	s, _ := withUndecided(t)
	for _, again := range []func(){s.restart, s.replace} {
		again()
		s.connect(s.phones...)
		s.run(5 * time.Second)
		s.importUndecided()
		if wrappers := s.server.Snapshot().Wrappers(); wrappers.Len() != 2 || s.server.UncopiedUndecided() > 0 {
			t.Errorf("the wrappers are at %v, and %d events are uncopied", wrappers, s.server.UncopiedUndecided())
		}
	}
}

func TestARescueKeepsWrappedEventsForReview(t *testing.T) {
	s, events := withUndecided(t)
	if got := s.rescuedWith(); got.ForReview != len(events) || got.Events != 6 || len(got.Missing)+len(got.Unreviewed)+len(got.Damage) > 0 {
		t.Errorf("%+v", got)
	}
}

func TestAnImportedEventOnTwoPhonesCountsAsUncopied(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(3)
	s.run(time.Second)
	s.unplug(s.phones[0])
	if events := s.importUndecided(); s.server.UncopiedUndecided() != len(events) {
		t.Errorf("%d are uncopied", s.server.UncopiedUndecided())
	}
	s.connect(s.phones[0])
	s.run(5 * time.Second)
	if n := s.server.UncopiedUndecided(); n != 0 {
		t.Errorf("%d are uncopied with the third phone back", n)
	}
}

func TestWrappedEventsOutliveTheRevocationOfTheServerThatWrappedThem(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	s.write(7)
	s.syncAll()
	for _, p := range day {
		s.unplug(p)
	}
	events := s.importUndecided()
	s.replaceAndRevoke(day)
	s.connect(night...)
	s.run(10 * time.Second)
	s.expectHeld(events)
	if s.syncAll(); len(night[0].RunStore().Withheld()) > 0 {
		t.Error("a phone still keeps the revoked server's wrappers")
	}
	s.replaceFor(day...)
	s.run(10 * time.Second)
	s.expectHeld(events)
}

func TestAWrappedRecordIsInNoChartAndStillMarksItsOwn(t *testing.T) {
	a := newArriving(t)
	check(t, a.server.ChangeRole("author", roster.RoleReader))
	a.handIn(a.write)
	a.replace()
	a.wake(a.others...)
	if got := a.onServer(); got != (outcome{review: "W"}) {
		t.Fatalf("got %+v", got)
	}
	marks := func(s silence.Silence) bool { return s.Held == a.write.Entities[0] }
	if st := a.server.Status(); st.Events != 1 || st.Missing > 0 || !slices.ContainsFunc(st.Silences, marks) {
		t.Errorf("%d events, %d missing, and the silences %+v", st.Events, st.Missing, st.Silences)
	}
	for entity, err := range a.server.Snapshot().Entities() {
		if check(t, err); entity != a.write.Entities[0] {
			t.Errorf("%v has a chart", entity)
		}
	}
}

func TestALostWrapperIsNoGapOnceItsRecordHasComeAgain(t *testing.T) {
	for name, before := range map[string]func(*arriving){
		"for review":       func(*arriving) {},
		"into the history": func(a *arriving) { must(a.server.Import(a.write, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newArriving(t)
			a.restart()
			a.wake(a.others...)
			check(t, a.server.ChangeRole("author", roster.RoleReader))
			a.handIn(a.write)
			keepOnlyIndexes(a.server.Term(), a.phones...)
			a.replace()
			a.wake(a.others...)
			if a.run(5 * time.Second); a.server.Status().Missing != 1 {
				t.Fatalf("%d are missing", a.server.Status().Missing)
			}
			before(a)
			a.wake(a.author)
			if a.run(5 * time.Second); a.server.Status().Missing != 0 {
				t.Errorf("%d are missing", a.server.Status().Missing)
			}
		})
	}
}

func TestAThiefCannotFillThePhonesWithRecordsForReview(t *testing.T) {
	a := newArriving(t)
	check(t, a.server.Revoke("author"))
	flood := a.write
	flood.Body = fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", event.MaxBody-20))
	for flood.ID.Counter = 1; flood.ID.Counter <= 6; flood.ID.Counter++ {
		a.handIn(flood)
	}
	wrapped := func() int {
		a.run(5 * time.Second)
		return a.rescuedWith().ForReview
	}
	a.phones = a.phones[:len(a.others)]
	if n := wrapped(); n != 4 || len(a.server.ForReview()) != 6 {
		t.Fatalf("the phones have %d, and the server %d", n, len(a.server.ForReview()))
	}
	check(t, a.server.AcceptEvents(a.server.HeldForReview().IDs()[:2]))
	if n := wrapped(); n != 4 {
		t.Errorf("the phones have %d of the four that are left", n)
	}
}

// dropTerm has some phones lose all sign of a term's entries.
func dropTerm(term event.Term, phones ...*phone.Phone) {
	for _, p := range phones {
		for _, it := range slices.Clone(p.RunStore().Items()) {
			if it.Span.Term == term {
				p.RunStore().Remove(it)
			}
		}
	}
}
