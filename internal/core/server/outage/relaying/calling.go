package relaying

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
)

// Each dose has every phone of its ward asked, and on a busy site a call and an answer for each would take more turns on
// the air than the writes do. But a phone in use often speaks anyway, and its echo then shows that the server has all that
// it wrote until a moment ago. That answers every form that asked before that moment. So a phone that is asked often is
// given a little while to speak by itself, and is then asked only for an echo. It is sent the calls themselves if it has
// writes that are waiting. See journal/sharing-turns.md.

const (
	// A call waits this long for each phone that is connected, up to live.LongestTurn.
	patiencePerPhone = 7 * time.Millisecond
	// On a site where that would be less than this, turns are not worth saving.
	leastPatience = 150 * time.Millisecond
	// A phone is called at once while it is asked no more than once in so long, beyond a few times in a row.
	seldom      = 3 * time.Second
	timesInARow = 3
	// A form waits this long for its answers.
	formWaits = 3 * time.Second
)

// mostWaitingCalls leaves room for a whole message of calls behind one that is on its way.
const mostWaitingCalls = 2 * wire.MaxCalls

// waitingCalls is the forms that are waiting for one session's word.
type waitingCalls struct {
	calls []waitingCall // the oldest first
	// busyUntil is when the last form would have asked, had they all been seldom apart.
	busyUntil time.Duration
	uploading bool // the phone has writes that have yet to be stamped, so its echo answers nothing
}

type waitingCall struct {
	wire.Call
	since, due time.Duration
	stage      stage
}

// A stage is how far a call has got.
type stage int

const (
	unsent   stage = iota
	prompted       // the phone has been asked only for an echo
	sent
)

func isUnsent(call waitingCall) bool { return call.stage == unsent }

// callPatience is the longest that a call waits to be sent.
func (r *Relay) callPatience() time.Duration {
	if patience := time.Duration(len(r.posts.sessions)) * patiencePerPhone; patience >= leastPatience {
		return min(patience, live.LongestTurn)
	}
	return 0
}

// call has a form wait for a session's word. The oldest call makes room, and its form will say that the phone has not answered.
func (r *Relay) call(c *clients.Session, call wire.Call) {
	now, w := r.Clock.Now.Mono, &r.sessions.Of(c).calls
	due := now
	if w.busyUntil-now > (timesInARow-1)*seldom {
		due += r.callPatience()
	}
	w.calls = append(w.calls[max(len(w.calls)+1-mostWaitingCalls, 0):], waitingCall{Call: call, since: now, due: due})
	w.busyUntil = min(max(w.busyUntil, now)+seldom, now+(timesInARow+1)*seldom)
	r.uncalled.Add(c)
}

// Vouched follows each message of a session's. It takes the time before which all that the phone wrote has been stamped,
// so that it has nothing to list for the forms that asked before then. One that is uploading must answer the rest in full.
func (r *Relay) Vouched(c *clients.Session, at time.Duration, uploading bool) {
	w := &r.sessions.Of(c).calls
	for ; len(w.calls) > 0 && w.calls[0].since < at; w.calls = w.calls[1:] {
		r.calls.Take(c.Client.Member.Line, w.calls[0].Nonce, post.Answer{})
	}
	w.uploading = uploading
	for i := range w.calls {
		if call := &w.calls[i]; uploading && call.stage == prompted {
			call.stage, call.due = unsent, call.since
			r.uncalled.Add(c)
		}
	}
}

func (r *Relay) sendDueCalls() {
	r.uncalled.Serve(func(c *clients.Session) bool {
		r.sendCalls(c, 0)
		return !slices.ContainsFunc(r.sessions.Of(c).calls.calls, isUnsent)
	})
}

// joinCalls sends calls that have had most of their wait, since the phone is being sent something anyway.
func (r *Relay) joinCalls(c *clients.Session) { r.sendCalls(c, r.callPatience()*2/5) }

// sendCalls sends a session its calls, if any is due within some time.
func (r *Relay) sendCalls(c *clients.Session, within time.Duration) {
	now, w := r.Clock.Now.Mono, &r.sessions.Of(c).calls
	w.calls = slices.DeleteFunc(w.calls, func(call waitingCall) bool { return now-call.since >= formWaits })
	i := slices.IndexFunc(w.calls, func(call waitingCall) bool { return isUnsent(call) && call.due <= now+within })
	switch {
	case i < 0:
	case w.uploading || !w.calls[i].endsWithEcho(now):
		r.SendNow(c, w.takeUnsent())
	default:
		w.notePrompted(now)
		r.SendNow(c, r.FreshEcho(c))
		r.SendNow(c, &wire.Calls{})
	}
}

// endsWithEcho reports whether an echo that is sent now will show a later time than the call's. It has only milliseconds.
func (call waitingCall) endsWithEcho(now time.Duration) bool {
	return now-call.since > time.Millisecond
}

func (w *waitingCalls) notePrompted(now time.Duration) {
	for i := range w.calls {
		if call := &w.calls[i]; isUnsent(*call) && call.endsWithEcho(now) {
			call.stage = prompted
		}
	}
}

func (w *waitingCalls) takeUnsent() *wire.Calls {
	m := &wire.Calls{}
	for i := range w.calls {
		if call := &w.calls[i]; isUnsent(*call) && len(m.Calls) < wire.MaxCalls {
			call.stage = sent
			m.Calls = append(m.Calls, call.Call)
		}
	}
	return m
}
