package flow

import "time"

const (
	slowFactor = 3
	// fastEnough, in nanoseconds a byte, is 50 Mbit/s. Differences above that rate are noise.
	fastEnough = 160
)

// A Speed is how fast one phone's radio has been, judged by the gap between the two chunks of each grant.
// A slow phone's bytes hold the whole channel.
type Speed struct{ nanos, bytes float64 }

// Measured reports whether anything is known.
func (s *Speed) Measured() bool { return s.bytes > 0 }

func (s *Speed) perByte() float64 { return max(s.nanos/s.bytes, fastEnough) }

// measure also moves the typical speed towards a low quantile of the phones that are sending.
func (w *Window) measure(s *Speed, gap time.Duration, bytes int) {
	s.nanos, s.bytes = s.nanos*0.8+float64(gap), s.bytes*0.8+float64(bytes)
	switch own := s.perByte(); {
	case w.typical == 0:
		w.typical = own
	case own < w.typical:
		w.typical = max(own, w.typical/1.1)
	default:
		w.typical *= 1.03
	}
}

// Slowness is how many times the airtime of a typical phone's byte this phone's takes, if that is a lot, or else 1.
func (w *Window) Slowness(s *Speed) float64 {
	if !s.Measured() || w.typical == 0 || s.perByte() < slowFactor*w.typical {
		return 1
	}
	return min(s.perByte()/w.typical, 50)
}
