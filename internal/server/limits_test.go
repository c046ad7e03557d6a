package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/phone"
	"lifeboat/internal/server"
)

// These hold the product to the figures in docs/promises.md.

func note(form string) event.Write {
	return event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: []byte(`{}`), Form: form}
}

func TestAFormIsRecognisedFor512Forms(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	var ids []event.ID
	for n := range 512 {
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
