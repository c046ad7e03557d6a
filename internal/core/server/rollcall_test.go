package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/store/memstore"
)

func TestAClockThatJumpsDoesNotEndTheRollCall(t *testing.T) {
	for name, boot := range map[string]func(s *site){
		"boots in 1970": func(s *site) { s.now.Wall = 0; s.replace(); s.connect(s.phones[0]); s.run(3 * time.Second) },
		"is set by NTP at 3 s": func(s *site) {
			s.replace()
			s.connect(s.phones[0])
			s.run(3 * time.Second)
			s.now.Wall += time.Hour.Milliseconds()
		},
	} {
		s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 9)...)
		s.now.Wall += 72 * time.Hour.Milliseconds()
		s.write(90)
		s.syncAll()
		boot(s)
		if st := s.server.Status(); st.State != server.Rebuilding {
			t.Errorf("a server that %s is %s after 3 s, with %d of 9 phones unheard", name, st.State, len(st.Unheard))
		}
	}
}

func TestTheRollCallWaitsForMoreThanHalfThePhonesOrASyncPeriod(t *testing.T) {
	const period = 30 * time.Second
	for _, c := range []struct {
		heard, of int
		want      server.State
	}{{2, 4, server.Rebuilding}, {3, 4, server.CaughtUp}, {2, 5, server.Rebuilding}, {3, 5, server.CaughtUp}} {
		s := newSite(t, server.Config{SyncPeriod: period}, make([]phone.Config, c.of)...)
		s.replace()
		s.connect(s.phones[:c.heard]...)
		for _, wait := range []time.Duration{2 * time.Second, period - 2*time.Second} {
			if s.run(wait); s.server.Status().State != c.want {
				t.Errorf("with %d of %d phones heard, the site is %s", c.heard, c.of, s.server.Status().State)
			}
		}
		s.run(2 * time.Second) // the period runs from the term's opening
		s.expect(server.CaughtUp, 0)
	}
}

func TestAStolenPhoneCanBeRevokedAfterItsNameIsReused(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	if err := s.server.WriteOffPhone("phone-0", true); err != nil {
		t.Fatal(err)
	}
	st := memstore.New()
	if err := phone.Create(st, must(s.server.Invite("phone-0", "", false)), s.random); err != nil {
		t.Fatal(err)
	}
	s.connect(must(phone.Open(st, phone.Config{Random: s.random})))
	s.run(time.Second)
	old := s.server.Status().Phones[0].Name // as the console's button on that row sends it
	if err := s.server.Revoke(old); err != nil {
		t.Fatal(err)
	}
	if p := s.server.Status().Phones; !p[0].Revoked || p[4].Revoked {
		t.Errorf("revoked: the lost phone %v, its successor %v", p[0].Revoked, p[4].Revoked)
	}
}

func TestAStoreThatHasLostItsIdentityDoesNotJoinOverItsWrites(t *testing.T) {
	s := newSite(t, server.Config{})
	st, invitation := memstore.New(), must(s.server.Invite("phone", "", false))
	if err := phone.Create(st, invitation, s.random); err != nil {
		t.Fatal(err)
	}
	must(must(phone.Open(st, phone.Config{})).Write(s.now, note("")))
	st.Delete("pi0")
	st.Delete("pi1")
	if phone.Create(st, invitation, s.random) == nil {
		t.Fatal("it was given a new key, under which its write could never be stamped")
	}
}

func TestAsOfStaysWithASilentPhoneWhenTheClockIsPutRight(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.now.Wall += time.Hour.Milliseconds()
	s.run(10 * time.Second)
	delete(s.conns, 1)
	s.now.Wall -= time.Hour.Milliseconds()
	silent := time.UnixMilli(s.now.Wall)
	s.run(20 * time.Second)
	if asOf := s.server.Status().AsOf; asOf.After(silent) {
		t.Fatalf("a phone fell silent at %v, and the site is whole as of %v", silent, asOf)
	}
}
