package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// withRoles is a site whose first phones are carers', and whose others are holders.
func withRoles(t *testing.T, carers []string, holders ...string) (*site, []handset) {
	s := newSite(t, server.Config{SyncPeriod: 3 * time.Second, PageSize: 256, Dealer: unlock.NewDealer([32]byte{7})})
	phones := s.join(append(carers, holders...)...)
	for _, name := range holders {
		check(t, s.server.ChangeRole(name, roster.RoleHolder))
	}
	s.run(time.Second)
	return s, phones
}

// readableBodies counts the records that a phone could read.
func readableBodies(h handset) (n int) {
	for _, it := range h.RunStore().Items() {
		entries, _ := h.Read(it)
		for _, e := range entries {
			if e.Body != nil {
				n++
			}
		}
	}
	return n
}

func TestHoldersMakeWritesSafeAndRebuildThemButReadNone(t *testing.T) {
	s, phones := withRoles(t, []string{"nurse"}, "driver", "cook", "guard", "porter")
	const writes = 700
	s.writeOn([]*phone.Phone{phones[0].Phone}, writes)
	s.syncAll()
	s.expectAllSafe()
	s.passes = func(m wire.Message) bool {
		switch m.(type) {
		case *wire.Chart, *wire.Charts, *wire.List:
			t.Errorf("a holder was sent a %T", m)
		}
		return true
	}
	for _, h := range phones[1:] {
		h.Ask(&wire.AskChart{Entity: event.Entity{Type: "patient", Key: "P"}})
		s.run(2 * time.Second)
		for _, it := range h.RunStore().Items() {
			if _, err := h.Read(it); !errors.Is(err, phone.ErrEncrypted) {
				t.Errorf("a holder has %v unencrypted: %v", it.Span, err)
			}
		}
	}
	s.replace()
	s.wake(phones[1:]...)
	s.run(10 * time.Second)
	s.expect(server.CaughtUp, writes)
}

func TestAPhoneGivesUpWhatDoesNotSuitItsNewRoleButNeverItsDuty(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "d", "e", "f"})
	id := s.allergy(phones[0])
	s.syncAll()
	for _, h := range phones {
		check(t, s.server.ChangeRole(h.Status().Self.Name, roster.RoleHolder))
	}
	s.run(10 * time.Second)
	readers := 0
	for _, h := range phones {
		readers += min(readableBodies(h), 1)
	}
	if state, _, keepers := s.server.WriteState(id); state != event.Safe || readers != keepers || keepers == len(phones) {
		t.Errorf("the write is %s with %d keepers, and %d phones can read it", state, keepers, readers)
	}
}

func TestAWriteMadeBeforeAPhoneHeardOfItsRoleOutlivesAServerAndCanBeAccepted(t *testing.T) {
	for _, role := range []roster.Role{roster.RoleReader, roster.RoleHolder} {
		s, phones := withRoles(t, []string{"a", "b", "c", "away"})
		away := phones[3]
		s.putAway(away)
		id := s.allergy(away)
		check(t, s.server.ChangeRole("away", role))
		for range 2 {
			s.wake(phones...)
			s.run(5 * time.Second)
			s.expectReview(1)
			if st := s.server.Status(); s.told[id] != event.Refused || len(away.Refused()) != 1 || st.Events+len(st.Unheard) > 0 {
				t.Fatalf("the write of a %s is %q, and the status is %+v", role, s.told[id], st)
			}
			s.replace()
		}
		s.wake(phones...)
		s.run(5 * time.Second)
		check(t, s.server.AcceptEvents(s.expectReview(1)))
		s.putAway(away)
		s.wake(away)
		s.run(5 * time.Second)
		if s.server.Status().Events != 1 || s.told[id] != event.Safe {
			t.Errorf("the accepted write of a %s is %q", role, s.told[id])
		}
		if _, err := away.Write(s.now, noteBy(`{}`)); !errors.Is(err, phone.ErrMayNotWrite) {
			t.Errorf("a %s that knows its role took a write: %v", role, err)
		}
	}
}

