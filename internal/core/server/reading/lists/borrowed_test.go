package lists

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// A lendingSite has a new server, whose phones all have one list of 200 lines from the last. It has borrowed another.
type lendingSite struct {
	*Lister
	t       *testing.T
	fixture *historytest.Fixture
	old     *census.List
	phones  []*clients.Session
}

func newLendingSite(t *testing.T) *lendingSite {
	h := historytest.New(t, "ann")
	s := &lendingSite{Lister: New(h.History, clinic.Care{}, h.Signer().Secret, memstore.NewFileCache(), ""), t: t, fixture: h}
	s.old = s.signed(1, 200, nil)
	s.loans = []*loan{{edition: census.Edition{Number: 9}, list: &census.List{}}}
	for range worthBorrowing + 1 {
		s.phones = append(s.phones, &clients.Session{Fenced: true, Client: &clients.Client{}})
	}
	return s
}

func (s *lendingSite) signed(number uint32, lines int, limits *census.Limits) *census.List {
	round := census.Round{Edition: census.Edition{Term: s.fixture.Signer().Term, Number: number}, Limits: limits}
	round.Inherited, round.Depth = map[event.Entity]census.Line{}, func(event.Entity) census.Depth { return census.ForCare }
	for n := range lines {
		round.Inherited[event.Entity{Type: "patient", Key: fmt.Sprint(n)}] = census.Line{}
	}
	list, err := census.NewTaker(clinic.Care{}, inMemory{}, nil).Take(round, s.secret)
	if err != nil {
		s.t.Fatal(err)
	}
	return list
}

// offer reports whether a phone is asked to lend its list. It lends one if that is not nil.
func (s *lendingSite) offer(now time.Duration, phone int, lent *census.List) bool {
	ask := &wire.AskList{Have: s.old.Header.Edition, Offers: true}
	if lent != nil {
		ask.Lend(lent)
	}
	return s.Ask(now, s.phones[phone], ask, 0) != nil
}

// linesSent is how many lines the newest list takes for a phone, whose own list they must lead from.
func (s *lendingSite) linesSent(a asker, from *census.List) int {
	changes, err := s.answer(a).Build().Changes()
	if err == nil {
		server, _ := s.fixture.Roster.ServerOf(changes.Header.Edition.Term)
		_, err = from.Apply(changes, server)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return len(changes.Lines)
}

func TestANewServerBorrowsTheListThatItsPhonesHave(t *testing.T) {
	s := newLendingSite(t)
	for phone := range s.phones {
		if asked := s.offer(0, phone, nil); asked != (phone == worthBorrowing-1) {
			t.Errorf("phone %d is asked to lend: %t", phone, asked)
		}
	}
	s.offer(0, worthBorrowing-1, s.old)
	early := s.signed(2, 150, &census.Limits{})
	s.keep(early)
	if lines := s.linesSent(asker{have: s.old.Header.Edition}, s.old); lines != 0 {
		t.Errorf("the early list takes %d lines", lines)
	}
	s.keep(s.signed(3, 201, nil))
	if lines := s.linesSent(asker{have: early.Header.Edition, ordinary: s.old.Header.Edition}, s.old); lines != 1 {
		t.Errorf("the ordinary list takes %d lines", lines)
	}
}

func TestTheFirstOrdinaryListFollowsFromAnEarlyOneThatIsNearer(t *testing.T) {
	s := newLendingSite(t)
	early := s.signed(2, 400, &census.Limits{})
	s.keep(s.old)
	s.keep(early)
	s.keep(s.signed(3, 401, nil))
	if lines := s.linesSent(asker{have: early.Header.Edition, ordinary: s.old.Header.Edition}, early); lines != 1 {
		t.Errorf("it takes %d lines", lines)
	}
}

func TestAnEarlyListOffersNoNewsOfScraps(t *testing.T) {
	s := newLendingSite(t)
	entries := s.fixture.Stamp(200)
	for i := 0; i < 180; i += 2 {
		s.fixture.Hold(s.fixture.Seal(entries[i:i+1], run.Whole))
	}
	s.fixture.Hold(s.fixture.Seal(entries[180:], run.Whole))
	span := func(from, to int) event.Span {
		return event.Span{Term: entries[0].Position.Term, From: entries[from].Position.Seq, To: entries[to].Position.Seq}
	}
	base := &census.List{Header: census.Header{Held: event.Spans{span(0, 189)}}}
	if held := s.heldSince(base, s.fixture.Ledger.Known()); len(held) > 4 || !held.Covers(span(180, 199)) {
		t.Errorf("it offers %v", held)
	}
}

func TestTheFirstListThatIsOfferedIsBorrowedOnce(t *testing.T) {
	s := newLendingSite(t)
	s.loans = nil
	for phone := range s.phones {
		if asked := s.offer(0, phone, nil); asked != (phone == 0) {
			t.Errorf("phone %d is asked to lend: %t", phone, asked)
		}
	}
	if lent := s.loanOf(s.old.Header.Edition); !lent.coming(lendsWithin/2) || lent.coming(lendsWithin) {
		t.Error("the list is not expected for just as long as its phone has to lend it")
	}
	if s.phones[0].Closed = true; !s.offer(0, 1, nil) {
		t.Error("another phone is not asked in place of one that has gone")
	}
}

func TestAListIsBorrowedOnlyIfItWasAskedForAndIsSigned(t *testing.T) {
	s := newLendingSite(t)
	for phone := range s.phones {
		s.offer(0, phone, nil)
	}
	forged := *s.old
	forged.Lines = forged.Lines[1:]
	s.offer(0, 0, s.old)
	s.offer(0, worthBorrowing-1, &forged)
	s.keep(s.signed(2, 200, nil))
	if lines := s.linesSent(asker{have: s.old.Header.Edition}, s.old); lines != 200 {
		t.Errorf("with no list borrowed, %d lines are sent", lines)
	}
	if s.offer(lendsWithin, worthBorrowing-1, nil) || !s.offer(lendsWithin, 0, nil) {
		t.Error("another phone is not asked in place of the one that failed")
	}
}

func TestABorrowedListIsKeptWhilePhonesWaitWithIt(t *testing.T) {
	s := newLendingSite(t)
	for phone := range s.phones {
		s.offer(0, phone, nil)
	}
	s.offer(0, worthBorrowing-1, s.old)
	s.Ask(2*borrowedFor, s.phones[0], &wire.AskList{}, 0) // the backlog is still coming, and nobody has been answered
	s.keep(s.signed(2, 200, nil))
	if lines := s.linesSent(asker{have: s.old.Header.Edition}, s.old); lines != 0 {
		t.Errorf("the first list takes %d lines", lines)
	}
}
