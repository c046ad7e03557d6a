package wire

// Elsewhere is a spare's answer to a Proof, and the end of the connection. It says where the leader is.
type Elsewhere struct {
	_   struct{} `cbor:",toarray"`
	URL string
}

func (*Elsewhere) kind() byte { return 52 }

func init() { register[Elsewhere]() }
