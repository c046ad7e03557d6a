package rollcall

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

// When a message arrives says nothing of when it left, since its path may have become slow. But a phone that has had
// a message of the server's for some time is speaking at least that long after the message was sent.

const (
	// A fresh echo joins other messages once the last is so old, and takes a turn of its own on the air once it is so old.
	echoJoinsAfter, echoDueAfter = 4 * time.Second, 7 * time.Second
	// A phone's clock is taken to run fast by at most one part in so many.
	mostDrift = 1000
)

// echoes is one session's, by the monotonic clock.
type echoes struct {
	welcomed time.Duration // when it was welcomed to the term
	sent     time.Duration // when it was last sent one
	returned bool          // it has sent one back since then
	emptyAt  time.Duration // it has sent every write that it made before then
}

// Echoed takes an echo from a phone that has reported in the open term. It returns a fresh one, if that is due.
func (r *RollCall) Echoed(c *clients.Session, m *wire.Echo) *wire.Echo {
	now := r.clock.Now.Mono
	e := &r.sessions.Of(c).echoes
	since := (now - e.welcomed).Milliseconds()
	held := max(min(m.Held, since), 0)
	at := min(max(min(m.Sent, since), 0)+held-held/mostDrift, since)
	e.emptyAt = max(e.emptyAt, e.welcomed+time.Duration(at)*time.Millisecond)
	e.returned = true
	return r.echoAfter(c, echoDueAfter)
}

// EchoToJoin gives a fresh echo for a session that is being sent something else, if one will soon be due.
func (r *RollCall) EchoToJoin(c *clients.Session) *wire.Echo { return r.echoAfter(c, echoJoinsAfter) }

func (r *RollCall) echoAfter(c *clients.Session, age time.Duration) *wire.Echo {
	if e := &r.sessions.Of(c).echoes; !e.returned || r.clock.Now.Mono-e.sent < age {
		return nil
	}
	return r.FreshEcho(c)
}

// FreshEcho gives an echo of the present moment, for a session that has reported in the open term.
func (r *RollCall) FreshEcho(c *clients.Session) *wire.Echo {
	now, e := r.clock.Now.Mono, &r.sessions.Of(c).echoes
	e.sent, e.returned = now, false
	return &wire.Echo{Sent: (now - e.welcomed).Milliseconds()}
}

// Vouched is the time, by the monotonic clock, before which all that a device wrote has been stamped.
func (r *RollCall) Vouched(h *clients.Client) time.Duration { return *r.vouched.Of(h) }

// vouch notes that every write which a phone made before some time has been stamped.
func (r *RollCall) vouch(h *clients.Client, at time.Duration) {
	vouched := r.vouched.Of(h)
	*vouched = max(*vouched, at)
}

// EmptyAt is when a phone last had no write to hand over, in Unix milliseconds, or zero. No delay makes it late.
func (r *RollCall) EmptyAt(h *clients.Client) int64 {
	if h.Current.Wall == 0 {
		return 0
	}
	return r.vouchedAt(h)
}

// vouchedAt is currentAt, less the time that the phone's word may have spent on its path. That is no silence.
func (r *RollCall) vouchedAt(h *clients.Client) int64 {
	return r.currentAt(h) - max(h.Current.Mono-*r.vouched.Of(h), 0).Milliseconds()
}
