package serverhost

import (
	"sync"
	"time"
)

// longestBlink is the longest that a standby can stand still, and be sure that each running server's answer is still fresh.
const longestBlink = time.Second

// A vigil follows how long a standby has listened for a leader. After a pause of its own, every other server seems silent
// until it has been asked again, and that is no reason to take over.
type vigil struct {
	mu     sync.Mutex
	looked time.Time
	woke   time.Time // from its last pause
	unled  time.Duration
}

// look must be called often, with whether a leader has just been heard.
func (v *vigil) look(now time.Time, led bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch gap := now.Sub(v.looked); {
	case v.looked.IsZero():
	case gap > longestBlink:
		v.woke = now
	default:
		v.unled += gap
	}
	if led {
		v.unled = 0
	}
	v.looked = now
}

// unledFor is how long it has listened since it heard a leader. It is awake if it has had time to ask the others since it last paused.
func (v *vigil) unledFor(now time.Time) (_ time.Duration, awake bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.unled, now.Sub(v.looked) <= longestBlink && now.Sub(v.woke) >= lookAgain
}
