package serverhost

import (
	"cmp"
	"time"
)

const (
	// pauseAfter is a little less than the silence after which a spare takes over.
	pauseAfter = 2 * time.Second
	// lookAgain is long enough for every other server to be asked who leads.
	lookAgain = 1200 * time.Millisecond
)

// A pauseWatch notices that the process has stood still: stopped, swapped out, or in a laptop that was closed.
type pauseWatch struct {
	last  time.Time
	after time.Duration // as Config.PauseAfter
}

// paused reports whether the last call was long ago. The monotonic clock stands still while a machine sleeps,
// so the wall clock is asked too.
func (w *pauseWatch) paused(now time.Time) bool {
	last := w.last
	w.last = now
	return !last.IsZero() && max(now.Sub(last), now.Round(0).Sub(last.Round(0))) > cmp.Or(w.after, pauseAfter)
}

// noticePause goes before each input, so that no write is stamped in a term that another server has left behind.
func (c *core) noticePause() {
	paused := c.pauses.paused(time.Now())
	if !paused && !c.commits.stalled() {
		return
	}
	if c.hasPeers() {
		c.server.Interrupted(c.clock(), lookAgain)
	} else if paused {
		c.server.Interrupted(c.clock(), 0)
	}
}
