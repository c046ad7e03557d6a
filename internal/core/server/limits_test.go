package server_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// These hold the product to the figures in docs/internals/promises.md.

func note(form string) event.Write {
	return event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: []byte(`{}`), Form: form}
}

func TestAFormIsRecognisedAfterThousandsOfOthers(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	var ids []event.ID
	for n := range 3000 {
		ids = append(ids, must(s.phones[0].Write(s.now, note(fmt.Sprint(n)))))
	}
	s.run(10 * time.Second)
	s.expectAllSafe()
	for n, first := range ids {
		if again := must(s.phones[0].Write(s.now, note(fmt.Sprint(n)))); again != first {
			t.Fatalf("form %d was %s, and is now %s", n, first, again)
		}
	}
}

func TestOnePhoneOfFiveOpensATermInASecondAndAHalf(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 5)...)
	s.replace()
	s.run(time.Minute)
	if _, err := s.server.Submit("key", note("")); err == nil {
		t.Fatal("a blank server with no roster took a write")
	}
	s.connect(s.phones[0])
	s.run(1520 * time.Millisecond) // the last tick is at 1.5 s
	if _, err := s.server.Submit("key", note("")); err != nil {
		t.Fatal(err)
	}
}

func TestStampsKeepThePhonesTimeThroughAServersWrongClock(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	step := func(skew time.Duration) {
		s.skew = skew
		s.write(3)
		s.syncAll()
	}
	step(0)
	step(-3 * time.Hour)
	s.replace()
	s.connect(s.phones...)
	s.syncAll()
	step(-3 * time.Hour)
	step(3 * time.Hour) // nothing can tell this from a server that has slept
	step(0)
	s.expect(server.Whole, 15)
	var n int
	err := s.server.Snapshot().History(func(e *event.Entry) error {
		if n++; (n <= 9 || n > 12) && max(e.Stamped-e.Time/1000, e.Time/1000-e.Stamped) > 10 {
			return fmt.Errorf("write %d was made at %d, and stamped at %d", n, e.Time/1000, e.Stamped)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestStampsDoNotGoBackWithTheServersClock(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	for range 2 {
		s.write(3)
		s.syncAll()
		s.skew -= 3 * time.Hour
	}
	s.replace()
	s.connect(s.phones...)
	s.syncAll()
	s.write(3)
	s.syncAll()
	s.expect(server.Whole, 9)
	var last int64
	err := s.server.Snapshot().History(func(e *event.Entry) error {
		if e.Stamped < last {
			return fmt.Errorf("%s was stamped at %d, after one at %d", e.Position, e.Stamped, last)
		}
		last = e.Stamped
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestStampsReturnToTheClockPastFiveMinutesIfTheAuthorIsWithinOne(t *testing.T) {
	const margin = 3 * time.Second
	for _, c := range []struct {
		ahead, author time.Duration // of the server's clock: the earlier stamps, and the author's clock
		returns       bool
	}{
		{5*time.Minute - margin, 0, false},
		{5*time.Minute + margin, 0, true},
		{time.Hour, time.Minute - margin, true},
		{time.Hour, time.Minute + margin, false},
		{time.Hour, -time.Minute + margin, true},
		{time.Hour, -time.Minute - margin, false},
	} {
		s := newSite(t, server.Config{}, phone.Config{})
		for _, s.skew = range []time.Duration{c.ahead - c.author, -c.author} {
			must(s.phones[0].Write(s.now, clinical("note", `{}`, inpatient)))
			s.run(time.Second)
		}
		chart := must(s.server.Charts()(inpatient, nil))
		if returned := chart[1].Stamped < chart[0].Stamped; returned != c.returns {
			t.Errorf("%+v: stamped at %d, and then at %d", c, chart[0].Stamped, chart[1].Stamped)
		}
	}
}

func TestKeysThatCollideGiveAnError(t *testing.T) {
	const key, twin = "order-1418168", "order-32625709" // their hashes share the first 48 bits
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	must(s.server.Submit(key, note("")))
	if _, err := s.server.Submit(twin, clinical("note", `{}`, inpatient)); !errors.Is(err, server.ErrKeyReused) {
		t.Errorf("a different write gave %v", err)
	}
	if _, err := s.server.Submit(twin, note("")); !errors.Is(err, server.ErrKeyReused) {
		t.Errorf("an equal write gave %v", err)
	}
	s.expect(server.Whole, 1)
}

func TestBodiesFromSlicesAreCopiedOutInUpTo16Stretches(t *testing.T) {
	const page = 64
	scope := func(e *event.Entry, i int, _, _ roster.Member) bool { return e.Entities[i] == inpatient }
	for stretches, copied := range map[int]int{16: 16, 17: 0} {
		s := newSite(t, server.Config{PageSize: page, NoCustody: true}, phone.Config{Scope: scope}, phone.Config{}, phone.Config{})
		narrow, lost, away := s.phones[0], s.phones[1], s.phones[2]
		s.restart()
		s.connect(narrow, lost)
		for i := range page {
			w := note("")
			if i%2 == 0 && i/2 < stretches {
				w.Entities[0] = inpatient
			}
			must(lost.Write(s.now, w))
		}
		s.run(2 * time.Second)
		s.syncAll()
		s.replace()
		s.connect(narrow, away)
		s.syncAll()
		s.expect(server.Gaps, stretches)
		if got := away.RunStore().Holdings().Whole.Len(); got != copied {
			t.Errorf("of %d stretches, a phone was sent %d", stretches, got)
		}
	}
}

func TestAServerWaitsUpTo16SecondsBetweenTerms(t *testing.T) {
	const tick = 20 * time.Millisecond
	s := newSite(t, server.Config{}, phone.Config{})
	first := s.server
	// The phone brings a higher term from another server.
	expectWait := func(want time.Duration) {
		t.Helper()
		s.replace()
		s.connect(s.phones...)
		s.run(tick)
		s.phones[0].Disconnected(s.now)
		clear(s.conns)
		s.run(9 * time.Second) // for 8 s it stays with that server
		higher, since := s.server.Term(), s.now.Mono
		s.server = first
		for s.connect(s.phones...); first.Term() < higher && s.now.Mono-since < time.Minute; {
			s.run(tick)
		}
		if waited := s.now.Mono - since; waited < want || waited > want+2*tick {
			t.Fatalf("it waited %v, not %v", waited, want)
		}
	}
	for wait := 250 * time.Millisecond; wait <= 32*time.Second; wait *= 2 {
		expectWait(min(wait, 16*time.Second))
	}
	s.run(time.Minute)
	expectWait(0)
}
