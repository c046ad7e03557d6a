package phonehost

import (
	"fmt"
	"math/rand/v2"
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
		if dials := f.count("home"); dials < 30 || dials > 51 { // a quarter of what a small site's phone makes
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

func TestAWriteEndsALullAndManyWritesDoNotFloodTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startAmong(t, 180)
		time.Sleep(2 * earlySearch)
		for range 10 {
			time.Sleep(longestLull * 3 / 2)
			before := f.count("home")
			f.write(t)
			time.Sleep(time.Millisecond)
			if f.count("home") == before {
				t.Fatal("a write brought no dial")
			}
		}
		before := f.count("home")
		for range 1000 {
			f.write(t)
			time.Sleep(3 * time.Millisecond)
		}
		if dials := f.count("home") - before; dials > 25 {
			t.Errorf("%d dials in 3 s", dials)
		}
	})
}
