package wire

func (*Echo) kind() byte { return 28 }

func init() { register[Echo]() }

// Echo dates a phone's word by its server's clock, however long either's messages take. The server sends one now and
// then. A phone returns the last that it got, to say that it has sent every write that it has.
type Echo struct {
	_    struct{} `cbor:",toarray"`
	Sent int64    // when the server sent it, in milliseconds after its last Welcome, which stands for an echo of zero
	Held int64    // how many milliseconds the phone has had it
}
