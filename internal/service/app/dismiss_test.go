package app

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestADismissedWriteDoesNotKeepAPhoneFromRetiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("amal", "A")
		others := []offline{s.enrol("bea", "A"), s.enrol("chen", "A"), s.enrol("dara", "A")}
		s.mu.Lock()
		s.server = nil // its links stay open, so the write is sent and never arrives
		s.mu.Unlock()
		id := ask[event.ID](a, "write", `{"type":"patient","key":"P-1","kind":"note","body":{"text":"refused"}}`)
		refusal := &wire.SetAside{Boot: id.Boot, Counter: id.Counter, Reason: "it is a test"}
		a.host.Do(func(p *phone.Phone, now clock.Now) { p.Receive(now, wire.Encode(refusal)) })
		if err := a.host.Flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		s.stop()
		s.start()
		retires := func() bool {
			for range 20 {
				for _, each := range append(others, a) {
					each.use(2*time.Second, onScreen)
				}
			}
			return ask[Status](a, "status", "null").Retired
		}
		a.use(10*time.Second, onScreen)
		s.do(func(srv *server.Server) {
			if err := srv.Retire("amal"); err != nil {
				t.Error(err)
			}
		})
		if retires() || len(a.outbox()) != 1 || a.outbox()[0].State != event.Refused {
			t.Fatalf("it did not wait with its refused write: %v", a.outbox())
		}

		s.stop()
		ask[any](a, "dismiss", fmt.Sprintf("%q", id))
		a.use(time.Second, onScreen)
		a.Close()
		a = s.open(a.cfg)
		if notices := ask[[]Notice](a, "inbox", "null"); len(notices) > 0 {
			t.Errorf("after a restart the inbox has %v", notices)
		}
		s.start()
		if !retires() || len(a.outbox()) > 0 {
			t.Fatalf("it has not retired, or still has %v", a.outbox())
		}
	})
}

func TestAPhoneOfOneSiteHasNotJoinedAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestSite(t, 64).enrol("amal", "A")
		var slip wire.Invitation
		newTestSite(t, 64).do(func(srv *server.Server) { slip = must(srv.Invite("amal", "A", true)) })
		if err := a.Join(slip.Link()); err == nil || !strings.Contains(english.Error(err).Error(), "another site") {
			t.Fatalf("joining gave %v", err)
		}
	})
}
