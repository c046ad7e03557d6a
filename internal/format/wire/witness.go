package wire

import "lifeboat/internal/format/stretch"

// AskWitness asks a holder which writes of some seized phones it had before they were seized.
type AskWitness struct {
	_      struct{} `cbor:",toarray"`
	Seized int64    // as the roster has it
	// AgoMS is how long ago that was. The holder goes by this, so its clock need not agree with the server's.
	AgoMS int64
	IDs   stretch.Ranges
}

// Witness is those of the ids that the holder had by then.
type Witness struct {
	_      struct{} `cbor:",toarray"`
	Seized int64
	IDs    stretch.Ranges
}

func (*AskWitness) kind() byte { return 110 }
func (*Witness) kind() byte    { return 111 }

func init() {
	register[AskWitness]()
	register[Witness]()
}
