package unlock

// A Lock says who can open a server's disk. Each is tighter than the one before.
type Lock int

// The states of a disk.
const (
	// Open has the key on the disk, since too few phones could give it back.
	Open Lock = iota
	// EveryKit yields to the secret of the server's kit or of any before it, since some phones have only an earlier one.
	EveryKit
	// OwnKit yields only to the secret of the server's kit.
	OwnKit
)
