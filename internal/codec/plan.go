package codec

import (
	"encoding/binary"
	"math"
	"slices"
)

// This file chooses how each column is coded. Only the encoder does that.

const (
	maxSample  = 1024 // of a column's values
	maxLeaders = 8
)

// plan folds constant columns into the shapes, and picks a guide for each of the others.
func (s *survey) plan(m *model) {
	for _, c := range s.columns {
		c.constant = len(c.values) == 1
	}
	s.findShapes()
	for _, c := range s.columns {
		if !c.constant && len(c.values)*10 <= len(c.uses)*7 {
			s.planColumn(c)
		}
	}
}

// findShapes describes each body without its varying values.
func (s *survey) findShapes() {
	known := map[string]symbol{}
	var key []byte
	for i, body := range s.bodies {
		key = key[:0]
		at := int32(0)
		for _, v := range s.spotsOf(i) {
			if !v.column.constant {
				key = append(binary.AppendUvarint(key, uint64(v.from-at)<<1), body[at:v.from]...)
				key, at = binary.AppendUvarint(key, v.column.id), v.to
			}
		}
		key = append(append(key, 1), body[at:]...)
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
	least := alone*0.97 - 24
	try := func(g guide, leader *column) {
		if cost := s.cost(sample, g, leader); cost < least {
			least, c.guide, c.leader = cost, g, leader
		}
	}
	if len(sample) >= 16 {
		try(byEntity, nil)
		try(byAuthor, nil)
		try(byShape, nil)
		for _, leader := range s.leaders(c) {
			try(byField, leader)
		}
	}
	// A series codes numbers better than a list does, unless they are few or follow from something else.
	numeric := !slices.ContainsFunc(c.values, func(v string) bool { _, n := scanTyped(v); return n < len(v) })
	if c.listed = !numeric || len(c.values) <= 8 || least < alone*0.6; !c.listed {
		c.guide, c.leader = unguided, nil
	}
}

// leaders are the listed columns that come just before this one, in one of its bodies.
func (s *survey) leaders(c *column) (out []*column) {
	for _, use := range []int32{c.uses[0], c.uses[len(c.uses)/2]} {
		for i := int(use) - 1; i >= s.starts[s.spots[use].body] && len(out) < maxLeaders; i-- {
			if other := s.spots[i].column; other.listed && !slices.Contains(out, other) {
				out = append(out, other)
			}
		}
	}
	return out
}

// cost estimates the bits that a sample of a column would take with a guide, apart from spelling new values.
func (s *survey) cost(sample []int32, g guide, leader *column) (bits float64) {
	type counts struct{ total, distinct float64 }
	var trust [4]counts
	s.counts.reset(4 * len(sample))
	for n, use := range sample {
		v := s.spots[use]
		where := context(0).with(s.fact(use, g, leader))
		in, both := s.counts.at(where), s.counts.at(where.with(uint64(v.value)))
		alone := s.counts.at(context(2).with(uint64(v.value)))
		chance := (float64(alone[0]) + 0.5) / float64(n+1)
		if g != unguided && in[0] > 0 {
			t := &trust[min(3, in[0]/in[1]-1)]
			hit := (t.distinct + 0.5) / (t.total + 1)
			chance = hit*float64(both[0])/float64(in[0]) + (1-hit)*chance
			t.total++
			t.distinct += float64(one(both[0] > 0))
		}
		bits -= math.Log2(chance)
		in[0]++
		in[1] += uint32(one(both[0] == 0))
		both[0]++
		alone[0]++
	}
	return bits
}

// fact is what a guide would know of a value.
func (s *survey) fact(use int32, g guide, leader *column) uint64 {
	body := s.spots[use].body
	switch g {
	case byEntity:
		return uint64(entityOf(s.entries[body]))
	case byAuthor:
		return uint64(s.entries[body].ID.Phone)
	case byShape:
		return uint64(s.shapes[body])
	case byField:
		for i := int(use) - 1; i >= max(s.starts[body], int(use)-64); i-- {
			if s.spots[i].column == leader {
				return uint64(s.spots[i].value) + 1
			}
		}
	}
	return 0
}
