package wire

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// HeldIDs names events that are held for review. A leader offers them to a mirror, which answers with those that it lacks.
type HeldIDs struct {
	_   struct{} `cbor:",toarray"`
	IDs []event.ID
}

// HeldEvents gives a mirror some of those.
type HeldEvents struct {
	_     struct{} `cbor:",toarray"`
	Batch Submit
}

// VoidsOf is the messages that give the event at each of some void positions.
func VoidsOf(void map[event.Position]event.ID) (all []Message) {
	for some := range slices.Chunk(slices.SortedFunc(maps.Keys(void), event.Position.Compare), MaxBatch) {
		var m Voids
		for _, at := range some {
			m.Stamps = append(m.Stamps, VoidStamp{At: at, ID: void[at]})
		}
		all = append(all, &m)
	}
	return all
}

func (*HeldIDs) kind() byte    { return 233 }
func (*HeldEvents) kind() byte { return 234 }

func init() {
	register[HeldIDs]()
	register[HeldEvents]()
}
