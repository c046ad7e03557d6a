package codec

import (
	"encoding/binary"
	"testing"

	"lifeboat/internal/model/event"
)

// These benchmarks are simpler coders, for comparison.

func BenchmarkZstdBodies(b *testing.B) {
	perPart(b, func(part []*event.Entry) []byte { return zip(storeBodies(part)) })
}

func BenchmarkZstdBodiesByField(b *testing.B) {
	perPart(b, func(part []*event.Entry) []byte {
		s := newSurvey(part)
		s.findShapes()
		columns, spelt := make([][]byte, 2+len(s.columns)), symbol(0)
		for body, shape := range s.shapes {
			if columns[0] = binary.AppendUvarint(columns[0], uint64(shape)); shape == spelt {
				for n := range len(s.spotsOf(body)) + 1 {
					columns[1] = append(append(columns[1], s.step(body, n).text...), 0)
				}
				spelt++
			}
		}
		for _, v := range s.spots {
			columns[2+v.column.id] = append(append(columns[2+v.column.id], v.column.values[v.value]...), 0)
		}
		return zipColumns(columns)
	})
}

func BenchmarkZstdIndex(b *testing.B) {
	perEvent(b, func(run []event.Entry) func() int { return func() int { return len(zip(storeIndex(run))) } })
}

// BenchmarkZstdIndexByColumn leaves out what follows from an earlier entry: counters, counts, and an unchanged Seen.
func BenchmarkZstdIndexByColumn(b *testing.B) {
	perEvent(b, func(run []event.Entry) func() int {
		return func() int {
			columns, numbers, seen, last := make([][]byte, 10), [3]map[any]int{}, map[event.ID]event.Seen{}, run[0]
			put := func(column int, v int64) { columns[column] = binary.AppendVarint(columns[column], v) }
			refer := func(set int, key any, spelling []byte) {
				known, n := len(numbers[set]), numberOf(&numbers[set], key)
				if put(set, int64(n)); n == known {
					columns[3+set] = append(columns[3+set], spelling...)
				}
			}
			for _, e := range run {
				refer(0, e.ID.OfBoot(), (&event.Event{ID: e.ID}).Append(nil))
				refer(1, e.Kind, []byte(e.Kind))
				for i, entity := range e.Entities {
					refer(2, entity, binary.AppendUvarint([]byte(entity.Type+entity.Key), uint64(e.Counts[i])))
				}
				put(6, e.Time-last.Time)
				put(7, e.Stamped-e.Time/1000)
				same := sameSeen(e.Seen, seen[e.ID.OfBoot()])
				if put(8, int64(one(same))); !same {
					columns[9] = e.Seen.Essential.Append(e.Seen.All.Append(columns[9]))
				}
				seen[e.ID.OfBoot()], last = e.Seen, e
			}
			return len(zipColumns(columns))
		}
	})
}

// zipColumns gives each large column a frame of its own, and the small ones one together.
func zipColumns(columns [][]byte) (data []byte) {
	var small []byte
	for _, column := range columns {
		if len(column) < 2048 {
			small = append(small, column...)
		} else {
			data = baselineZipper.EncodeAll(column, data)
		}
	}
	return baselineZipper.EncodeAll(small, data)
}

var baselineZipper = newZipper(zstdWindow, 1)
