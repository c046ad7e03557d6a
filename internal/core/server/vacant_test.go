package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// resealedUnheard is a site whose night shift alone has 20 entries, under a seal from a term of the revoked server's that the
// revocation does not list. The day shift has the entry after them. It gives the history as it was.
func resealedUnheard(t *testing.T) (s *site, night []*phone.Phone, history []string) {
	s = newSite(t, server.Config{}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	s.writeOn(night, 20)
	s.syncAll()
	s.writeOn(day, 1)
	s.syncAll()
	history = s.history()
	var entries []event.Entry
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		entries = append(entries, event.NewReader(e.Append(nil)).Entry())
		return nil
	}))
	keepOnly := func(phones []*phone.Phone, some []event.Entry) {
		r := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}.Seal(some, run.Whole, 0)
		for _, p := range phones {
			for _, it := range slices.Clone(p.RunStore().Items()) {
				p.RunStore().Remove(it)
			}
			_, _, err := p.RunStore().Add(r)
			check(t, err)
		}
	}
	keepOnly(day, entries[20:])
	s.restart()
	s.connect(night...)
	s.run(5 * time.Second)
	keepOnly(night, entries[:20])
	s.replaceFor(day...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	stolen, _ := s.server.Roster().ServerOf(entries[0].Position.Term)
	check(t, s.server.RevokeServer(s.root, stolen))
	s.connect(night...)
	s.run(5 * time.Second)
	s.expect(server.Gaps, 1)
	return s, night, history
}

func TestAnAcceptedEntryGoesBackToItsOwnPositionIfThatIsValid(t *testing.T) {
	s, _, want := resealedUnheard(t)
	ids := s.expectReview(20)
	s.restart()
	s.connect(s.phones[3:]...)
	s.run(5 * time.Second)
	check(t, s.server.AcceptEvents(ids))
	s.connect(s.phones[:3]...)
	s.syncAll()
	if st := s.expect(server.Whole, 21); st.Unsafe > 0 || !slices.Equal(s.history(), want) {
		t.Errorf("%d are unsafe, and the history is %q", st.Unsafe, s.history())
	}
}

func TestAGapIsFilledIfItsEventsWereAcceptedWithoutTheirStamps(t *testing.T) {
	s, night, want := resealedUnheard(t)
	ids, events := s.expectReview(20), s.server.ForReview()
	s.replaceFor(s.phones[3:]...)
	s.run(5 * time.Second)
	s.server.HeldForReview().HoldAll(events) // as from a stick
	check(t, s.server.AcceptEvents(ids))
	s.connect(night...)
	s.run(5 * time.Second)
	s.syncAll()
	if s.expect(server.Whole, 21); !slices.Equal(s.history(), want) {
		t.Errorf("the history is %q", s.history())
	}
}

func TestAReviewDoesNotChangeTheOrder(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	s.restart()
	s.connect(night...)
	s.run(2 * time.Second)
	s.writeOn(night, 1)
	s.replaceAndRevoke(day)
	s.writeOn(day, 1)
	s.connect(night...)
	s.run(3 * time.Second)
	ids := s.expectReview(1)
	check(t, s.server.AcceptEvents(ids))
	s.run(3 * time.Second)
	if history := s.history(); len(history) != 2 || !strings.HasPrefix(history[0], ids[0].String()) {
		t.Errorf("%s was safe before the other was written, and the history is %q", ids[0], history)
	}
}

func TestAReviewKeepsTheOrderThoughAnEarlierWriteWasStampedAgain(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	s.restart()
	s.writeOneNote(night[1])
	copied := night[1].Outbox()[0].Event
	s.connect(night...)
	s.run(2 * time.Second)
	s.syncAll()
	saved := s.writeOneNote(night[0])
	s.run(2 * time.Second)
	s.replaceAndRevoke(day)
	check(t, s.server.ReceiveWrites(night[1].Key(), []event.Event{copied}, &server.ReceivedWrites{}))
	s.writeOn(day, 1)
	s.connect(night...)
	s.run(3 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	for range 2 {
		s.run(5 * time.Second)
		if h := s.history(); len(h) != 3 || !strings.HasPrefix(h[0], copied.ID.String()) || !strings.HasPrefix(h[1], saved.String()) {
			t.Errorf("%s and then %s were safe before the other was written, and the history is %q", copied.ID, saved, h)
		}
		s.replaceFor(s.phones...)
	}
}
