// Package tempo keeps a drill's time, which runs as real time does except when it is made to skip.
package tempo

import (
	"context"
	"math"
	"sync"
	"time"

	"lifeboat/internal/clock"
)

// An Epoch is the calendar time, in Unix milliseconds, at which a scenario's t is 0.
type Epoch int64

// Wall is the calendar time at t.
func (e Epoch) Wall(t float64) int64 { return int64(e) + int64(math.Round(t*1000)) }

// Seconds turns a scenario's seconds into a duration.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// A Clock tells the scenario's time. It is safe for concurrent use.
type Clock struct {
	Epoch Epoch
	began time.Time

	mu      sync.Mutex
	origin  float64       // t when the clock began, plus all that was skipped
	resumed float64       // t at the end of the last skip
	aged    time.Duration // how much of that the phones' timeouts have seen
	skipped chan struct{} // closed, and replaced, at each skip
}

// Start makes a clock that reads t now.
func Start(epoch Epoch, t float64) *Clock {
	return &Clock{Epoch: epoch, began: time.Now(), origin: t, resumed: t, skipped: make(chan struct{})}
}

// T is the scenario's time, in seconds.
func (c *Clock) T() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.origin + time.Since(c.began).Seconds()
}

// Now is what a phone with a correct clock reads.
func (c *Clock) Now() clock.Now {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := time.Since(c.began)
	return clock.Now{Wall: c.Epoch.Wall(c.origin + passed.Seconds()), Mono: passed + c.aged}
}

// Offset is how far the scenario's calendar is ahead of the machine's.
func (c *Clock) Offset() time.Duration {
	return time.Duration(c.Now().Wall-time.Now().UnixMilli()) * time.Millisecond
}

// SkipTo moves the calendar on to t, if that is ahead. With expire, phones' timeouts see the time pass as well,
// which is right only while no server is there to answer them.
func (c *Clock) SkipTo(t float64, expire bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap := max(0, t-c.origin-time.Since(c.began).Seconds())
	c.origin, c.resumed = c.origin+gap, t
	if expire {
		c.aged += Seconds(gap)
	}
	close(c.skipped)
	c.skipped = make(chan struct{})
}

// Resumed is the time since which the clock has run without a skip.
func (c *Clock) Resumed() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.resumed
}

// Wait returns once the clock has reached t, by running or by skipping.
func (c *Clock) Wait(ctx context.Context, t float64) error {
	for ctx.Err() == nil {
		c.mu.Lock()
		skipped := c.skipped
		c.mu.Unlock()
		left := t - c.T()
		if left <= 0 {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-skipped:
		case <-time.After(Seconds(left)):
		}
	}
	return context.Cause(ctx)
}

// Pause lets d of real time pass, or fails once ctx ends.
func Pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
