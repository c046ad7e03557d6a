package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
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
		for _, send := range append(out.Urgent, out.Durable...) {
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

// After one slow moment at a large site, hundreds of receipts were each sent a long index. The keepers' own
// index waited behind them, so the next receipts needed one too.
func TestLongReceiptsDoNotPileUpOnAFullChannel(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 100)...)
	for i := range 1500 {
		must(s.server.Submit(fmt.Sprint(i), event.Write{Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint(s.random.Uint64())}}, Kind: "note", Body: []byte("{}")}))
	}
	s.write(len(s.phones))
	for conn, p := range s.conns {
		for _, data := range p.Drain(s.now).Send {
			s.server.Receive(s.now, conn, data)
		}
	}
	made := 0
	for range 200 {
		s.now.Mono += 10 * time.Millisecond
		for _, job := range s.server.Drain(s.now).Jobs {
			job()()
			made++
		}
	}
	if made == 0 || made > 40 {
		t.Errorf("%d long messages were made before any phone had answered", made)
	}
}
