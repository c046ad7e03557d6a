package serverhost

import (
	"context"
	"fmt"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
)

const (
	// pauseAfter is a little less than the silence after which a spare takes over.
	pauseAfter = 2 * time.Second
	// lookAgain is long enough for every other server to be asked who leads.
	lookAgain = 1200 * time.Millisecond
)

// A pauseWatch notices that the process has stood still: stopped, swapped out, or in a laptop that was closed.
type pauseWatch struct{ last time.Time }

// paused reports whether the last call was long ago. The monotonic clock stands still while a machine sleeps,
// so the wall clock is asked too.
func (w *pauseWatch) paused(now time.Time) bool {
	last := w.last
	w.last = now
	return !last.IsZero() && max(now.Sub(last), now.Round(0).Sub(last.Round(0))) > pauseAfter
}

// noticePause goes before each input, so that no write is stamped in a term that another server has left behind.
func (c *core) noticePause() {
	paused := c.pauses.paused(time.Now())
	if !paused && !c.commits.stalled() {
		return
	}
	if paused {
		c.log.Info("the server has stood still, and goes on in a new term")
	}
	if c.hasPeers() {
		c.server.Interrupted(c.clock(), lookAgain)
	} else if paused {
		c.server.Interrupted(c.clock(), 0)
	}
}

// A way is how a caller's function is run: with or without the wait for the disk.
type way func(*core, context.Context, func(*server.Server)) error

// onceResumed runs a caller's function. After a pause, it first waits while the server looks for another that may have
// taken over, so that the caller gets the next term's answer, or is sent to that other server.
func (h *Host) onceResumed(ctx context.Context, f func(*server.Server), run way) error {
	for {
		c, err := h.awaitCore(ctx)
		if err != nil {
			return err
		}
		ran := false
		err = run(c, ctx, func(s *server.Server) {
			if ran = !s.Resuming() || c.commits.failure() != nil; ran {
				forCaller(ctx, f)(s)
			}
		})
		if err != nil || ran {
			return err
		}
		if !wake.After(ctx, reviewEvery) {
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}
