package wire

import (
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/event"
)

const (
	// MaxAccesses is the most entries in one [Accesses].
	MaxAccesses = 256
	// LogBatchBytes is about the most that one [LogSegments] carries. It is small, since these messages are not paced.
	LogBatchBytes = 16 << 10
)

// LogHeld says what a client has of the access log. It answers a server's LogSegments, and follows a welcome unless it
// would be empty.
type LogHeld struct {
	_       struct{} `cbor:",toarray"`
	Held    event.Spans
	Full    bool // it has had no room for a segment
	Waiting bool // it has entries of its own that it has not sent
}

// AskLog asks a client for the segments that have some entries.
type AskLog struct {
	_      struct{} `cbor:",toarray"`
	Wanted event.Spans
}

// LogSegments are for a client to keep, or are its answer to an AskLog.
type LogSegments struct {
	_        struct{} `cbor:",toarray"`
	Segments []access.Segment
}

// Accesses is the oldest of a phone's own entries that it has not sent on this connection.
type Accesses struct {
	_       struct{} `cbor:",toarray"`
	Entries []access.Entry
	Numbers []uint64 // the phone's own, one for each entry
	Through uint64   // the phone's own number for the last of them
}

// AskAccesses lets a phone send one Accesses, now or when it next has an entry.
type AskAccesses struct {
	_ struct{} `cbor:",toarray"`
}

// AccessesSafe lets a phone delete its own entries, up to a number that it has sent.
type AccessesSafe struct {
	_       struct{} `cbor:",toarray"`
	Through uint64
}

func (*LogHeld) kind() byte      { return 174 }
func (*AskLog) kind() byte       { return 175 }
func (*LogSegments) kind() byte  { return 176 }
func (*Accesses) kind() byte     { return 177 }
func (*AskAccesses) kind() byte  { return 178 }
func (*AccessesSafe) kind() byte { return 179 }

func init() {
	register[LogHeld]()
	register[AskLog]()
	register[LogSegments]()
	register[Accesses]()
	register[AskAccesses]()
	register[AccessesSafe]()
}
