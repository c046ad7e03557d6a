package wire

import "time"

func (*Begun) kind() byte { return 27 }

func init() { register[Begun]() }

const (
	// MaxStarts is how many unfinished downloads a client keeps.
	MaxStarts = 8
	// ResumeWithin is how long after a Begun the server may rely on it.
	ResumeWithin = 5 * time.Minute
)

// Begun is what a client has of the downloads that its earlier connections left unfinished.
type Begun struct {
	_      struct{} `cbor:",toarray"`
	Starts []Start
}

// A Start names the first bytes of a message. Any message of that size which begins with them can go on from there.
type Start struct {
	_     struct{} `cbor:",toarray"`
	Size  int      // of the whole message
	Bytes int
	Sum   Sum // of those bytes
}

// Begins reports whether a message has that start, and more.
func (s Start) Begins(message []byte) bool {
	return s.Size == len(message) && s.Bytes > 0 && s.Bytes < s.Size && SumOf(message[:s.Bytes]) == s.Sum
}

// Start names what has come.
func (a *Assembly) Start() Start { return Start{Size: a.size, Bytes: len(a.data), Sum: SumOf(a.data)} }
