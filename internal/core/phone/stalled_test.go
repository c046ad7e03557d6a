package phone

import (
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

func TestInARebuildAWriteIsCopiedIfItWaitsAtTheServerAndNotIfItWaitsForTheAir(t *testing.T) {
	p := &Phone{link: &link{welcomed: true, news: wire.Ping{Rebuilding: true}}}
	var now clock.Now
	for _, queued := range []time.Duration{0, 400 * time.Millisecond, 0} {
		now.Mono += 5 * time.Second
		p.link.onEcho(now, &wire.Echo{Sent: (now.Mono - queued).Milliseconds()})
		if copied := p.waitsAtServer(now, &pending{state: event.Local, sent: true}, 1500*time.Millisecond); copied != (queued == 0) {
			t.Errorf("with a queue of %v on the air, it is copied: %v", queued, copied)
		}
	}
}
