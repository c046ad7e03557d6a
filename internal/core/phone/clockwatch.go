package phone

import (
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A clockWatch notices when the calendar does not keep pace with the monotonic clock. On many devices the monotonic clock
// stops during sleep, which then looks just like a jump forward. So the phone corrects nothing, and only marks its writes.
type clockWatch struct {
	compared bool                // a server has been sent the clock since the phone started
	last     clock.Now           // the latest reading
	jumps    event.Circumstances // what has been seen since that comparison
}

func (w *clockWatch) observe(now clock.Now) {
	elapsed := now.Mono + now.Skipped - w.last.Mono - w.last.Skipped
	switch jump := time.Duration(now.Wall-w.last.Wall)*time.Millisecond - elapsed; {
	case jump < -clockSlack:
		w.jumps |= event.ClockUnchecked | event.ClockSetBack
	case jump > clockSlack || !w.compared:
		w.jumps |= event.ClockUnchecked
	}
	w.last = now
}

// plainlyAhead is how far past another clock this one must be for that to matter to care.
const plainlyAhead = 10 * time.Minute

// ClockLead is how many milliseconds fast the phone's SiteTime may be, going by a server that disputes it or else by its
// peers. It is zero for a clock that has run evenly since a server checked it, since a peer's is then the wrong one.
func (p *Phone) ClockLead(now clock.Now) int64 {
	lead := -p.ClockVerdict(now).Dispute
	if peers := p.mesh.ViewAt(now).PeersTime(); peers != 0 && p.clockDoubts(now) != 0 {
		lead = p.SiteTime(now) - peers
	}
	if lead < plainlyAhead.Milliseconds() {
		return 0
	}
	return lead
}

// clockDoubts says why the phone cannot vouch for its SiteTime, if it cannot.
func (p *Phone) clockDoubts(now clock.Now) event.Circumstances {
	p.clockWatch.observe(now)
	dispute := p.ClockVerdict(now).Dispute
	switch {
	case dispute > 0, !p.clockWatch.compared && p.SiteTime(now) < p.state.AsOf-clockSlack.Milliseconds():
		return event.ClockUnchecked | event.ClockSetBack
	case dispute < 0:
		return p.clockWatch.jumps | event.ClockUnchecked
	}
	return p.clockWatch.jumps
}
