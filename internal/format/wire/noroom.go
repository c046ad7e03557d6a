package wire

func (*NoRoom) kind() byte { return 120 }

func init() { register[NoRoom]() }

// NoRoom answers a Welcome, from a phone that cannot write to its disk and so cannot record the term. It only hands
// over what it had stored, as a file would.
type NoRoom struct {
	_ struct{} `cbor:",toarray"`
}
