package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestAMessageThatWaitedDoesNotVouchForLaterWrites(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{})
	p := s.phones[0]

	// The server freezes. The phone's pings wait in the socket, and it gives up and writes offline.
	var waiting [][]byte
	for range 40 {
		s.now.Mono, s.now.Wall = s.now.Mono+250*time.Millisecond, s.now.Wall+250
		p.Tick(s.now)
		out := p.Drain(s.now)
		if waiting = append(waiting, out.Send...); out.Hangup != nil {
			p.Disconnected(s.now)
		}
	}
	s.write(1)
	written := s.now.Wall
	if len(waiting) == 0 || p.Status().Online {
		t.Fatalf("the phone should have pinged and left, but sent %d messages and is %+v", len(waiting), p.Status())
	}

	s.now.Mono, s.now.Wall = s.now.Mono+time.Second, s.now.Wall+1000
	for _, data := range append(waiting, waiting...) {
		s.server.Receive(s.now, s.last, data)
	}
	if asOf := s.expect(server.Whole, 0).AsOf.UnixMilli(); asOf >= written {
		t.Fatalf("whole as of %d, without a write made at %d", asOf, written)
	}
}
