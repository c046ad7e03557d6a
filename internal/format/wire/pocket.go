package wire

func (*CopiedLocked) kind() byte { return 185 }

func init() { register[CopiedLocked]() }

// CopiedLocked says that the phone woke by itself for the sync that has just ended, with its screen off and on its battery.
type CopiedLocked struct {
	_ struct{} `cbor:",toarray"`
}
