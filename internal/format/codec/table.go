package codec

import "math/bits"

// A context names a situation in which something is coded. It is a hash, and never zero.
type context uint64

const golden = 0x9e3779b97f4a7c15

// with narrows a context by one more fact.
func (c context) with(fact uint64) context {
	return context((bits.RotateLeft64(uint64(c), 29)+fact)*golden | 1)
}

// pair is a context for two numbers alone. The top bit of the first is ignored; otherwise no two pairs share one.
func pair(a, b uint32) context { return context((uint64(a)<<33 | uint64(b)<<1 | 1) * golden) }

// withText narrows a context by each byte of s.
func (c context) withText(s string) context {
	for i := range len(s) {
		c = c.with(uint64(s[i]))
	}
	return c
}

// A table keeps a value for each context. Unlike a map it hands out pointers to values that it holds in line,
// and emptying it costs what it is about to hold, not the most that it ever held.
type table[T any] struct {
	rows, spare []row[T]
	used        int
	shift       uint8
}

type row[T any] struct {
	key   context
	value T
}

// reset empties the table and sizes it for about n values.
func (t *table[T]) reset(n int) {
	size := bits.Len(uint(n) | 15)
	if cap(t.rows) < 1<<size {
		t.rows = make([]row[T], 1<<size)
	}
	t.rows = t.rows[:1<<size]
	t.used = 0
	t.shift = uint8(64 - size)
	clear(t.rows)
}

// reserve makes room for a few more calls of at. Earlier pointers go stale.
func (t *table[T]) reserve() {
	if 2*t.used >= len(t.rows) {
		t.grow()
	}
}

func (t *table[T]) grow() {
	t.rows, t.spare = t.spare, t.rows
	t.reset(len(t.spare))
	for i := range t.spare {
		if r := &t.spare[i]; r.key != 0 {
			*t.at(r.key) = r.value
		}
	}
}

// get is the context's value, or zero if it has none.
func (t *table[T]) get(key context) T {
	i := int(key >> t.shift)
	for t.rows[i].key != key && t.rows[i].key != 0 {
		i = (i + 1) & (len(t.rows) - 1)
	}
	return t.rows[i].value
}

// at finds the context's value, which starts as zero.
func (t *table[T]) at(key context) *T {
	for i := int(key >> t.shift); ; i = (i + 1) & (len(t.rows) - 1) {
		switch r := &t.rows[i]; r.key {
		case 0:
			r.key = key
			t.used++
			return &r.value
		case key:
			return &r.value
		}
	}
}
