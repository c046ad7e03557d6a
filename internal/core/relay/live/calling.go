package live

import (
	"time"

	"lifeboat/internal/format/wire"
)

// Each dose has every phone of its ward called, and on a busy site that would take more turns on the air than all else.
// So a relay calls a phone at once only if it is quiet, and has not just done so. Otherwise the calls wait, and go in one turn with each
// other and with the phone's posts. Their answers come back in one turn too.

const (
	callPeriodPerPeer = 7 * time.Millisecond
	longestCallPeriod = LongestTurn
	// A form waits this long for its answers.
	formWaits = 3 * time.Second
)

// waitingCalls is those that a peer has yet to be sent.
type waitingCalls struct {
	calls  []waitingCall // the oldest first
	sentAt time.Duration
	dueAt  time.Duration // zero while none waits
}

type waitingCall struct {
	wire.Call
	since time.Duration
}

// add makes room by dropping the oldest, whose form will say that the phone has not answered.
func (c *waitingCalls) add(call wire.Call, now time.Duration) {
	c.calls = append(c.calls[max(len(c.calls)+1-wire.MaxCalls, 0):], waitingCall{call, now})
}

func (v *View) callPeriod() time.Duration {
	if period := time.Duration(len(v.peers)) * callPeriodPerPeer; period >= hubPeriod {
		return min(period, longestCallPeriod)
	}
	return 0 // with so few peers, turns are not worth saving
}

// callsDue reports whether a peer's calls have waited for as long as they may.
func (v *View) callsDue(p *peer) bool {
	c := &p.calls
	if len(c.calls) > 0 && c.dueAt == 0 {
		c.dueAt = v.dueAfter(c.sentAt, v.callPeriod())
	}
	return len(c.calls) > 0 && v.time.Now >= c.dueAt && !v.holdsBack(p)
}

// callsMayJoin reports whether a peer's calls should go with a batch. Their answers take a turn of their own.
func (v *View) callsMayJoin(p *peer) bool {
	return len(p.calls.calls) > 0 && v.time.Now-p.calls.sentAt >= v.callPeriod()/2 && !v.holdsBack(p)
}

// sendCalls leaves out those whose forms have stopped waiting, or will have before the answers come.
func (v *View) sendCalls(p *peer) {
	m := &wire.Calls{}
	for _, c := range p.calls.calls {
		if v.time.Now-c.since < formWaits && v.delay < formsFailAfter {
			m.Calls = append(m.Calls, c.Call)
		}
	}
	if len(m.Calls) > 0 {
		v.count(&p.feed, turnBytes+callBytes*len(m.Calls))
		v.cfg.Send(p.Link, m)
	}
	p.calls = waitingCalls{sentAt: v.time.Now}
}
