package codec

import (
	"strings"

	"lifeboat/internal/event"
)

// This file takes bodies apart by JSON path. Only the encoder does that. It needs no valid JSON: whatever is
// not found to be a value stays in the text between values.

// A column is the values at one path of one kind.
type column struct {
	values   []string // each distinct one
	symbols  map[string]symbol
	uses     []int32 // indexes into the survey's spots
	quoted   bool
	constant bool
	listed   bool
	guide    guide
	leader   *column // for byField
	number   int     // the order in which the coder met it, from 1
	id       uint64
}

// A spot is one value in one body.
type spot struct {
	column   *column
	from, to int32
	value    symbol
	body     int32
}

// A survey is a set of bodies taken apart.
type survey struct {
	entries []*event.Entry
	bodies  []string
	starts  []int // of each body's spots, and their end
	spots   []spot
	byPath  map[context]*column
	columns []*column
	shapes  []symbol
	counts  table[[2]uint32]
}

func newSurvey(entries []*event.Entry) *survey {
	s := &survey{entries: entries, byPath: map[context]*column{}, starts: make([]int, 1, len(entries)+1)}
	for _, e := range entries {
		s.bodies = append(s.bodies, string(e.Body))
		s.split(s.bodies[len(s.bodies)-1], context(0).withText(e.Kind))
		s.starts = append(s.starts, len(s.spots))
	}
	return s
}

func (s *survey) split(body string, path context) {
	parents := append(make([]context, 0, 16), path)
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '{':
			parents = append(parents, path)
		case c == '}' && len(parents) > 1:
			path, parents = parents[len(parents)-1], parents[:len(parents)-1]
		case c == '"':
			end := stringEnd(body, i+1)
			if strings.HasPrefix(strings.TrimLeft(body[min(end+1, len(body)):], " "), ":") {
				path = parents[len(parents)-1].withText(body[i:end])
			} else {
				s.add(path.with(0), body, i+1, end).quoted = true
			}
			i = end
		case class[c]&alnum != 0 || c == '-':
			end := i + 1
			for end < len(body) && (class[body[end]] != 0 || body[end] == '.') {
				end++
			}
			s.add(path.with(1), body, i, end)
			i = end - 1
		}
	}
}

// stringEnd finds the closing quotation mark, or the end of the body.
func stringEnd(body string, i int) int {
	for ; i < len(body) && body[i] != '"'; i++ {
		if body[i] == '\\' {
			i++
		}
	}
	return min(i, len(body))
}

// maxColumns stops data that is used as keys from making a column of each value.
const maxColumns = 1024

func (s *survey) add(path context, body string, from, to int) *column {
	c := s.byPath[path]
	if c == nil && len(s.columns) >= maxColumns {
		c = s.columns[len(s.columns)-1]
	} else if c == nil {
		c = &column{symbols: map[string]symbol{}, id: uint64(len(s.columns))}
		s.byPath[path], s.columns = c, append(s.columns, c)
	}
	value, ok := c.symbols[body[from:to]]
	if !ok {
		value = symbol(len(c.values))
		c.symbols[body[from:to]], c.values = value, append(c.values, body[from:to])
	}
	c.uses = append(c.uses, int32(len(s.spots)))
	s.spots = append(s.spots, spot{c, int32(from), int32(to), value, int32(len(s.bodies) - 1)})
	return c
}

// spotsOf is the values of one body.
func (s *survey) spotsOf(body int) []spot { return s.spots[s.starts[body]:s.starts[body+1]] }
