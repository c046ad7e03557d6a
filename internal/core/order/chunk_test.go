package order

import (
	"testing"

	"lifeboat/internal/model/event"
)

func TestAChunkKeepsStampsAtAnyDistance(t *testing.T) {
	for _, about := range []uint32{1, 1 << 15, 1<<15 + 1, 1_000_000, event.MaxSeq} {
		c := newChunk(event.Position{Term: 1, Seq: about})
		var want [chunkSize]event.Position
		for i, away := range []int64{0, 1, -1, 1<<15 - 1, 1 - 1<<15, -1 << 15, 1 << 15, 1 << 16, -1 << 20, 1 << 30, 1 - event.MaxSeq, event.MaxSeq - 1} {
			if seq := int64(about) + away; seq >= 1 && seq <= event.MaxSeq {
				want[i] = event.Position{Term: 1, Seq: uint32(seq)}
				c.set(uint32(i), want[i])
			}
			for place := range uint32(chunkSize) {
				if got := c.at(place); got != want[place] {
					t.Fatalf("about %d, place %d has %v, want %v", about, place, got, want[place])
				}
			}
		}
	}
}
