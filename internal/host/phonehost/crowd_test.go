package phonehost

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/storetest"
)

// At a small site's pace, thousands of phones would redial so often that the server could answer few of them.
func TestAPhoneOfALargeSiteRedialsLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startAmong(t, 2*transport.Crowd)
		time.Sleep(time.Minute)
		if dials := f.count("home"); dials < 60 || dials > 101 { // half of what a small site's phone makes
			t.Errorf("%d dials in a minute", dials)
		}
	})
}

// startAmong starts a phone of a site of some size, whose server refuses every dial.
func startAmong(t *testing.T, phones int) *fixture {
	t.Helper()
	f, _ := newFixture(t)
	random := rand.NewChaCha8([32]byte{1})
	server := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
	storetest.Must(t, phone.Create(f.disk, wire.Invitation{URL: "home", Site: server.Site}, random))
	members, term := roster.Load(f.disk, server.Site), event.NewTerm(1, 0)
	storetest.Must(t, members.Append(term, server.Secret, roster.Change{Open: &roster.Opening{Cert: server.Cert}}))
	for n := range phones {
		enrolment := &roster.Enrolment{Name: fmt.Sprint(n)}
		must(random.Read(enrolment.Key[:]))
		storetest.Must(t, members.Append(term, server.Secret, roster.Change{Enrol: enrolment}))
	}
	f.start(t, must(phone.Open(f.disk, phone.Config{})), Config{})
	return f
}

func TestIdlePhonesSpreadTheirHandshakesAndAWriteStartsOneAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startAmong(t, 180)
		longestWait := func(searched time.Duration) time.Duration {
			began := time.Now()
			var dials sync.WaitGroup
			for range 100 {
				dials.Go(func() { f.awaitTurn(t.Context(), searched) })
			}
			dials.Wait()
			return time.Since(began)
		}
		if wait := longestWait(time.Second); wait != 0 {
			t.Errorf("a phone that has only just lost its server waits %s", wait)
		}
		if wait := longestWait(time.Minute); wait < wire.LongestStagger(180)/4 || wait > wire.LongestStagger(180)/2 {
			t.Errorf("after an outage, handshakes are spread over %s", wait)
		}
		time.AfterFunc(100*time.Millisecond, func() { f.write(t) })
		if wait := longestWait(time.Minute); wait != 100*time.Millisecond {
			t.Errorf("a write after 100 ms ended the wait after %s", wait)
		}
		if wait := longestWait(time.Minute); wait != 0 {
			t.Errorf("a phone with a fresh write waits %s", wait)
		}
	})
}

func TestAfterALongOutageFewIdlePhonesStartInTheFirstSecond(t *testing.T) {
	const draws = 10_000
	early := 0
	for range draws {
		wait := drawStagger(phone.Status{Phones: 180, Local: 400})
		if wait > wire.LongestStagger(180) {
			t.Fatalf("a phone waits %s, which is longer than a server allows for", wait)
		}
		if wait < time.Second {
			early++
		}
	}
	if early < draws/10 || early > draws/4 { // a term opens on a tenth of them
		t.Errorf("%d of %d start within a second", early, draws)
	}
}
