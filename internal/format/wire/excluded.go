package wire

import (
	"maps"
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// Excluded is the runs that a client keeps apart, because a server's revocation has put them out of the history, or
// because they are dockets.
type Excluded struct {
	_     struct{} `cbor:",toarray"`
	Marks []runstore.Mark
	Spans event.Spans // the positions that they name
}

// AskExcluded starts a transfer of some excluded runs, whose answer is a Runs message in chunks.
// The client sends the first of them, and as many more as make a modest answer.
type AskExcluded struct {
	_     struct{} `cbor:",toarray"`
	Read  Read
	Marks []runstore.Mark
}

// DropExcluded releases excluded runs, once every event of theirs is in the history and safe.
type DropExcluded struct {
	_     struct{} `cbor:",toarray"`
	Marks []runstore.Mark
}

// Voids goes before the held events that a mirror hands over, and says where a revoked server had stamped them.
type Voids struct {
	_      struct{} `cbor:",toarray"`
	Stamps []VoidStamp
}

// A VoidStamp is one of them.
type VoidStamp struct {
	_  struct{} `cbor:",toarray"`
	At event.Position
	ID event.ID
}

func (*Voids) kind() byte        { return 53 }
func (*AskExcluded) kind() byte  { return 50 }
func (*DropExcluded) kind() byte { return 51 }

func init() {
	register[AskExcluded]()
	register[DropExcluded]()
	register[Voids]()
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
