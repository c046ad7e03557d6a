package phone

import (
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

const settledKey = "psettled"

// settled follows how far the history had got a little while ago, in whatever term. With no server, that shows an app that
// it has missed records whose authors cannot say so: the API, and phones that have been switched off.
type settled struct {
	position, next event.Position // the first is stored
	nextAt         time.Duration  // when the phone held next
}

func (p *Phone) loadSettled() {
	_ = pack.Load(p.store, settledKey, &p.settled.position) // without it, other phones speak for the history
	p.settled.next = p.settled.position
}

// noteSettled is called while the phone has a server.
func (p *Phone) noteSettled(now clock.Now) {
	s := &p.settled
	if now.Mono-s.nextAt <= savedNewsFor || p.mirror != nil {
		return
	}
	if s.next != s.position {
		p.store.Put(settledKey, pack.Record(s.next))
	}
	*s = settled{position: s.next, nextAt: now.Mono}
	held := p.runStore.Holdings().Index
	if s.position.Seq != 0 { // the phone may have forgotten its page since
		held = held.Union(event.Spans{s.position.Span()})
	}
	// No app will ever reach a position that is void or written off.
	if held = held.Minus(p.roster.Void()).Minus(p.roster.WrittenOff()); len(held) > 0 {
		s.next = held[len(held)-1].Last()
	}
}

func (m meshed) Settled() event.Position { return m.p.settled.position }
