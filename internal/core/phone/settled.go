package phone

import (
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// settled follows how far the server's history had got a little while ago. With no server, that shows an app that it has
// missed records whose authors cannot say so: the API, and phones that have been switched off.
type settled struct {
	position, next event.Position
	nextAt         time.Duration // when the phone held next
}

// noteSettled is called while the phone has a server.
func (p *Phone) noteSettled(now clock.Now) {
	s := &p.settled
	if now.Mono-s.nextAt <= savedNewsFor {
		return
	}
	*s = settled{position: s.next, nextAt: now.Mono}
	if held := p.runStore.Holdings().Index; len(held) > 0 && held[len(held)-1].Term == p.roster.Highest() {
		s.next = held[len(held)-1].Last()
	}
}

// Settled is zero once a later server has come, which may have lost the position.
func (m meshed) Settled() event.Position {
	if at := m.p.settled.position; at.Term == m.p.roster.Highest() {
		return at
	}
	return event.Position{}
}
