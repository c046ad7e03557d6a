package flow

import (
	"math"
	"time"
)

const (
	slowFactor = 3
	// fastEnough, in nanoseconds a byte, is 50 Mbit/s. Differences above that rate are noise.
	fastEnough = 160
	// jitter is how much a busy host may stretch a gap. It is taken off before a phone is judged slow.
	jitter = 2 * time.Millisecond
)

// A Speed is how fast one phone's radio has been, judged by the gap between the two chunks of each grant.
// A slow phone's bytes hold the whole channel.
type Speed struct{ nanos, bytes, gaps float64 }

// Measured reports whether anything is known.
func (s *Speed) Measured() bool { return s.bytes > 0 }

// measure also moves the typical speed towards the median by bytes. Slow phones count for little in that, so that
// one does not come to seem typical by sending alone for a while. Each vote is the phone's average, not its last gap:
// a busy host reads most pairs of chunks together, and the rest late.
func (w *Window) measure(s *Speed, gap time.Duration, bytes int) {
	const keep = 0.8
	first := !s.Measured()
	s.nanos, s.bytes, s.gaps = s.nanos*keep+float64(gap), s.bytes*keep+float64(bytes), s.gaps*keep+1
	sample, step := max(s.nanos/s.bytes, fastEnough), min(float64(bytes)/(128<<10), 0.1)
	switch {
	case w.typical == 0:
		w.typical = sample
	case first && sample > w.typical: // most phones are not slow, so each new one has a full vote
		w.typical *= 1.1
	case first:
		w.typical /= 1.1
	case sample < w.typical/slowFactor:
		w.typical /= 1 + 4*step
	case sample < w.typical:
		w.typical /= 1 + step
	case w.Slowness(s) > 1:
		w.typical *= 1 + step/16
	default:
		w.typical *= 1 + step
	}
}

// Slowness is how many times the airtime of a typical phone's byte this phone's takes, if that is a lot, or else 1.
func (w *Window) Slowness(s *Speed) float64 {
	if !s.Measured() || s.nanos-float64(jitter)*math.Sqrt(s.gaps) < slowFactor*w.typical*s.bytes {
		return 1
	}
	return min(s.nanos/s.bytes/w.typical, 50)
}
