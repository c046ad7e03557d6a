package phone

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

func TestAHushedPhonePingsLaterUnlessAReceiptIsOverdue(t *testing.T) {
	for name, c := range map[string]struct {
		link link
		want time.Duration
	}{
		"idle":                 {link{}, pingAfter},
		"idle and hushed":      {link{hushed: true}, hushedPingAfter},
		"hushed, writing":      {link{hushed: true, unanswered: 1, spoke: 1}, overdueAfter},
		"writing in a rebuild": {link{news: wire.Ping{Rebuilding: true}, unanswered: 1, spoke: 1}, receiptHeldFor + overdueAfter},
	} {
		c.link.welcomed = true
		p, now := &Phone{link: &c.link}, clock.Now{}
		for ; len(p.out.Send) == 0; p.Tick(now) {
			now.Mono += 50 * time.Millisecond
		}
		if now.Mono < c.want || now.Mono > c.want+50*time.Millisecond {
			t.Errorf("%s: it pings after %v", name, now.Mono)
		}
	}
}

func TestALockedServerAtASilentLinksAddressHasRestarted(t *testing.T) {
	p := &Phone{link: &link{pinged: 1}}
	if p.Enquired(clock.Now{}, wire.Encode(&wire.AskKey{})); !errors.Is(p.out.Hangup, ErrRestarted) {
		t.Errorf("the phone kept its dead link: %v", p.out.Hangup)
	}
}
