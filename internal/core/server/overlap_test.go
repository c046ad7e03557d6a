package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

func pressure(systolic int) event.Write {
	return event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "vitals", Body: fmt.Appendf(nil, `{"systolic":%d}`, systolic)}
}

// datedSite is a site of four phones whose kit was made just now.
func datedSite(t *testing.T) *site {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.restartDated()
	s.connect(s.phones...)
	s.run(2 * time.Second)
	return s
}

func (s *site) restartDated() {
	s.cfg.Identity.Founded = 1.8e9
	s.restart()
}

func (s *site) expectLast(body string) {
	s.t.Helper()
	if history := s.history(); !strings.HasSuffix(history[len(history)-1], body) {
		s.t.Fatalf("the last entry is not %s: %q", body, history)
	}
}

func TestAServerThatKnowsOnlyOldTermsStampsAfterTheNewOnes(t *testing.T) {
	for _, disk := range []string{"blank", "backup"} {
		t.Run(disk, func(t *testing.T) {
			s := datedSite(t)
			backup, awake, slept := s.store.Clone(), s.phones[:3], s.phones[3]
			for range 2 {
				s.restartDated()
				s.connect(awake...)
				s.run(2 * time.Second)
			}
			must(awake[0].Write(s.now, pressure(125)))
			s.run(time.Second)
			s.expectAllSafe()

			if disk == "blank" {
				s.replace()
			} else {
				s.store = backup
			}
			s.restartDated()
			must(slept.Write(s.now, pressure(70)))
			s.connect(slept)
			s.run(10 * time.Second) // the others have stopped waiting for their own server
			s.connect(awake...)
			s.run(5 * time.Second)
			s.expect(server.Whole, 2)
			s.expectLast(`{"systolic":70}`)
		})
	}
}

func TestAServerThatWasFrozenStampsNoMoreInItsTerm(t *testing.T) {
	s := datedSite(t)
	before := s.server.Term()
	s.server.Interrupted(s.serverNow(), time.Second)
	if _, err := s.server.Submit("k", pressure(70)); !errors.Is(err, server.ErrNotStamping) {
		t.Fatalf("a write just after the freeze: %v", err)
	}
	s.run(1100 * time.Millisecond)
	if s.server.Term() <= before {
		t.Fatalf("term %s after %s", s.server.Term(), before)
	}
	s.expect(server.Whole, 0)
}

func TestACallerIsStampedAfterThePositionThatItNames(t *testing.T) {
	s := datedSite(t)
	const halfAMinute = 120 // in terms' numbers
	elsewhere := event.Position{Term: event.NewTerm(s.server.Term().Number()+halfAMinute, 7), Seq: 3}
	if err := s.server.StampAfter(elsewhere); !errors.Is(err, terms.ErrPositionAhead) {
		t.Fatalf("a position half a minute ahead of the clock: %v", err)
	}
	s.run(30 * time.Second)
	check(t, s.server.StampAfter(elsewhere))
	if _, at, _ := s.server.WriteState(must(s.server.Submit("k", pressure(70)))); !elsewhere.Before(at) {
		t.Fatalf("stamped at %s, before %s", at, elsewhere)
	}
}

func TestAnotherSitesPositionMovesNoTerm(t *testing.T) {
	s := datedSite(t)
	before := s.server.Term()
	const minutes = 240 // in terms' numbers
	for _, number := range []uint32{before.Number() + 20*minutes, before.Number() + 28*24*60*minutes, 1<<32 - 1} {
		if err := s.server.StampAfter(event.Position{Term: event.NewTerm(number, 7), Seq: 1}); !errors.Is(err, terms.ErrForeignPosition) {
			t.Errorf("a position in term %d, at a site in term %s: %v", number, before, err)
		}
	}
	if s.server.Term() != before {
		t.Errorf("the term has moved from %s to %s", before, s.server.Term())
	}
}

func TestTwoEventsUnderOneKeyAreShown(t *testing.T) {
	s := datedSite(t)
	holders, other := s.phones[:3], s.phones[3]
	s.restartDated()
	s.connect(holders...)
	s.run(2 * time.Second)
	first := must(s.server.Submit("K", pressure(125)))
	s.run(time.Second)
	s.replace()
	s.restartDated()
	s.connect(other)
	s.run(2 * time.Second)
	second := must(s.server.Submit("K", pressure(70)))
	s.connect(holders...)
	s.run(5 * time.Second)

	if clashes := s.expect(server.Whole, 2).KeyClashes; len(clashes) != 1 || len(clashes[0].Events) != 2 {
		t.Fatalf("the status shows %v", clashes)
	}
	for _, systolic := range []int{125, 70} {
		_, err := s.server.Submit("K", pressure(systolic))
		if !errors.Is(err, server.ErrKeyReused) || !strings.Contains(err.Error(), first.String()) || !strings.Contains(err.Error(), second.String()) {
			t.Errorf("sending %d again: %v", systolic, err)
		}
	}
}

func TestEqualWritesUnderTwoKeysThatCollideAreNotOneEvent(t *testing.T) {
	s := datedSite(t)
	first := must(s.server.Submit("key-28143352", pressure(125)))
	s.run(time.Second)
	for _, next := range []func(){s.restartDated, s.replace, func() {}} {
		// The first 48 bits of their hashes are the same.
		if second, err := s.server.Submit("key-33387200", pressure(125)); !errors.Is(err, server.ErrKeyReused) {
			t.Fatalf("it was answered as %s, and the first as %s: %v", second, first, err)
		}
		if again := must(s.server.Submit("key-28143352", pressure(125))); again != first {
			t.Fatalf("the first has become %s", again)
		}
		next()
		s.connect(s.phones...)
		s.run(3 * time.Second)
	}
}

func TestACutOffServerStampsAboveAFarSpareThatWasSlowToTakeOver(t *testing.T) {
	s := datedSite(t)
	spare := must(phone.OpenMirror(memstore.New(), must(trust.NewServer(s.root, "test", 0, s.random)), s.random))
	s.phones = append(s.phones, spare)
	s.connect(spare)
	s.run(2 * time.Second)
	for _, p := range s.phones {
		p.Disconnected(s.now)
	}
	clear(s.conns)
	s.run(13 * time.Second)
	must(s.server.Submit("before the takeover", pressure(125)))
	before := s.server.Term()
	s.run(10 * time.Second) // as long as a spare waits whose round trips take five seconds
	must(s.server.Submit("after it", pressure(70)))
	if s.server.Term() == before {
		t.Error("a write was stamped in a term that is older than the spare's may be")
	}
}
