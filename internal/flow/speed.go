package flow

import (
	"cmp"
	"math"
	"time"
)

const (
	slowFactor = 3
	// fastEnough, in nanoseconds a byte, is 50 Mbit/s. Differences above that rate are noise.
	fastEnough = 160
	// poor, in nanoseconds a byte, is 8 Mbit/s. If that is typical, it may be the phones and not the channel.
	poor = 1000
	// jitter is how much a busy host may stretch a gap. It is taken off before a phone is judged slow.
	jitter = 2 * time.Millisecond
	// longEnough is the smallest transfer to a phone whose time is mostly its bytes.
	longEnough = 64 << 10
	// remembered is about how many bytes are remembered, of one phone's speed and of the typical one.
	remembered = 128 << 10
)

// A Speed is how fast one phone's radio has been. A slow phone's bytes hold the whole channel.
type Speed struct {
	nanos, bytes, timings float64 // the recent ones, added up
	// sure is set if those are of the gap between the two chunks of a grant from the phone. Otherwise they are of
	// whole transfers to it, in which a phone that is only slow to answer looks slow too. They then pace nothing.
	sure  bool
	trip  time.Duration // the shortest round trip on its present connection
	delay time.Duration // how much longer the recent ones have been
}

// Measured reports whether anything is known.
func (s *Speed) Measured() bool { return s.bytes > 0 }

// measure also moves the typical speed. That is a mean, since a busy host reads most pairs of chunks together and the
// rest late. Slow phones count for little in it, so that one does not come to seem typical by sending alone for a while.
func (w *Window) measure(s *Speed, took time.Duration, bytes int, sure bool) {
	const vote = 0.1
	first, keep := !s.Measured(), math.Exp(-max(float64(bytes)/remembered, 0.05))
	if sure != s.sure {
		keep = 0
	}
	s.nanos, s.bytes, s.timings, s.sure = s.nanos*keep+float64(took), s.bytes*keep+float64(bytes), s.timings*keep+1, sure
	sample, step := max(s.nanos/s.bytes, fastEnough), min(float64(bytes)/remembered, vote)
	switch {
	case sample < w.typical/slowFactor:
		step *= 4
	case first: // most phones are not slow, so each new one has a full vote
		step = vote
	case w.Slowness(s) > 1:
		step /= 32
	}
	w.typical = cmp.Or(w.typical, sample)
	w.typical += step * (min(sample, slowFactor*w.typical) - w.typical)
}

// Slowness is how many times the airtime of a typical phone's byte this phone's takes, if that is a lot, or else 1.
func (w *Window) Slowness(s *Speed) float64 {
	if !s.Measured() || s.nanos-float64(jitter)*math.Sqrt(s.timings) < slowFactor*w.typical*s.bytes {
		return 1
	}
	return min(s.nanos/s.bytes/w.typical, 50)
}

// Rank orders phones that are not slow, from 0 for the best to try to 2. Where most phones are slow, so is the
// typical one, and the few fast ones have to be looked for.
func (w *Window) Rank(s *Speed) int {
	const margin = 1.5
	switch pace := max(s.nanos/s.bytes, fastEnough); {
	case !s.Measured() && w.typical > poor, s.Measured() && pace*margin < w.typical:
		return 0
	case s.Measured() && pace < w.typical*margin:
		return 1
	}
	return 2
}
