package wire

import "lifeboat/internal/format/stretch"

// A device that is cloned with its memory gives one id to two writes. A server may have one of them, and a holder the other.
// The author's signatures tell them apart, and even a locked stretch shows those.

func (*ProveCarried) kind() byte  { return 196 }
func (*ProvedCarried) kind() byte { return 197 }

func init() {
	register[ProveCarried]()
	register[ProvedCarried]()
}

// MaxProvedStretches bounds one ProveCarried, which then fits in a message however many breaks they have.
const MaxProvedStretches = 32

// ProveCarried asks whether the server's writes are those that some stretches were signed for. The stretches are bare.
type ProveCarried struct {
	_         struct{} `cbor:",toarray"`
	Stretches []stretch.Stretch
}

// ProvedCarried answers that, with each stretch's mark.
type ProvedCarried struct {
	_               struct{} `cbor:",toarray"`
	Same, Differing []stretch.Mark
}
