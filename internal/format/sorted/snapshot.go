package sorted

import (
	"slices"
	"strings"
)

// A Snapshot is a map at one moment. It must be closed.
type Snapshot struct {
	changes []pair
	tables  []*table
}

// Snapshot returns the map as it is now.
func (m *Map) Snapshot() *Snapshot {
	for _, t := range m.tables {
		t.readers.Add(1)
	}
	return &Snapshot{changes: m.orderedChanges(), tables: m.tables}
}

// Close lets a later Save delete the files that only this snapshot needed.
func (s *Snapshot) Close() {
	for _, t := range s.tables {
		t.readers.Add(-1)
	}
}

// Scan visits the keys that start with a prefix, in order, until visit fails. Values must not be changed.
func (s *Snapshot) Scan(prefix string, visit func(key string, value []byte) error) error {
	return merge(s.changes, s.tables, prefix, func(p pair) error {
		if p.value == nil {
			return nil
		}
		return visit(p.key, p.value)
	})
}

// A pair with a nil value is a deletion.
type pair struct {
	key   string
	value []byte
}

// from drops the pairs whose keys come before one.
func from(pairs []pair, key string) []pair {
	i, _ := slices.BinarySearchFunc(pairs, key, func(p pair, key string) int { return strings.Compare(p.key, key) })
	return pairs[i:]
}

// A cursor walks one table, or the changes, a block at a time.
type cursor struct {
	pairs  []pair // the rest of the present block
	table  *table
	blocks []block // the rest of the table
}

// fill reads on until the cursor has a pair that is not before the prefix, or has reached its end.
func (c *cursor) fill(prefix string) error {
	for len(c.pairs) == 0 && len(c.blocks) > 0 {
		pairs, err := c.table.read(c.blocks[0])
		if err != nil {
			return err
		}
		c.pairs, c.blocks = from(pairs, prefix), c.blocks[1:]
	}
	return nil
}

// merge visits the newest pair of each key that has a prefix, deletions included. The tables are the newest first.
func merge(changes []pair, tables []*table, prefix string, visit func(pair) error) error {
	cursors := []*cursor{{pairs: from(changes, prefix)}}
	for _, t := range tables {
		index, err := t.index()
		if err != nil {
			return err
		}
		cursors = append(cursors, &cursor{table: t, blocks: index.from(prefix)})
	}
	for {
		var least *pair
		for _, c := range cursors {
			if err := c.fill(prefix); err != nil {
				return err
			}
			if len(c.pairs) > 0 && (least == nil || c.pairs[0].key < least.key) {
				least = &c.pairs[0]
			}
		}
		if least == nil || !strings.HasPrefix(least.key, prefix) {
			return nil
		}
		for _, c := range cursors {
			if len(c.pairs) > 0 && c.pairs[0].key == least.key {
				c.pairs = c.pairs[1:]
			}
		}
		if err := visit(*least); err != nil {
			return err
		}
	}
}
