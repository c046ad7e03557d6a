package codec

import "math/bits"

// The guesses that a number may be measured from.
const (
	fromZero   = iota
	fromClock  // the entry's time
	fromEntity // the entity's last number in this series
	fromBody   // the number before it in this body
	fromLast   // the last number in this series
	guesses
)

// switchAfter is how many bits a guess must have saved before it replaces fromZero.
const switchAfter = 24

// A series is the numbers that appear in one context. It keeps score of each guess, and uses the best so far.
type series struct {
	trees  [guesses]tree
	scores [guesses]uint32
	errors [guesses]int64 // the last error of each guess
	last   int64
	origin int64 // the first number, less the clock
	begun  bool
}

type reading struct {
	value int64
	known bool
}

// A setting is what is known of the entry whose text is being coded.
type setting struct {
	entity context
	time   int64
	number int64 // the latest in this body
}

// number codes the next of a series. Clock is the entry's time in the number's own unit.
func (m *model) number(where context, in *setting, clock, v int64) int64 {
	m.series.reserve()
	m.latest.reserve()
	s, latest := m.series.at(where), m.latest.at(where.with(uint64(in.entity)))
	guess := [guesses]int64{fromClock: clock + s.origin, fromEntity: latest.value, fromBody: in.number, fromLast: s.last}
	best, least := fromZero, s.scores[fromZero]
	for g := fromZero + 1; g < guesses; g++ {
		if score := s.scores[g] + switchAfter; score < least && (g != fromEntity || latest.known) {
			best, least = g, score
		}
	}
	v = m.near(&s.trees[best], v, guess[best])
	if s.begun {
		s.score(&guess, v, latest.known, best)
	} else {
		s.begun, s.origin, s.errors = true, v-clock, [guesses]int64{fromZero: v, fromBody: v - in.number}
		m.spend(8)
	}
	if !latest.known {
		m.spend(1)
	}
	s.last, in.number, *latest = v, v, reading{v, true}
	return v
}

// score charges each guess for how much its error has changed, since a steady error costs a tree nothing.
func (s *series) score(guess *[guesses]int64, v int64, entityKnown bool, best int) {
	var costs [guesses]uint32
	for g := range guess {
		if g != fromEntity || entityKnown {
			change := v - guess[g] - s.errors[g]
			costs[g], s.errors[g] = uint32(bits.Len64(uint64(max(change, -change)))), v-guess[g]
		}
	}
	if !entityKnown {
		costs[fromEntity] = costs[best]
	}
	for g, cost := range costs {
		s.scores[g] += cost
	}
}
