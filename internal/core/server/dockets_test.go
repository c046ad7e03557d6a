package server_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/store/memstore"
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

func (s *site) docketKeepers() []*phone.Phone {
	return slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return p.RunStore().DocketBytes() == 0 })
}

func (s *site) labelOf(p *phone.Phone) string {
	m, _ := s.server.Roster().Member(roster.IDOf(p.Key()))
	return m.Label
}

func withDocket(t *testing.T) (*site, []event.Event) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	s.write(6)
	events := s.importUndecided()
	if n := len(s.docketKeepers()); n != event.SafeCopies || s.server.UncopiedUndecided() != 0 {
		t.Fatalf("%d phones keep the docket, and %d events count as uncopied", n, s.server.UncopiedUndecided())
	}
	return s, events
}

func TestImportedEventsAwaitReviewOnAnyOneOfThreePhonesUntilTheyAreAccepted(t *testing.T) {
	s, events := withDocket(t)
	s.syncAll()
	s.replace()
	s.connect(s.docketKeepers()[2])
	s.run(10 * time.Second)
	if got := s.server.ForReview(); !reflect.DeepEqual(got, events) {
		t.Fatalf("the replacement holds %v", got)
	}
	s.connect(slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return p == s.docketKeepers()[2] })...)
	s.run(10 * time.Second)
	s.expect(server.Whole, 6)
	check(t, s.server.AcceptEvents(s.server.HeldForReview().IDs()))
	s.run(5 * time.Second)
	s.expect(server.Whole, 8)
	if !slices.Equal(s.server.Returned(), event.Spans{formerVoid.Span()}) || len(s.docketKeepers()) > 0 {
		t.Errorf("the former positions are %v, and %d phones still keep the docket", s.server.Returned(), len(s.docketKeepers()))
	}
}

func TestADocketMovesOnFromPhonesThatLeave(t *testing.T) {
	s, events := withDocket(t)
	s.restart()
	s.connect(s.phones...)
	s.run(5 * time.Second)
	first := s.docketKeepers()
	check(t, s.server.WriteOffPhone(s.labelOf(first[0]), true))
	for _, p := range first[1:] {
		check(t, s.server.Retire(s.labelOf(p)))
	}
	s.run(10 * time.Second)
	s.syncAll()
	s.expectErased(first[1])
	s.expectErased(first[2])
	s.replace()
	s.connect(s.phones[slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return !slices.Contains(first, p) })])
	s.run(10 * time.Second)
	if got := s.server.ForReview(); !reflect.DeepEqual(got, events) {
		t.Errorf("the replacement holds %v", got)
	}
}

func TestImportingAgainMakesNoSecondDocket(t *testing.T) {
	s, _ := withDocket(t)
	s.restart()
	s.connect(s.phones...)
	s.run(5 * time.Second)
	s.importUndecided()
	copies := 0
	for _, p := range s.phones {
		copies += len(p.RunStore().Withheld())
	}
	if copies != event.SafeCopies {
		t.Errorf("the phones have %d dockets", copies)
	}
}

func TestARescueKeepsADocketsEventsForReview(t *testing.T) {
	s, events := withDocket(t)
	if got := s.rescuedWith(); got.ForReview != len(events) || got.Events != 6 || len(got.Missing)+len(got.Unreviewed)+len(got.Damage) > 0 {
		t.Errorf("%+v", got)
	}
}

func TestHoldersKeepADocketEncrypted(t *testing.T) {
	s := newSite(t, server.Config{Dealer: unlock.NewDealer([32]byte{1})}, make([]phone.Config, 3)...)
	s.write(3)
	s.run(time.Second)
	for _, p := range s.phones {
		check(t, s.server.ChangeRole(s.labelOf(p), roster.RoleHolder))
	}
	s.run(5 * time.Second)
	events := s.importUndecided()
	for _, p := range s.phones {
		if kept := p.RunStore().Withheld(); len(kept) != 1 || !new(must(p.RunStore().Read(kept[0]))).Encrypted() {
			t.Fatalf("a holder has %d dockets, or can read one", len(kept))
		}
	}
	s.replace()
	s.connect(s.phones[0])
	s.run(10 * time.Second)
	if got := s.server.ForReview(); !reflect.DeepEqual(got, events) {
		t.Errorf("the replacement holds %v", got)
	}
}

