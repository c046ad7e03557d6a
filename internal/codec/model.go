package codec

import "sync"

// A model is a coder and the memory for all that it learns. Every call starts with an empty one.
type model struct {
	coder
	tallies  table[tally]
	cells    []cell
	excluded []cell
	nodes    []node
	series   table[series]
	latest   table[reading]
	contexts uint64
}

var models = sync.Pool{New: func() any { return new(model) }}

// newModel prepares for about size bytes of coded data.
func newModel(c coder, size int) *model {
	m, _ := models.Get().(*model)
	m.coder, m.contexts, m.cells, m.nodes = c, 0, m.cells[:0], append(m.nodes[:0], node{})
	m.tallies.reset(min(size, 1<<18))
	m.series.reset(0)
	m.latest.reset(0)
	return m
}

// release gives the memory back for another call, unless there is unusually much of it.
func (m *model) release() {
	if m.data = nil; m.work < maxWork/4 {
		models.Put(m)
	}
}

// newContext is unlike any other of this model.
func (m *model) newContext() context {
	m.contexts++
	return context(0).with(m.contexts)
}

// A lexicon is a vocabulary of keys, each with a value.
type lexicon[K comparable, V any] struct {
	vocabulary
	symbols map[K]symbol // only when encoding
	values  []V
}

// code codes a key's symbol. If it is new, the caller spells it out and sets its value.
func (l *lexicon[K, V]) code(m *model, key K, contexts ...context) (s symbol, isNew bool) {
	if !m.decoding {
		s = l.intern(key)
	}
	if s, isNew = m.choose(&l.vocabulary, s, contexts...); isNew {
		l.values = append(l.values, *new(V))
	}
	return s, isNew
}

func (l *lexicon[K, V]) intern(key K) symbol {
	s, ok := l.symbols[key]
	if !ok {
		if l.symbols == nil {
			l.symbols = map[K]symbol{}
		}
		s = l.size()
		l.symbols[key] = s
	}
	return s
}