func TestAFileBringsAHoldersCopiesAndHasItsWritesReviewed(t *testing.T) {
	s, phones := withRoles(t, []string{"nurse", "away"}, "driver", "cook")
	s.allergy(phones[0])
	s.syncAll()
	away, driver := phones[1], phones[2]
	s.putAway(away)
	s.allergy(away)
	check(t, s.server.ChangeRole("away", roster.RoleReader))
	var tally server.ReceivedWrites
	check(t, s.server.ReceiveWrites(away.Status().Self.Key, []event.Event{away.Outbox()[0].Event}, &tally))
	if tally != (server.ReceivedWrites{ForReview: 1}) {
		t.Errorf("a reader's file gave %+v", tally)
	}
	s.replace()
	must(s.server.ReceiveRoster(driver.Status().Self.Key, driver.Roster().Beyond(nil)))
	for _, it := range driver.RunStore().Items() {
		if it.Parts.Has(run.Whole) {
			must(s.server.ReceiveRun(must(driver.RunStore().Read(it))))
		}
	}
	s.run(5 * time.Second)
	if events := s.server.Status().Events; events != 1 {
		t.Errorf("a holder's file brought %d events", events)
	}
}

func noteBy(body string) event.Write {
	return event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "note", Body: []byte(body)}
}

func TestARecordNamesItsCarerAndSaysWhetherTheyGaveTheirPIN(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	p := phones[0]
	expect := func(body, wantBody string, want event.Circumstances) {
		t.Helper()
		e, _ := p.OwnWrite(must(p.Write(s.now, noteBy(body))))
		signedIn, withoutPIN := e.Fields.WrittenWhile(event.SignedIn), e.Fields.WrittenWhile(event.WithoutPIN)
		if string(e.Body) != wantBody || signedIn != (want == event.SignedIn) || withoutPIN != (want == event.WithoutPIN) {
			t.Errorf("%s became %s; signed in: %v; without a PIN: %v", body, e.Body, signedIn, withoutPIN)
		}
	}
	expect(`{"by":"Amal"}`, `{"by":"Amal"}`, 0)
	check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer("Amal", "1234", s.random)), must(roster.NewCarer("Bea", "5678", s.random))}))
	s.run(time.Second)
	s.putAway(p)
	expect(`{"by":"Amal"}`, `{"by":"Amal"}`, event.WithoutPIN)
	if !errors.Is(p.SignIn(s.now, "Amal", "5678"), phone.ErrWrongPIN) || !errors.Is(p.SignIn(s.now, "Chen", "1234"), phone.ErrNoSuchCarer) {
		t.Error("a wrong name or PIN was not refused")
	}
	check(t, p.SignIn(s.now, " amal", "1234"))
	expect(`{ }`, `{"by":"Amal"}`, event.SignedIn)
	expect(`{"text": "x"}`, `{"by":"Amal","text": "x"}`, event.SignedIn)
	expect(`{"by":"Bea"}`, `{"recorder":"Amal","by":"Bea"}`, event.SignedIn)
	expect(`{"recorder":"Bea"}`, `{"recorder":"Bea"}`, event.WithoutPIN)
	check(t, s.server.RemoveCarers([]string{"AMAL"}))
	s.wake(p)
	expect(`{"by":"Amal"}`, `{"by":"Amal"}`, event.WithoutPIN)
}

func TestAWriteWhoseReceiptWasLostAsItsPhoneBecameAHolderBecomesSafe(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	author := phones[0]
	s.putAway(phones[1:]...)
	s.passes = func(m wire.Message) bool { _, isReceipt := m.(*wire.Runs); return !isReceipt }
	id := s.allergy(author)
	s.putAway(author)
	s.passes = nil
	check(t, s.server.ChangeRole("a", roster.RoleHolder))
	s.wake(author)
	s.wake(phones...)
	s.run(10 * time.Second)
	s.putAway(author)
	s.wake(author)
	s.run(5 * time.Second)
	if s.expectReview(0); s.told[id] != event.Safe {
		t.Errorf("it is %q", s.told[id])
	}
}

