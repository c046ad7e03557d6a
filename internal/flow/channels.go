package flow

import (
	"math"
	"time"
)

// No phone can say which access point it is on. But one channel carries at most a second of airtime in a second, so
// more than that proves that there are several. Until it does, the pacer keeps to one sender, which spares collisions,
// and now and then tries a few at once.

const (
	// useMemory is about how long the measure of use looks back.
	useMemory = 120 * time.Millisecond
	// Several channels are believed in for this long after the last sign of them.
	believedFor = 500 * time.Millisecond
	// A look lasts this long. They come often while the pacer has not been busy for long, and then less often.
	lookFor   = 250 * time.Millisecond
	lookEarly = time.Second
	lookLate  = 4 * time.Second

	// The most requests in flight on one channel, and while looking for more.
	soloDepth    = 3
	lookingDepth = 6
)

// channels is the evidence of how many there are.
type channels struct {
	used    float64       // airtime that has arrived, fading over useMemory
	at      time.Duration // when it was last added to
	several time.Duration // until when there are taken to be several
	began   time.Duration // when the pacer last stopped being idle
}

// note takes the airtime of some bytes that have arrived, at the best phone's speed.
func (c *channels) note(now, airtime time.Duration) {
	c.used = c.used*math.Exp(-float64(max(now-c.at, 0))/float64(useMemory)) + float64(airtime)
	c.at = now
	if c.used > float64(useMemory)*1.1 {
		c.several = now + believedFor
	}
}

func (c *channels) looking(now time.Duration) bool {
	busyFor := now - c.began
	if busyFor < lookLate {
		return busyFor%lookEarly < 2*lookFor
	}
	return busyFor%lookLate < lookFor
}

// solo reports whether one phone may take all the room.
func (c *channels) solo(now time.Duration) bool { return now >= c.several && !c.looking(now) }

// mostDepth is how many requests may be in flight, apart from those that a long path needs.
func (c *channels) mostDepth(now time.Duration) float64 {
	switch {
	case now < c.several:
		return mostDepth
	case c.looking(now):
		return lookingDepth
	}
	return soloDepth
}