func TestADocketOnTwoPhonesCountsAsUncopied(t *testing.T) {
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

func TestASpareThatTakesOverCopiesImportedEventsOnlyIfTheirKeepersAreGone(t *testing.T) {
	for _, gone := range []bool{true, false} {
		s, events := withDocket(t)
		disk := memstore.New()
		s.connect(must(phone.OpenMirror(disk, s.cfg.Identity, s.random)))
		s.run(10 * time.Second)
		first := s.docketKeepers()
		left := slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return gone && slices.Contains(first, p) })
		s.takeOverWith(disk)
		s.connect(left...)
		s.run(time.Minute)
		copies := 0
		for _, p := range left {
			copies += len(p.RunStore().Withheld())
		}
		if copies != event.SafeCopies || s.server.Thin().Warning != "" {
			t.Errorf("gone: %v; the phones that are left have %d dockets, and the warning is %q", gone, copies, s.server.Thin().Warning)
		}
		s.replace()
		s.connect(left...)
		s.run(10 * time.Second)
		if got := s.server.ForReview(); !reflect.DeepEqual(got, events) || must(s.server.HeldForReview().Voids())[formerVoid] != events[0].ID {
			t.Errorf("gone: %v; the replacement holds %v", gone, got)
		}
	}
}

func TestARevokedPhoneErasesItsDocketOnceThatIsNotNeeded(t *testing.T) {
	for name, end := range map[string]func(*site){
		"a third phone has it": func(s *site) { s.connect(s.phones[3]) },
		"it is rejected": func(s *site) {
			check(t, s.server.RejectEvents(s.server.HeldForReview().IDs()))
			s.connect(s.phones[3])
		},
		"it is accepted": func(s *site) {
			check(t, s.server.AcceptEvents(s.server.HeldForReview().IDs()))
			s.connect(s.phones[3])
		},
	} {
		s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
		s.write(4)
		s.run(time.Second)
		s.unplug(s.phones[3])
		s.importUndecided()
		stolen := s.phones[0]
		check(t, s.server.Revoke(s.labelOf(stolen)))
		s.run(time.Second)
		s.connect(stolen)
		if s.run(10 * time.Second); stolen.RunStore().DocketBytes() == 0 {
			t.Fatal("it erased a docket that only two others have")
		}
		end(s)
		if s.run(20 * time.Second); stolen.RunStore().DocketBytes() > 0 {
			t.Errorf("it keeps the docket, though %s", name)
		}
	}
}

func TestDocketsTakeUpToHalfOfABudgetAndTheRestDrawAWarning(t *testing.T) {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Budget: 2_000_000}}, 3)...)
	s.write(3)
	noise, random := make([]byte, 280_000), rand.NewChaCha8([32]byte{})
	for n := range uint32(4) {
		must(random.Read(noise))
		check(t, s.server.ImportUndecided(event.Event{
			ID: event.ID{Phone: 7, Boot: 1, Counter: n + 1}, Time: 1000, Kind: "note",
			Entities: []event.Entity{{Type: "patient", Key: "Q-1"}}, Body: fmt.Appendf(nil, `{"text":%q}`, base64.StdEncoding.EncodeToString(noise)),
		}, event.Position{}))
		s.run(20 * time.Second)
		if uncopied, warning := s.server.UncopiedUndecided(), s.server.Thin().Warning; uncopied != int(n/3) || (warning != "") != (n == 3) {
			t.Fatalf("of %d events, %d are uncopied, and the warning is %q", n+1, uncopied, warning)
		}
	}
	s.write(3)
	check(t, s.server.RejectEvents(s.server.HeldForReview().IDs()))
	s.run(5 * time.Second)
	if status := s.server.Status(); status.Unsafe > 0 || status.Thin.Warning != "" {
		t.Errorf("%d new writes are unsafe, and the warning is %q", status.Unsafe, status.Thin.Warning)
	}
}

func TestADocketThatTheServersDiskLosesIsMadeAgain(t *testing.T) {
	s, _ := withDocket(t)
	first := s.docketKeepers()
	s.store.Delete(first[0].RunStore().Withheld()[0].Key)
	for _, p := range first {
		s.unplug(p)
		check(t, s.server.WriteOffPhone(s.labelOf(p), true))
	}
	s.run(20 * time.Second)
	if n := len(s.docketKeepers()); n != len(s.phones) || s.server.UncopiedUndecided() > 0 {
		t.Errorf("%d phones have a docket, and %d events are uncopied", n, s.server.UncopiedUndecided())
	}
}

func TestRejectedEventsOutliveTheirDocketsRevokedKeepersAndTheServer(t *testing.T) {
	s, _ := withDocket(t)
	ids, first := s.server.HeldForReview().IDs(), s.docketKeepers()
	check(t, s.server.RejectEvents(ids))
	for _, p := range first {
		check(t, s.server.Revoke(s.labelOf(p)))
		s.run(time.Second)
		s.connect(p)
		if s.run(20 * time.Second); p.RunStore().DocketBytes() > 0 {
			t.Error("a revoked phone keeps the docket")
		}
	}
	s.syncAll()
	s.replace()
	s.connect(slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return slices.Contains(first, p) })...)
	s.run(20 * time.Second)
	check(t, s.server.AcceptEvents(ids))
	s.run(5 * time.Second)
	s.expect(server.Whole, 8)
}
