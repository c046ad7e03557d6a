package wire

import (
	"lifeboat/internal/format/run"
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

// KeepDocket asks a phone to keep a docket among its excluded runs. If it has the room, its next report has the mark.
type KeepDocket struct {
	_   struct{} `cbor:",toarray"`
	Run run.Run
}

// Voids goes before held events, to or from a mirror, and says where a revoked server had stamped them.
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
func (*KeepDocket) kind() byte   { return 214 }

func init() {
	register[KeepDocket]()
	register[AskExcluded]()
	register[DropExcluded]()
	register[Voids]()
}
