// Package wake has the ways in which a host's goroutines wait: for work, for time, and for each other.
package wake

import (
	"context"
	"time"
)

// A Signal wakes the one goroutine that receives from it. Raising it many times before that is the same as once.
type Signal chan struct{}

// New returns a signal that is not raised.
func New() Signal { return make(Signal, 1) }

// Raise never waits.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// After waits for d, and reports whether ctx is still live. It returns early if not.
func After(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