func TestAWriteThatABlankServerTookBeforeItHeardOfARoleIsFlagged(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "away"})
	away := phones[3]
	s.allergy(away)
	s.syncAll()
	s.putAway(away)
	check(t, s.server.ChangeRole("away", roster.RoleReader))
	late := s.allergy(away)
	for range 2 {
		s.replace()
		s.wake(away)
		s.run(5 * time.Second)
		s.wake(phones...)
		s.run(5 * time.Second)
		if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != late || s.server.Status().Events != 2 {
			t.Fatalf("%d events are flagged, of %d", len(flagged), s.server.Status().Events)
		}
	}
	check(t, s.server.AcceptEvents([]event.ID{late}))
	if flagged := must(s.server.Intruded()); len(flagged) > 0 {
		t.Errorf("%d events are flagged after the acceptance", len(flagged))
	}
}

func TestAHolderLearnsOfAWriteThatWasAcceptedInAnEarlierTerm(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "away"})
	away := phones[3]
	s.putAway(away)
	id := s.allergy(away)
	check(t, s.server.ChangeRole("away", roster.RoleHolder))
	s.wake(away)
	s.run(5 * time.Second)
	s.putAway(away)
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.run(10 * time.Second)
	s.replace()
	s.wake(phones[:3]...)
	s.run(10 * time.Second)
	s.wake(away)
	s.run(10 * time.Second)
	if s.told[id] != event.Safe {
		t.Errorf("it is %q", s.told[id])
	}
}

func TestAReadersHeldWriteStillAwaitsReviewOnceItsPhoneIsACarersAgain(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "away"})
	s.putAway(phones[3])
	held := s.allergy(phones[3])
	check(t, s.server.ChangeRole("away", roster.RoleReader))
	s.wake(phones[3])
	s.run(5 * time.Second)
	check(t, s.server.ChangeRole("away", roster.RoleCarer))
	s.run(time.Second)
	for i, fault := range []func(){func() {}, s.restart, s.replace} {
		fault()
		s.putAway(phones...)
		phones[3] = s.boot(phones[3].disk)
		s.wake(phones...)
		later := s.allergy(phones[3])
		s.run(5 * time.Second)
		s.expectReview(1)
		if events := s.server.Status().Events; events != i+1 || s.told[later] != event.Safe {
			t.Fatalf("after %d later writes there are %d events, and the last is %q", i+1, events, s.told[later])
		}
	}
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.putAway(phones[3])
	s.wake(phones[3])
	if s.run(5 * time.Second); s.told[held] != event.Safe {
		t.Errorf("once accepted, it is %q", s.told[held])
	}
}

func TestAReadersWritesThatTheRosterCannotListStillAwaitReviewOnceItsPhoneIsACarersAgain(t *testing.T) {
	const written = review.MaxListed + 50
	s, phones := withRoles(t, []string{"a", "b", "c", "away"})
	s.putAway(phones[3])
	for range written {
		s.allergy(phones[3])
	}
	check(t, s.server.ChangeRole("away", roster.RoleReader))
	s.wake(phones[3])
	s.run(10 * time.Second)
	s.expectReview(written)
	check(t, s.server.ChangeRole("away", roster.RoleCarer))
	s.run(time.Second)
	for _, fault := range []func(){func() {}, s.replace} {
		fault()
		s.putAway(phones...)
		phones[3] = s.boot(phones[3].disk)
		s.wake(phones...)
		s.run(10 * time.Second)
		if events := s.server.Status().Events; events > 0 {
			t.Fatalf("%d of them are in the history", events)
		}
		s.expectReview(written)
	}
}
