package codec

import (
	"strings"

	"lifeboat/internal/model/event"
)

// This file takes bodies apart by JSON path. Only the encoder does that, so it can change without changing the format.
// It needs no valid JSON: whatever is not found to be a value stays in the text between values.

// A column is the values at one path of one kind. It becomes a field.
type column struct {
	id      int
	token   token    // if every value is just a number or a UUID, of one form
	values  []string // each distinct one
	symbols map[string]int
	uses    []int32 // indexes into the survey's spots
	listed  bool
	guide   guide
	leader  *column // for byField
	number  int     // the order in which the coder met it, from 1
}

// A spot is one value in one body.
type spot struct {
	column         *column
	body, from, to int32
	value          symbol
}

// A survey is a set of bodies taken apart.
type survey struct {
	entries []*event.Entry
	bodies  []string
	shapes  []symbol
	starts  []int // of each body's spots, and their end
	spots   []spot
	byPath  map[context]*column
	columns []*column
	counts  table[[2]uint32] // scratch
}

// maxColumns stops data that is used as keys from making a column of each value.
const maxColumns = 1024

func newSurvey(entries []*event.Entry) *survey {
	s := &survey{entries: entries, byPath: map[context]*column{}, spots: make([]spot, 0, 4*len(entries))}
	for _, e := range entries {
		s.bodies = append(s.bodies, string(e.Body))
		s.split(s.bodies[len(s.bodies)-1], context(0).withText(e.Kind))
	}
	s.dropConstants()
	return s
}

func (s *survey) split(body string, path context) {
	parents := append(make([]context, 0, 16), path)
	for i := 0; i < len(body) && len(s.spots) < maxValues; i++ {
		switch c := body[i]; {
		case c == '{':
			parents = append(parents, path)
		case c == '}' && len(parents) > 1:
			path = parents[len(parents)-1]
			parents = parents[:len(parents)-1]
		case c == '"':
			end := stringEnd(body, i+1)
			if strings.HasPrefix(strings.TrimLeft(body[min(end+1, len(body)):], " "), ":") {
				path = parents[len(parents)-1].withText(body[i:end])
			} else {
				s.add(path.with(0), body, i+1, end)
			}
			i = end
		case traits[c]&alnum != 0 || c == '-':
			end := i + 1
			for end < len(body) && (traits[body[end]] != 0 || body[end] == '.') {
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

func (s *survey) add(path context, body string, from, to int) {
	text := body[from:to]
	p, n := scanValue(text)
	if n == 0 || n < len(text) || p.form >= firstCode {
		p.token = token{}
	}
	c := s.column(path, p.token)
	value := numberOf(&c.symbols, text)
	if value == len(c.values) {
		c.values = append(c.values, text)
	}
	s.spots = append(s.spots, spot{c, int32(len(s.bodies) - 1), int32(from), int32(to), symbol(value)})
}

func (s *survey) column(path context, t token) *column {
	path = path.with(uint64(t.form)<<8 | uint64(t.width))
	c := s.byPath[path]
	if c == nil && len(s.columns) >= maxColumns || c != nil && c.token != t {
		path = 0
		t = token{}
		c = s.byPath[path]
	}
	if c == nil {
		c = &column{id: len(s.columns), token: t}
		s.byPath[path] = c
		s.columns = append(s.columns, c)
	}
	return c
}

// dropConstants leaves the columns that have only one value in the text between values, and indexes the rest.
func (s *survey) dropConstants() {
	varying := s.spots[:0]
	s.starts = make([]int, len(s.bodies)+1)
	for _, v := range s.spots {
		if len(v.column.values) > 1 {
			v.column.uses = append(v.column.uses, int32(len(varying)))
			varying = append(varying, v)
			s.starts[v.body+1]++
		}
	}
	for i := range s.bodies {
		s.starts[i+1] += s.starts[i]
	}
	s.spots = varying
}

// spotsOf is the varying values of one body, or nil in a decoder, which has no survey.
func (s *survey) spotsOf(body int) []spot {
	if s == nil {
		return nil
	}
	return s.spots[s.starts[body]:s.starts[body+1]]
}

// step is the text before a body's nth value, and that value's column. The last step has no column.
func (s *survey) step(body, n int) stepKey {
	spots := s.spotsOf(body)
	from := int32(0)
	if n > 0 {
		from = spots[n-1].to
	}
	if n == len(spots) {
		return stepKey{text: s.bodies[body][from:]}
	}
	return stepKey{s.bodies[body][from:spots[n].from], spots[n].column}
}
