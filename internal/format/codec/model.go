package codec

import "slices"

// A model is a coder and the memory for all that it learns.
type model struct {
	coder
	tallies  table[tally]
	cells    []cell
	excluded []cell
	live     []uint8 // for the symbols of any vocabulary: 0 while one is excluded, and otherwise 1
	nodes    []node
	contexts uint64
}

// restart forgets everything, but keeps the memory.
func (m *model) restart(c coder) {
	m.coder = c
	m.contexts = 0
	m.cells = m.cells[:0]
	m.nodes = append(m.nodes[:0], node{})
	m.tallies.reset(64)
}

// newContext is unlike any other of this model.
func (m *model) newContext() context {
	m.contexts++
	return context(0).with(m.contexts)
}

// A lexicon is a vocabulary of keys, each with a value.
type lexicon[K comparable, V any] struct {
	vocabulary
	symbols map[K]int // only when encoding
	values  []V
}

// code codes a key, and returns its symbol. If it is new, the caller spells it out and sets its value.
func (l *lexicon[K, V]) code(m *model, key K, contexts ...context) (s symbol, isNew bool) {
	if !m.decoding {
		s = symbol(numberOf(&l.symbols, key))
	}
	s, isNew = m.choose(&l.vocabulary, s, contexts...)
	if isNew {
		l.values = append(l.values, *new(V))
	}
	return s, isNew
}

// numberOf numbers keys from 0, in order of first appearance.
func numberOf[K comparable](numbers *map[K]int, key K) int {
	n, ok := (*numbers)[key]
	if !ok {
		if *numbers == nil {
			*numbers = map[K]int{}
		}
		n = len(*numbers)
		(*numbers)[key] = n
	}
	return n
}

// resize makes a slice n long. What it gains may hold old values.
func resize[T any](s []T, n int) []T { return slices.Grow(s, max(0, n-len(s)))[:n] }

// zeroed makes a slice n long, and clears it.
func zeroed[T any](s []T, n int) []T { return append(s[:0], make([]T, n)...) }

// carve cuts n values from an arena. When that runs out, it makes another with room for spare more.
func carve[T any](arena *[]T, n, spare int) []T {
	if len(*arena) < n || *arena == nil {
		*arena = make([]T, n+spare)
	}
	cut := (*arena)[:n:n]
	*arena = (*arena)[n:]
	return cut
}
