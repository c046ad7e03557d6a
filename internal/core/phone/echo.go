package phone

import (
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// Unless the server waits for it, an echo only joins other messages, and no more often than this.
const echoEvery = 200 * time.Millisecond

// An echo is the server's last word on its own clock.
type echo struct {
	sent     int64
	got      time.Duration
	returned time.Duration // when it last went back
	wanted   bool          // the server waits for it
}

// returnEcho must follow all that the phone has to send, since it says that no write is left.
func (p *Phone) returnEcho(now clock.Now) {
	e := &p.link.echo
	if p.link.term == 0 || p.mirror != nil || len(p.outbox.queue) > 0 || !e.wanted && now.Mono-e.returned < echoEvery {
		return
	}
	e.returned, e.wanted = now.Mono, false
	p.send(&wire.Echo{Sent: e.sent, Held: (now.Mono - e.got).Milliseconds()})
}

// onEcho reports whether a message was one. It answers nothing, so it must not put off a ping for a late receipt.
func (l *link) onEcho(now clock.Now, m wire.Message) bool {
	if !l.welcomed {
		return false
	}
	switch m := m.(type) {
	case *wire.Echo:
		l.echo.sent = m.Sent
	case *wire.AskEcho:
		l.echo.sent, l.echo.wanted = m.Sent, true
	default:
		return false
	}
	l.echo.got = now.Mono
	return true
}
