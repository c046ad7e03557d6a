// Package store says what the deciding code needs of a disk. Servers and phones use the same interface.
package store

import (
	"errors"
	"io"
)

// Why a read can fail. Only a failed checksum proves damage. Any other error, such as a device's, proves nothing about
// the record, and must never lead to its being deleted or written over: Read turns those into ErrUnreadable.
var (
	ErrMissing    = errors.New("no such record")
	ErrDamaged    = errors.New("the record is damaged")
	ErrUnreadable = errors.New("the record cannot be read just now")
)

// A Store keeps values under keys of up to 254 arbitrary bytes. Every method is safe for concurrent use,
// and none waits for a Sync that is under way. Values are never changed after Put or Get, by either side.
type Store interface {
	// Get returns exactly what was last put, or an error. It never returns damaged bytes.
	Get(key string) ([]byte, error)
	// Put is visible at once, and durable once a later Sync has returned nil. A crash before then
	// keeps such puts in order up to some point, each whole or not at all.
	Put(key string, value []byte)
	// Delete is visible at once. It reaches the disk only after every earlier Put is durable,
	// and a crash may undo it, even after a Sync.
	Delete(key string)
	// List returns every key with the length of its value.
	List() map[string]int
	// Sync makes earlier puts durable, and costs nothing if there are none. After an error,
	// such as a full disk, they stay pending and visible, and the next Sync tries again.
	Sync() error
	// Damage describes what was found broken, and skipped, since the store was opened.
	Damage() []string
}

// A Purger is a Store whose files can be cleared of what has been deleted or replaced.
type Purger interface {
	// Purge starts on that, for all the changes so far, once they are durable. It does not wait.
	Purge()
}

// Overhead is the most that a store may use on disk for a record, beyond its key and value: 24 bytes in the log, and 42 for encryption.
const Overhead = 24 + 42

// KeptPrefix begins the names of the files in a FileCache that would take minutes to recompute. A disk syncs those, so
// that a power cut seldom loses one. The ledger, which deletes any other file that it does not know, leaves them alone.
const KeptPrefix = "kept-"

// A FileCache keeps large files that can be recomputed. Nothing in it need survive a crash, and it checks
// nothing: its reader does. Every method is safe for concurrent use. Names are safe as file names.
type FileCache interface {
	// Put makes a file of all that write writes. A reader sees the old file or the new one.
	Put(name string, write func(io.Writer) error) error
	// Read returns exactly n bytes from offset off.
	Read(name string, off, n int) ([]byte, error)
	Delete(name string)
	// List returns every name with its file's length.
	List() map[string]int
}
