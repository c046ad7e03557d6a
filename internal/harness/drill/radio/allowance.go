package radio

import (
	"slices"
	"time"
)

// An allowance keeps fast-forward from carrying more between stations than a channel could have in the time skipped.
type allowance struct {
	// left is the airtime of the skipped time, less that of all turns taken in fast-forward. The last turn may take it
	// below zero, and the next skip pays for that.
	left   time.Duration
	parked map[*flow]bool // flows between stations that wait for fast-forward to end
}

// Skip grants every channel the airtime of a stretch of skipped time, to spend in the fast-forward that follows.
// What an earlier stretch left unused is gone.
func (n *Network) Skip(d time.Duration) {
	n.with(func() {
		for _, c := range n.channels {
			c.allowance.left = min(c.allowance.left, 0) + d
			c.allowance.unpark()
		}
	})
}

// Exhausted reports whether traffic between stations is waiting for fast-forward to end.
func (n *Network) Exhausted() (exhausted bool) {
	n.with(func() {
		exhausted = slices.ContainsFunc(n.channels, func(c *Channel) bool { return len(c.allowance.parked) > 0 })
	})
	return exhausted
}

// admits reports whether a flow may send in fast-forward. Traffic with a host, or on a cable, always may.
func (a *allowance) admits(f *flow) bool {
	if f.link.other == nil || f.link.channel.accessPoint != nil || a.left > 0 {
		return true
	}
	a.parked[f] = true
	return false
}

// spend charges a turn that was taken in fast-forward. Traffic with a host uses up the allowance, but leaves no debt.
func (a *allowance) spend(t *turn) {
	if t.packets[0].flow.link.other != nil {
		a.left -= t.airtime
	} else if a.left > 0 {
		a.left = max(0, a.left-t.airtime)
	}
}

func (a *allowance) unpark() {
	for f := range a.parked {
		f.room.Raise()
	}
	clear(a.parked)
}
