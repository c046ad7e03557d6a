package wire

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// AskMissed asks another phone for the runs that a server sealed at some positions, when no server can be asked.
type AskMissed struct {
	_  struct{} `cbor:",toarray"`
	Of event.Spans
}

// Missed answers AskMissed with the first runs that the phone has over those positions, or with none.
type Missed struct {
	_    struct{} `cbor:",toarray"`
	Runs []run.Run
}

func (*AskMissed) kind() byte { return 240 }
func (*Missed) kind() byte    { return 241 }

func init() {
	register[AskMissed]()
	register[Missed]()
}
