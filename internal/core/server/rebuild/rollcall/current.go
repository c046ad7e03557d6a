package rollcall

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/clock"
)

// burst is how long after a silence the messages that arrive may still be ones that were held up by it.
const burst = time.Second

// A lull is the longest recent silence on a connection. A message does not say when it was sent, and one that ends
// a silence may have waited out all of it: in a frozen server's socket, or behind a broken network.
type lull struct{ length, ended time.Duration }

// note takes the silence before a message that has just arrived.
func (l *lull) note(now, silence time.Duration) {
	if silence >= l.age(now) {
		*l = lull{silence, now}
	}
}

// age is how old a message that arrives now may be.
func (l *lull) age(now time.Duration) time.Duration {
	if now-l.ended > burst {
		return 0
	}
	return l.length + now - l.ended
}

// messages is what the timing of one session's messages shows.
type messages struct {
	lull        lull
	echoes      echoes
	handingOver time.Duration // when its writes or their receipts were last seen to be on their way
}

// NoteSilence is called as each message arrives, with how long its connection had been silent.
func (r *RollCall) NoteSilence(c *clients.Session, silence time.Duration) {
	r.sessions.Of(c).lull.note(r.clock.Now.Mono, silence)
}

// Reset forgets a session's writes, at the end of the term and just before each welcome.
func (r *RollCall) Reset(c *clients.Session) {
	now := r.clock.Now.Mono
	timing := r.sessions.Of(c)
	timing.handingOver = 0
	timing.echoes = echoes{welcomed: now, sent: now}
}

// A Message is what is known of one from a phone that has reported in the open term, once it has been acted on.
type Message struct {
	Uploading       bool // the phone has writes that have yet to be stamped
	ReceiptsComing  bool // it has yet to be sent all of its receipts
	IsUnaskedWrites bool // the message was writes that it sent unasked
}

// Weigh decides whether a message shows that its phone has nothing left to hand over. A phone holds new writes
// back during an upload, and while it awaits many receipts, and says so only just after. Until then, only writes that
// it sends unasked show it, since those empty its queue.
func (r *RollCall) Weigh(c *clients.Session, m Message) {
	now := r.clock.Now.Mono
	timing := r.sessions.Of(c)
	if m.Uploading || m.ReceiptsComing {
		timing.handingOver = now
	}
	if emptyAt := timing.echoes.emptyAt; !m.Uploading && emptyAt != 0 { // an echo needs no allowance for a silence
		r.vouch(c.Client, emptyAt)
		r.NoteCurrent(c, now-emptyAt)
	}
	if !m.Uploading && (m.IsUnaskedWrites || now-timing.handingOver > burst) {
		r.NoteEmpty(c)
	}
}

// NoteEmpty notes that a phone had no writes left to hand over when it sent the message that has just arrived.
func (r *RollCall) NoteEmpty(c *clients.Session) {
	r.NoteCurrent(c, r.sessions.Of(c).lull.age(r.clock.Now.Mono))
}

// NoteCurrent notes that a phone had no writes left to hand over so long ago, by its word since it was welcomed.
func (r *RollCall) NoteCurrent(c *clients.Session, ago time.Duration) {
	h := c.Client
	r.vouch(h, r.sessions.Of(c).echoes.welcomed)
	if r.clock.Now.Mono-ago >= h.Current.Mono {
		h.Current = clock.Now{Wall: r.clock.Present() - ago.Milliseconds(), Mono: r.clock.Now.Mono - ago}
	}
}

// currentAt is when a phone last had none, by whichever clock puts it earlier. The wall clock may have been set back since,
// and the monotonic one stands still while a machine sleeps. A millisecond between them is only rounding, and must not
// have one moment stated in two ways.
func (r *RollCall) currentAt(h *clients.Client) int64 {
	if counted := r.clock.Present() - (r.clock.Now.Mono - h.Current.Mono).Milliseconds(); counted < h.Current.Wall-1 {
		return counted
	}
	return h.Current.Wall
}
