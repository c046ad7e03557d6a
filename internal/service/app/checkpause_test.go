package app

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChecksPatienceLeavesOutThePhonesOwnPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newOffline(t)
		for _, pause := range []time.Duration{0, 10 * time.Second} {
			var woke time.Time
			_, err := checked(a.App, func(c *check, _ struct{}) (struct{}, error) {
				if c.waiting = true; woke.IsZero() {
					c.mu.Unlock()
					time.Sleep(pause)
					c.mu.Lock()
					woke = time.Now()
				}
				return struct{}{}, nil
			})(struct{}{})
			if waited := time.Since(woke); err != nil || waited < patience-longestLook || waited > patience {
				t.Errorf("after a pause of %v, it waited %v for an answer: %v", pause, waited, err)
			}
		}
	})
}
