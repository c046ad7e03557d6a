package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/phone"
	"lifeboat/internal/server"
)

// Fifty phones on a slow channel were once each sent all their small pages at once, and writes waited behind them.
func TestSmallPagesArePacedLikeLargeOnes(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 64}, make([]phone.Config, 30)...)
	s.write(3000)
	s.run(5 * time.Second)
	for conn, p := range s.conns {
		p.Sync(s.now)
		for _, data := range p.Drain(s.now).Send {
			s.server.Receive(s.now, conn, data)
		}
	}
	unanswered := 0
	for range 200 {
		out := s.server.Drain(s.now)
		for _, send := range out.Durable {
			unanswered += len(send.Data)
		}
		for _, job := range out.Jobs {
			job()()
		}
	}
	if unanswered == 0 || unanswered > 128<<10 {
		t.Errorf("%d bytes were sent before any phone had answered", unanswered)
	}
}
