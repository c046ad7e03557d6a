package phonehost

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// After an outage every phone finds the new server at once. If all began their handshakes then, those would share the
// channel and all end together, seconds later. So idle phones start theirs at random moments, and a phone that staff
// write on starts at once.

const (
	// A server takes about this much airtime to get one waiting write, and to have it named.
	airtimePerWrite = 20 * time.Microsecond
	// A write that was made this long ago may be newer than the server, which a phone looks for about this often.
	freshWrite = 450 * time.Millisecond
)

// writeNews tells a waiting handshake when staff write on the phone. The host's lock guards it.
type writeNews struct {
	last time.Time
	next chan struct{} // closed at the next write; nil while nothing is waiting for one
}

// noteWrites looks for new writes among some notices.
func (w *writeNews) noteWrites(notices []phone.Notice) {
	if !slices.ContainsFunc(notices, func(n phone.Notice) bool { return n.State == event.Local }) {
		return
	}
	if w.next != nil {
		close(w.next)
	}
	*w = writeNews{last: time.Now()}
}

// awaitTurn is called when something answers at a server's address, and returns when the handshake should begin.
// Early in a search the server has probably been there all along, so there is no crowd to wait for. Nor does a phone
// wait that carries others' writes, or keeps the last server's newest, since a new server needs those first.
func (h *Host) awaitTurn(ctx context.Context, searched time.Duration) {
	var stagger time.Duration
	var written <-chan struct{}
	h.Do(func(p *phone.Phone, now clock.Now) {
		p.ServerAnswers(now)
		status := p.Status()
		needed := status.Carried > status.Local || p.WasKeeper()
		if searched > earlySearch && !needed && time.Since(h.writes.last) > freshWrite {
			stagger = drawStagger(status)
		}
		if h.writes.next == nil {
			h.writes.next = make(chan struct{})
		}
		written = h.writes.next
	})
	if stagger <= 0 {
		return
	}
	select {
	case <-time.After(stagger):
	case <-written:
	case <-ctx.Done():
	}
}

// drawStagger picks how long an idle phone waits. If every phone has a backlog like this one's, the server has seconds of
// work ahead, and it needs the air first for the backlogs that staff are waiting behind. Idle phones then tend to come late.
func drawStagger(status phone.Status) time.Duration {
	longest := wire.LongestStagger(status.Phones)
	backlogs := min(time.Duration(status.Phones)*time.Duration(status.Local)*airtimePerWrite, longest/2)
	return max(rand.N(longest/2+backlogs+1), rand.N(2*backlogs+1))
}
