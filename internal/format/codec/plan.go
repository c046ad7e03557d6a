package codec

import (
	"encoding/binary"
	"math"
	"slices"
)

// This file chooses how each column is coded. Only the encoder does that.

const (
	minSample  = 16
	maxSample  = 1024 // of a column's or a series' values
	maxLeaders = 8
	maxReach   = 64 // how many values back a leader is looked for
)

// plan finds each body's shape, lists the columns whose values often repeat, and counts sentences.
func (s *survey) plan(book *phraseBook) {
	s.findShapes()
	for _, c := range s.columns {
		if len(c.uses) > 0 && len(c.values)*10 <= len(c.uses)*7 {
			s.planColumn(c)
		}
	}
	spelt := make([]symbol, len(s.columns)) // a listed value is spelt out only once
	for _, v := range s.spots {
		if c := v.column; c.token.form == plainWord && (!c.listed || v.value == spelt[c.id]) {
			book.countSentences(c.values[v.value])
			spelt[c.id]++
		}
	}
}

func (s *survey) findShapes() {
	known := map[string]symbol{}
	var key []byte
	for body := range s.bodies {
		key = key[:0]
		for n := range len(s.spotsOf(body)) + 1 {
			step := s.step(body, n)
			key = append(binary.AppendUvarint(key, uint64(len(step.text))), step.text...)
			if step.column != nil {
				key = binary.AppendUvarint(key, uint64(step.column.id))
			}
		}
		shape, ok := known[string(key)]
		if !ok {
			shape = symbol(len(known))
			known[string(key)] = shape
		}
		s.shapes = append(s.shapes, shape)
	}
}

func (s *survey) planColumn(c *column) {
	sample := c.uses[:min(len(c.uses), maxSample)]
	alone := s.cost(sample, unguided, nil)
	least := alone*97/100 - 24
	try := func(g guide, leader *column) {
		if cost := s.cost(sample, g, leader); cost < least {
			least = cost
			c.guide = g
			c.leader = leader
		}
	}
	if len(sample) >= minSample {
		try(byEntity, nil)
		try(byAuthor, nil)
		try(byShape, nil)
		for _, leader := range s.leaders(c) {
			try(byField, leader)
		}
	}
	// A series codes numbers better than a list does, unless they are few or follow from something else.
	numeric := c.token.form != plainWord && c.token.form < uuid4
	c.listed = !numeric || len(c.values) <= 8 || c.guide != unguided && least < alone*6/10
	if !c.listed {
		c.guide = unguided
		c.leader = nil
	}
}

// leaders are the listed columns that come just before this one, in a couple of its bodies.
func (s *survey) leaders(c *column) (out []*column) {
	for _, use := range []int32{c.uses[0], c.uses[len(c.uses)/2]} {
		for _, v := range slices.Backward(s.before(use)) {
			if v.column.listed && len(out) < maxLeaders && !slices.Contains(out, v.column) {
				out = append(out, v.column)
			}
		}
	}
	return out
}

// before is the values just before one in its body.
func (s *survey) before(use int32) []spot {
	return s.spots[max(s.starts[s.spots[use].body], int(use)-maxReach):use]
}

// cost estimates the bits that a sample of a column would take with a guide, apart from spelling new values.
func (s *survey) cost(sample []int32, g guide, leader *column) int {
	var trust [4]struct{ tries, hits uint32 }
	var total int64
	s.counts.reset(4 * len(sample))
	for n, use := range sample {
		value := s.spots[use].value
		where := context(0).with(s.fact(use, g, leader))
		in := s.counts.at(where)
		both := s.counts.at(where.with(uint64(value)))
		alone := s.counts.at(pair(1, value))
		cost := bitsOf(2*alone[0]+1, 2*uint32(n)+2)
		if g != unguided && in[1] > 0 {
			t := &trust[min(3, in[0]/in[1]-1)]
			if both[0] > 0 {
				cost = bitsOf(2*t.hits+1, 2*t.tries+2) + bitsOf(both[0], in[0])
			} else {
				cost += bitsOf(2*(t.tries-t.hits)+1, 2*t.tries+2)
			}
			t.tries++
			t.hits += uint32(one(both[0] > 0))
		}
		in[1] += uint32(one(both[0] == 0))
		total += cost
		in[0]++
		both[0]++
		alone[0]++
	}
	return int(total >> 23)
}

// bitsOf is about log2(whole/part), times 1<<23. A float's own bits are near its logarithm, on every machine alike.
func bitsOf(part, whole uint32) int64 {
	return int64(math.Float32bits(float32(whole))) - int64(math.Float32bits(float32(part)))
}

// fact is what a guide would know of a value.
func (s *survey) fact(use int32, g guide, leader *column) uint64 {
	switch body := s.spots[use].body; g {
	case unguided:
	case byEntity:
		return uint64(entityOf(s.entries[body]))
	case byAuthor:
		return uint64(s.entries[body].ID.Phone)
	case byShape:
		return uint64(s.shapes[body])
	case byField:
		for _, v := range slices.Backward(s.before(use)) {
			if v.column == leader {
				return uint64(v.value) + 1
			}
		}
	}
	return 0
}
