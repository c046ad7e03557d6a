package phone

import (
	"errors"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

const (
	pingAfter        = 2500 * time.Millisecond
	hushedPingAfter  = 10 * time.Second
	thriftyPingAfter = 25 * time.Second // a server hangs up after 40
	pongWithin       = 2500 * time.Millisecond
	handshakeTimeout = 8 * time.Second
	joinTimeout      = 30 * time.Second // the server waits for other phones to hold an enrolment
	maxSlack         = 8 * time.Second
	// overdueAfter is the least that an answer may take before the phone wonders why.
	overdueAfter = 150 * time.Millisecond
	// In a long rebuild, a receipt waits about this long at most for its write to be safe.
	receiptHeldFor = 450 * time.Millisecond
)

// ErrRestarted ends a link whose server has lost it, as one does that loses power.
var ErrRestarted = errors.New("the server has restarted")

var errSilent = errors.New("the server has gone silent")

// Tick keeps the connection alive, and gives up on a silent one.
func (p *Phone) Tick(now clock.Now) {
	l := p.link
	if l == nil {
		return
	}
	l.forgetAnswers(now)
	if l.welcomed {
		p.begun.expire(now.Mono)
	}
	p.tickRehearsal(now)
	switch silence := now.Mono - l.heard; {
	case !l.welcomed:
		if silence > handshakeTimeout+l.slack() && (p.id.Token == nil || silence > joinTimeout) {
			p.hangUp(errSilent)
		}
	case l.pinged != 0:
		if min(now.Mono-l.pinged, silence-pingAfter) > pongWithin+l.slack() || l.bypassed != 0 && l.overdue(now, l.bypassed) {
			p.hangUp(errSilent)
		}
	case now.Mono-min(l.heard, l.spoke) > p.pingAfter(), p.wantsWordOnRebuild(now),
		l.unanswered > 0 && l.spoke > l.heard && l.overdue(now, l.receiptDue()):
		l.pinged = now.Mono
		p.send(&wire.Ping{})
	}
}

func (p *Phone) pingAfter() time.Duration {
	switch {
	case p.savesData:
		return thriftyPingAfter
	case p.link.hushed:
		return hushedPingAfter
	}
	return pingAfter
}

// receiptDue is when the server could first answer the phone's last writes.
func (l *link) receiptDue() time.Duration {
	if l.news.Rebuilding {
		return l.spoke + receiptHeldFor
	}
	return l.spoke
}

// slack is extra patience, for a link that has been slow.
func (l *link) slack() time.Duration { return min(4*l.lag, maxSlack) }

func (l *link) overdue(now clock.Now, asked time.Duration) bool {
	return now.Mono-asked > overdueAfter+l.slack()/2
}

func (l *link) noteAnswer(now time.Duration) {
	if l.pinged != 0 {
		l.lag = max(now-l.pinged, l.lag*3/4)
	}
	l.heard = now
	l.pinged = 0
	l.bypassed = 0
}

// Doubtful reports whether a ping has gone unanswered for longer than is usual on this link. That is far too soon to
// hang up, but the host may open a second link to the same address, send Enquiry, and give the reply to Enquired.
func (p *Phone) Doubtful(now clock.Now) bool {
	return p.link != nil && p.link.pinged != 0 && p.link.overdue(now, p.link.pinged)
}

// Enquiry is a message that any server answers with its term.
func Enquiry() []byte { return wire.Encode(&wire.Hello{Version: wire.Version}) }

// Enquired gives up on a link that is still silent: at once if its address is now in another term, and otherwise soon,
// since a whole new link has been quicker. The reply need prove nothing, as whoever could forge it could also cut the link.
func (p *Phone) Enquired(now clock.Now, reply []byte) {
	m, _ := wire.Decode(reply)    // nil if it is malformed
	_, locked := m.(*wire.AskKey) // only a server that has just started is
	switch challenge, ok := m.(*wire.Challenge); {
	case !ok && !locked || p.link == nil || p.link.pinged == 0:
	case locked || challenge.Term != p.link.term:
		p.hangUp(ErrRestarted)
	default:
		p.link.bypassed = now.Mono
	}
}
