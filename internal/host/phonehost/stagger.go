package phonehost

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// After an outage every phone finds the new server at once. If all began their handshakes then, those would share the
// channel and all end together, seconds later. So idle phones start theirs at random moments, and a phone that staff
// write on starts at once.

const (
	// The handshakes of so many phones are soon over, even if they all come together.
	smallCrowd = 64
	// Handshakes are spread over this long for each further phone.
	staggerPerPhone = 12 * time.Millisecond
	// longestStagger is shorter than the time for which a new server listens for phones.
	longestStagger = 1400 * time.Millisecond
	// Staff may still be watching a write that was made this long ago.
	freshWrite = 600 * time.Millisecond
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
// wait that carries others' writes, since a new server needs those first.
func (h *Host) awaitTurn(ctx context.Context, searched time.Duration) {
	var stagger time.Duration
	var written <-chan struct{}
	h.Do(func(p *phone.Phone, now clock.Now) {
		p.ServerAnswers(now)
		if status := p.Status(); searched > earlySearch && status.Carried <= status.Local && time.Since(h.writes.last) > freshWrite {
			stagger = min(time.Duration(status.Phones-smallCrowd)*staggerPerPhone, longestStagger)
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
	case <-time.After(rand.N(stagger)):
	case <-written:
	case <-ctx.Done():
	}
}
