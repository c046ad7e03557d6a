package wire

import (
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
)

// AskDirectory starts a transfer of some of the directory. The answer is a Directory message.
type AskDirectory struct {
	_      struct{} `cbor:",toarray"`
	Read   Read
	Wanted directory.Holding
}

// Directory carries parts of the directory, either way. A phone's next report says which it has kept.
type Directory struct {
	_           struct{} `cbor:",toarray"`
	Parts       []directory.Part
	Checkpoints []checkpoint.Issue // only coming up
}

func (*AskDirectory) kind() byte { return 80 }
func (*Directory) kind() byte    { return 81 }

func init() {
	register[AskDirectory]()
	register[Directory]()
}
