package codec_test

import (
	"fmt"
	"math/bits"
	"slices"
)

// The twin is a second decoder, which follows doc.go sentence by sentence and has its names. It is slow, and
// trusts its input. If the two disagree, the page or the codec is wrong. This file is "The range coder".

type odds struct{ lean, seen int64 }

type cell struct{ symbol, weight int }

type stream struct {
	data         []byte
	low, width   uint64
	odds         map[string]*odds
	tallies      map[uint64][]cell
	vocabularies map[string][]int // each symbol's weight
	freshes      uint64
}

func newStream(data []byte) *stream {
	s := &stream{data: data, width: 1<<64 - 1, odds: map[string]*odds{}, tallies: map[uint64][]cell{}, vocabularies: map[string][]int{}}
	s.take(8)
	return s
}

// name joins a name and its subscripts.
func name(parts ...any) string { return fmt.Sprintln(parts...) }

func length(x int) int { return bits.Len(uint(x)) }

func iverson(c bool) int {
	if c {
		return 1
	}
	return 0
}

func (s *stream) take(n int) {
	for range n {
		s.low <<= 8
		if len(s.data) > 0 {
			s.low |= uint64(s.data[0])
			s.data = s.data[1:]
		}
	}
}

func (s *stream) narrow(from, size uint64) {
	s.low -= from
	s.width = size
	if s.width < 1<<32 {
		s.take(4)
		s.width <<= 32
	}
}

func (s *stream) point(total int) (p int, unit uint64) {
	unit = s.width / uint64(total)
	return int(min(s.low/unit, uint64(total-1))), unit
}

func (s *stream) uniform(total int) int {
	v, unit := s.point(total)
	s.narrow(unit*uint64(v), unit)
	return v
}

func (s *stream) bits(n int) (v uint64) {
	for ; n > 0; n -= 16 {
		v = v<<min(n, 16) | uint64(s.uniform(1<<min(n, 16)))
	}
	return v
}

func sum(weights []int) (total int) {
	for _, w := range weights {
		total += w
	}
	return total
}

func (s *stream) draw(weights []int) (item int) {
	p, unit := s.point(sum(weights))
	before := 0
	for ; before+weights[item] <= p; item++ {
		before += weights[item]
	}
	s.narrow(unit*uint64(before), unit*uint64(weights[item]))
	return item
}

func (s *stream) flag(parts ...any) bool { return s.bit(name(parts...)) == 1 }

func (s *stream) bit(key string) (bit uint64) {
	if s.odds[key] == nil {
		s.odds[key] = &odds{}
	}
	o := s.odds[key]
	ones := (s.width >> 24) * uint64(1<<23+o.lean)
	goal := int64(1<<23 - 512)
	if s.low < ones {
		bit = 1
		s.narrow(0, ones)
	} else {
		goal = -goal
		s.narrow(ones, s.width-ones)
	}
	o.lean += ((goal - o.lean) * (65536 / (o.seen + 2))) >> 16
	o.seen = min(o.seen+1, 255)
	return bit
}

// integer is int(name). A node of its tree is named by the bits that lead to it.
func (s *stream) integer(parts ...any) int64 {
	node := name(parts...)
	read := func(n int) (v uint64) {
		for range n {
			bit := s.bit(node)
			node += fmt.Sprint(bit)
			v = v<<1 | bit
		}
		return v
	}
	sign := read(1)
	size := int(read(4))
	if size == 15 {
		size = int(read(6))
	}
	magnitude := uint64(min(size, 1))
	for left := size - 2; left >= 0; left-- {
		used := node
		magnitude = magnitude<<1 | read(1)
		if left == 0 || s.odds[node] != nil {
			continue
		}
		if o := s.odds[used]; o.seen < 255 && max(o.lean, -o.lean) <= 3_584_000 {
			magnitude = magnitude<<left | s.bits(left)
			break
		}
		s.odds[node] = &odds{seen: 3}
	}
	if sign == 1 {
		return -1 - int64(magnitude)
	}
	return int64(magnitude)
}

func (s *stream) count(parts ...any) int { return int(s.integer(parts...)) }

func (s *stream) choose(vocabulary string, contexts ...uint64) (symbol int, isNew bool) {
	excluded := map[int]bool{}
	depth := 0
	found := false
	for ; depth < len(contexts); depth++ {
		if symbol, found = s.fromTally(vocabulary, depth, s.tallies[contexts[depth]], excluded); found {
			break
		}
	}
	if !found {
		symbol, isNew = s.fromVocabulary(vocabulary, excluded)
	}
	for _, c := range contexts[:depth] {
		s.tallies[c] = append(s.tallies[c][:min(len(s.tallies[c]), 63)], cell{symbol, 2})
	}
	return symbol, isNew
}

func (s *stream) fromTally(vocabulary string, depth int, tally []cell, excluded map[int]bool) (symbol int, found bool) {
	weights := make([]int, len(tally))
	n := 0
	for i, c := range tally {
		if !excluded[c.symbol] {
			weights[i] = c.weight
			n++
		}
	}
	if n == 0 || !s.flag(vocabulary, "trust", depth, len(excluded) > 0, min(length(n-1), 5), min(length(sum(weights)/n-2), 7)) {
		for _, c := range tally {
			excluded[c.symbol] = true
		}
		return 0, false
	}
	i := 0
	if len(tally) > 1 {
		i = s.draw(weights)
	}
	symbol = tally[i].symbol
	tally[i].weight += 3
	if tally[i].weight > tally[i/2].weight {
		tally[i], tally[i/2] = tally[i/2], tally[i]
	}
	total := 0
	for _, c := range tally {
		total += c.weight
	}
	for i := 0; total >= 32768 && i < len(tally); i++ {
		tally[i].weight = tally[i].weight/2 + 1
	}
	return symbol, true
}

func (s *stream) fromVocabulary(vocabulary string, excluded map[int]bool) (symbol int, isNew bool) {
	weights := slices.Clone(s.vocabularies[vocabulary])
	for symbol := range excluded {
		weights[symbol] = 0
	}
	if sum(weights) == 0 || s.flag(vocabulary, "novel", len(excluded) > 0) {
		s.vocabularies[vocabulary] = append(s.vocabularies[vocabulary], 2)
		return len(weights), true
	}
	symbol = s.draw(weights)
	s.vocabularies[vocabulary][symbol] += 3
	return symbol, false
}

// chosen is the value that a chosen symbol stands for. A new one's is read straight after it.
func chosen[T any](s *stream, values *[]T, vocabulary string, read func() T, contexts ...uint64) (T, int) {
	symbol, isNew := s.choose(vocabulary, contexts...)
	if isNew {
		*values = append(*values, read())
	}
	return (*values)[symbol], symbol
}

const golden = 0x9e3779b97f4a7c15

func with(c, x uint64) uint64 { return (bits.RotateLeft64(c, 29)+x)*golden | 1 }

func pair(a, b int) uint64 { return (uint64(a)<<33 | uint64(b)<<1 | 1) * golden }

func hash(text string) (c uint64) {
	for _, b := range []byte(text) {
		c = with(c, uint64(b))
	}
	return c
}

func (s *stream) fresh() uint64 {
	s.freshes++
	return with(0, s.freshes)
}
