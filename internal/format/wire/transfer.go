package wire

import (
	"crypto/sha256"
	"errors"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A transfer carries one long message in chunks. Coming up, it starts with an Ask of some kind. The client makes its
// answer, and then sends whichever bytes of it the server reads. Going down, the server sends chunks in order.

// MaxAnswers is how many answers about history a client keeps at once, for the server to read.
const MaxAnswers = 4

// Ask starts a transfer of plain history from a holder. The answer is a Runs message.
type Ask struct {
	_     struct{} `cbor:",toarray"`
	Read  Read
	Spans event.Spans // within one page
	// Level is the least that a run must hold to be of use: Index, Index|Essential, Whole or Sliced.
	Level run.Parts
	// Seal and Have are a run that the server holds some parts of. They are not sent again.
	Seal uint64
	Have run.Parts
	// Lacking is, for slices of the run with that seal, the chains that the server lacks.
	Lacking run.ChainSet
	// Portion asks for no more of each slice than the holder's portion.
	Portion bool
}

// MaxPagesAsked is the most pages that one AskSymbols may name.
const MaxPagesAsked = 64

// AskSymbols starts a transfer of a phone's shares of one layer of some pages. The answer is a Symbols message.
type AskSymbols struct {
	_      struct{} `cbor:",toarray"`
	Read   Read
	Pages  []SymbolsOfPage
	Layer  share.Layer
	Proofs bool // the shares must come with them
}

// SymbolsOfPage is what an AskSymbols wants of one page.
type SymbolsOfPage struct {
	_     struct{}    `cbor:",toarray"`
	Spans event.Spans // within that page
	Count int         // no share need have more symbols
}

// Symbols is the answer to AskSymbols.
type Symbols struct {
	_      struct{} `cbor:",toarray"`
	Shares []share.Share
	// Skipped is how many of the last pages the phone has left for another request, because its disk is slow or the
	// answer is large. It never skips the first.
	Skipped int
}

// AskOutbox starts a transfer of a phone's next batch of writes. The answer is a Submit message.
type AskOutbox struct {
	_    struct{} `cbor:",toarray"`
	Read Read
	Held event.Spans // stamped writes that need not be sent again
	Most int         // how many writes, if fewer than a full batch; holders have those that follow
}

// Read asks for some bytes of an answer, or as many of them as it has. A client answers reads in order.
type Read struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	From     int
	Bytes    int
}

// A Sum names an answer by its bytes. Holders of the same page give the same answer, so the server can read part of
// it from each, and go on from where a cut link left it.
type Sum [16]byte

// SumOf is the first half of the answer's SHA-256.
func SumOf(answer []byte) Sum {
	sum := sha256.Sum256(answer)
	return Sum(sum[:len(Sum{})])
}

// Chunk is some bytes of a transfer, either way.
type Chunk struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	From     int
	Size     int  // of the whole message; zero says that the client no longer has the answer
	Sum      *Sum // in the first chunk that answers an Ask; and in the first that goes on from a Start, that one's
	More     bool // a second chunk follows at once
	Data     []byte
}

// Got answers the server's chunks, or each pair of them.
type Got struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint32
	Spread   int64 // microseconds between the two of a pair
}

// Bytes that fill two packets go as two chunks, of which the first fits in one packet. The time between them shows how
// fast the phone's radio is.
const (
	leastPair = 2 * 1460
	firstPart = 256
	mostRead  = MaxMessage / 2
)

// Chunks cuts what a read asks for out of a message.
func Chunks(r Read, message []byte) []*Chunk {
	from := min(max(r.From, 0), len(message))
	data := message[from:]
	data = data[:min(max(r.Bytes, 0), len(data), mostRead)]
	first := &Chunk{Transfer: r.Transfer, From: from, Size: len(message), Data: data}
	if len(data) < leastPair {
		return []*Chunk{first}
	}
	first.Data = data[:firstPart]
	first.More = true
	return []*Chunk{first, {Transfer: r.Transfer, From: from + firstPart, Size: len(message), Data: data[firstPart:]}}
}

// An Assembly gathers chunks that come in order.
type Assembly struct {
	data []byte
	size int
}

// Len is how many bytes have come.
func (a *Assembly) Len() int { return len(a.data) }

// Add takes the next chunk, and returns the message once it is complete.
func (a *Assembly) Add(c *Chunk) (Message, error) {
	if a.data == nil {
		a.size = c.Size
		a.data = make([]byte, 0, min(max(c.Size, 0), MaxMessage))
	}
	if len(c.Data) == 0 || c.Size != a.size || c.Size > MaxTransfer || c.From != len(a.data) || c.From+len(c.Data) > c.Size {
		return nil, errors.New("a chunk that does not fit its transfer")
	}
	a.data = append(a.data, c.Data...)
	if len(a.data) < a.size {
		return nil, nil
	}
	return Decode(a.data)
}
