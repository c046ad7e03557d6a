package wire

import (
	"crypto/sha256"
	"errors"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
)

// Ask starts a transfer of history from a holder, whose answer is a Runs message in chunks.
type Ask struct {
	_     struct{} `cbor:",toarray"`
	Grant Grant
	Spans event.Spans // within one page
	// Level is the least that a run must hold to be of use: Index, Index|Essential, Whole or Sliced.
	Level run.Parts
	// Seal and Have are a run that the server holds some parts of. They are not sent again.
	Seal uint64
	Have run.Parts
	// Lacking is, for slices of the run with that seal, the chains that the server lacks.
	Lacking run.ChainSet
}

// AskOutbox starts a transfer of a phone's next batch of writes, whose answer is a Submit message in chunks.
type AskOutbox struct {
	_     struct{} `cbor:",toarray"`
	Grant Grant
	Held  event.Spans // stamped writes that need not be sent again
}

// Grant lets a phone send more bytes of a transfer. A grant of none cancels it.
type Grant struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	Bytes    int
}

// Chunk is the next bytes of a transfer, either way.
type Chunk struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	Left     int // how many bytes follow these
	Data     []byte
}

// Revision is how much of this version of the protocol a client knows. From 1, it understands Resume, and expects
// no second receipt for a write that it reported as stamped.
const Revision = 1

// Got acknowledges a chunk from the server. For transfer 0, which every server ignores unless it knows better,
// Bytes is the client's Revision.
type Got struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	Bytes    int
}

// Resume goes before an Ask or AskOutbox, with what came of earlier answers that were cut. If the answer starts with
// any of them, the client sends Resume back with that one alone, and then only the rest.
type Resume struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	Prefixes []Prefix
}

// A Prefix names the first bytes of a message.
type Prefix struct {
	_   struct{} `cbor:",toarray"`
	Len int
	Sum event.Hash
}

// PrefixOf names some bytes.
func PrefixOf(data []byte) Prefix { return Prefix{Len: len(data), Sum: sha256.Sum256(data)} }

// Starts reports whether a message begins with the prefix, and has more.
func (p Prefix) Starts(message []byte) bool {
	return p.Len > 0 && p.Len < len(message) && PrefixOf(message[:p.Len]) == p
}

// minSplit is the smallest grant that is sent as two chunks.
const minSplit = 2 << 10

// Chunks takes up to n bytes off the front of data, and returns them as messages with what is left. A grant is
// sent as two chunks back to back, since the time between them shows how fast the phone's radio is.
func Chunks(transfer uint32, data []byte, n int) (chunks []*Chunk, rest []byte) {
	n = min(n, len(data), MaxMessage)
	sizes := []int{n}
	if n >= minSplit {
		sizes = []int{n / 2, n - n/2}
	}
	for _, size := range sizes {
		chunks = append(chunks, &Chunk{Transfer: transfer, Left: len(data) - size, Data: data[:size]})
		data = data[size:]
	}
	return chunks, data
}

// An Assembly gathers the chunks of one transfer.
type Assembly struct {
	data []byte
	left int // zero before the first chunk
}

// Resumed is an assembly that already has its first bytes.
func Resumed(prefix []byte) Assembly { return Assembly{data: prefix} }

// Bytes is what has come.
func (a *Assembly) Bytes() []byte { return a.data }

// Add takes the next chunk, and returns the message once it is complete.
func (a *Assembly) Add(c *Chunk) (Message, error) {
	if len(c.Data) == 0 || c.Left < 0 || c.Left > MaxTransfer-len(a.data) || a.left > 0 && c.Left != a.left-len(c.Data) {
		return nil, errors.New("a chunk that does not fit its transfer")
	}
	if a.data == nil {
		a.data = make([]byte, 0, min(len(c.Data)+c.Left, MaxMessage))
	}
	if a.data, a.left = append(a.data, c.Data...), c.Left; a.left > 0 {
		return nil, nil
	}
	return Decode(a.data)
}
