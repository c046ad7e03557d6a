package wire

import "lifeboat/internal/format/stretch"

func (*AskStamped) kind() byte { return 183 }
func (*Stamped) kind() byte    { return 184 }

func init() {
	register[AskStamped]()
	register[Stamped]()
}

// MaxAskedStamped is the most writes that one AskStamped names.
const MaxAskedStamped = 1024

// AskStamped asks a server which of some writes are in its history. An app has had them from colleagues, with no stamp.
type AskStamped struct {
	_   struct{} `cbor:",toarray"`
	IDs stretch.Ranges
}

// Stamped answers AskStamped.
type Stamped struct {
	_   struct{} `cbor:",toarray"`
	IDs stretch.Ranges
}
