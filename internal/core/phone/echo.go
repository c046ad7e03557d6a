package phone

import (
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// Unless it is asked for, an echo only joins other messages, and no more often than this.
const echoEvery = 200 * time.Millisecond

// An echo is the server's last word on its own clock.
type echo struct {
	sent     int64
	got      time.Duration
	returned time.Duration // when it last went back
	asked    bool          // a form is waiting for it
	// The two clocks' difference is least when an echo meets no queue. So the rest of it is how long the last one waited.
	leastApart, queued time.Duration
}

// returnEcho must follow all that the phone has to send, since it says that no write is left.
func (p *Phone) returnEcho(now clock.Now) {
	e := &p.link.echo
	if p.link.term == 0 || p.mirror != nil || len(p.outbox.queue) > 0 || !e.asked && now.Mono-e.returned < echoEvery {
		return
	}
	e.returned, e.asked = now.Mono, false
	p.send(&wire.Echo{Sent: e.sent, Held: (now.Mono - e.got).Milliseconds()})
}

// onEcho reports whether a message was one. It answers nothing, so it must not put off a ping for a late receipt.
func (l *link) onEcho(now clock.Now, m wire.Message) bool {
	echo, isEcho := m.(*wire.Echo)
	if !isEcho || !l.welcomed {
		return false
	}
	e, apart := &l.echo, now.Mono-time.Duration(echo.Sent)*time.Millisecond
	e.sent, e.got = echo.Sent, now.Mono
	e.leastApart = min(e.leastApart, apart)
	e.queued = apart - e.leastApart
	return true
}
