// Package drilltime keeps a drill's time, which runs as real time does except when it is made to stand or to skip.
package drilltime

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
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
	set     float64       // t when it was last stopped or moved
	since   time.Time     // when it was last started; zero while it stands
	skipped float64       // seconds, in all
	skips   []float64     // where each skip began, in order
	aged    time.Duration // how much skipped time the phones' timeouts have seen
	heldAt  time.Time     // since when the phones' timers have seen no real time; zero while they do
	changed chan struct{} // closed, and replaced, when it is started or moved
}

// New makes a clock that stands at t.
func New(epoch Epoch, t float64) *Clock {
	return &Clock{Epoch: epoch, began: time.Now(), set: t, changed: make(chan struct{})}
}

func (c *Clock) read() float64 {
	if c.since.IsZero() {
		return c.set
	}
	return c.set + time.Since(c.since).Seconds()
}

// T is the scenario's time, in seconds.
func (c *Clock) T() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read()
}

// Now is what a phone with a correct clock reads. Its timeouts run on while the calendar stands.
func (c *Clock) Now() clock.Now {
	c.mu.Lock()
	defer c.mu.Unlock()
	return clock.Now{Wall: c.Epoch.Wall(c.read()), Mono: cmp.Or(c.heldAt, time.Now()).Sub(c.began) + c.aged}
}

// HoldTimers keeps real time from the phones' timers until release is called, so that only Age moves them.
func (c *Clock) HoldTimers() (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heldAt = time.Now()
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.aged -= time.Since(c.heldAt)
		c.heldAt = time.Time{}
	}
}

// Offset is how far the scenario's calendar is ahead of the machine's.
func (c *Clock) Offset() time.Duration {
	return time.Duration(c.Now().Wall-time.Now().UnixMilli()) * time.Millisecond
}

// StopAt moves the calendar on to t, if that is ahead, and has it stand there. It returns how far it moved.
// Phones' timeouts do not see that time pass until Age is called.
func (c *Clock) StopAt(t float64) (skipped time.Duration) {
	c.change(func(now float64) {
		c.set = max(now, t)
		c.since = time.Time{}
		c.skipped += c.set - now
		if c.set > now {
			c.skips = append(c.skips, now)
		}
		skipped = Seconds(c.set - now)
	})
	return skipped
}

// Age lets phones' timeouts see some skipped time pass, which is right only while no server is there to answer them.
func (c *Clock) Age(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.aged += d
}

// Skipped is how many seconds the calendar has been moved on, in all.
func (c *Clock) Skipped() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.skipped
}

// RealUntil is when the first skip after t began. It is the present time if there has been none.
func (c *Clock) RealUntil(t float64) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if next, _ := slices.BinarySearch(c.skips, t); next < len(c.skips) {
		return c.skips[next]
	}
	return c.read()
}

// Run has the calendar go on in real time.
func (c *Clock) Run() {
	c.change(func(now float64) {
		c.set = now
		c.since = time.Now()
	})
}

func (c *Clock) change(f func(now float64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(c.read())
	close(c.changed)
	c.changed = make(chan struct{})
}

// RanAt reports whether the clock has been running, without a stop or a skip, ever since t.
func (c *Clock) RanAt(t float64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.since.IsZero() && t >= c.set
}

// Wait returns once the clock has reached t, by running or by skipping.
func (c *Clock) Wait(ctx context.Context, t float64) error {
	for ctx.Err() == nil {
		c.mu.Lock()
		changed := c.changed
		left := t - c.read()
		stands := c.since.IsZero()
		c.mu.Unlock()
		if left <= 0 {
			return nil
		}
		var due <-chan time.Time
		if !stands {
			due = time.After(Seconds(left))
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-due:
		}
	}
	return context.Cause(ctx)
}

// Pause lets d of real time pass, or fails once ctx ends.
func Pause(ctx context.Context, d time.Duration) error {
	wake.After(ctx, d)
	return context.Cause(ctx)
}
