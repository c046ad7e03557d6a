package judge

import (
	"iter"

	"lifeboat/internal/model/event"
)

const blockSize = 1024

// stamps says which write has which position, as far as any phone was told. It is kept in blocks, so that a wild
// position from a faulty server costs little.
type stamps map[event.Position][]number

func blockOf(p event.Position) event.Position {
	return event.Position{Term: p.Term, Seq: p.Seq - p.Seq%blockSize}
}

func (s stamps) at(p event.Position) number {
	if block := s[blockOf(p)]; block != nil {
		return block[p.Seq%blockSize]
	}
	return 0
}

func (s stamps) set(p event.Position, n number) {
	if s[blockOf(p)] == nil {
		s[blockOf(p)] = make([]number, blockSize)
	}
	s[blockOf(p)][p.Seq%blockSize] = n
}

// within yields the known stamps among some positions, in order.
func (s stamps) within(spans event.Spans) iter.Seq2[event.Position, number] {
	return func(yield func(event.Position, number) bool) {
		for _, span := range spans {
			for p := span.First(); p.Seq <= span.To; {
				block := s[blockOf(p)]
				end := min(span.To, blockOf(p).Seq+blockSize-1)
				for ; block != nil && p.Seq <= end; p.Seq++ {
					if n := block[p.Seq%blockSize]; n != 0 && !yield(p, n) {
						return
					}
				}
				p.Seq = end + 1
			}
		}
	}
}
