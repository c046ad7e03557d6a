package wire

import (
	"errors"

	"lifeboat/internal/format/checkpoint"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// Bounds on one batch of writes. A batch may pass MaxBatchBytes by its last event.
const (
	MaxBatch      = 2048
	MaxBatchBytes = 512 << 10
	// MaxUnanswered is how many writes may await receipts before a phone stops sending unasked.
	MaxUnanswered = 64
	// MaxUnasked is how many writes it may send unasked in one batch.
	MaxUnasked = 16
)

// Submit carries a phone's writes, oldest first. A few small ones go unasked; the rest wait for an AskOutbox.
// A picture goes bare, and waits for an AskBlob.
type Submit struct {
	_             struct{} `cbor:",toarray"`
	Count         int
	Index, Bodies []byte
	More          bool // others wait behind these
	// Posts makes posts of some writes of the last one's boot, which then need not be sent again. Only an unasked batch has any.
	Posts []PostSignature
}

// NewSubmit packs events.
func NewSubmit(events []event.Event, effort codec.Effort) *Submit {
	if len(events) == 0 {
		return &Submit{}
	}
	index, bodies := codec.EncodeEvents(events, effort)
	return &Submit{Count: len(events), Index: index, Bodies: bodies}
}

// Events unpacks the batch.
func (s *Submit) Events() ([]event.Event, error) {
	if s.Count == 0 {
		return nil, nil
	}
	if s.Count < 0 || s.Count > MaxBatch {
		return nil, errors.New("a batch with too many writes")
	}
	return codec.DecodeEvents(s.Index, s.Bodies, s.Count, MaxBatchBytes+event.MaxPicture)
}

// Waiting says that the phone has writes that are too many or too large to send unasked.
type Waiting struct {
	_ struct{} `cbor:",toarray"`
	// Again is set if the phone has said so already, and only adds that someone has just written on it.
	Again bool
}

// SetAside says that the server will not stamp one event. The phone keeps it where staff can see it.
type SetAside struct {
	_       struct{} `cbor:",toarray"`
	Boot    uint64
	Counter uint32
	Reason  string
}

// Runs carries history, either way. A phone acknowledges it once it is durable.
type Runs struct {
	_    struct{} `cbor:",toarray"`
	Runs []run.Run
	// Outlines are further runs, of the phone's own writes, which it is asked to keep if it has ample room.
	Outlines []run.Outline
	// Receipt is the positions of the phone's own writes that the server now holds. The runs name them.
	Receipt event.Spans
	Keep    bool // the phone is asked to add the runs to its duty
	// AckLater lets the acknowledgement wait for the phone's next message. A slow phone's turns are dear.
	AckLater bool
	// Anchored is some positions whose index the server does not rely on, so that a full phone may drop it.
	Anchored event.Spans
}

// Ack says what the phone has just made durable.
type Ack struct {
	_        struct{} `cbor:",toarray"`
	Runs     []Held
	Declined bool // it had no room for what it was asked to keep
	Roster   roster.Vector
	Free     *int64 // as in a Report; nil if no runs came
}

// Held is one acknowledged run.
type Held struct {
	_     struct{}    `cbor:",toarray"`
	Span  event.Spans // one span
	Parts run.Parts
	Kept  bool
}

// Safe tells a phone which of its writes are on enough phones.
type Safe struct {
	_         struct{} `cbor:",toarray"`
	Positions event.Spans
	// Widespread is how far the server's entries are on enough phones to outlive a raid, or zero.
	Widespread event.Position
}

// Plan answers a wish to sync. What is new follows, and then Synced.
type Plan struct {
	_             struct{}    `cbor:",toarray"`
	Keep, Release event.Spans // of its duty
	Trims         []share.Trim
	DropOthers    event.Spans // its shares of these under other seals may go
	Forget        event.Spans // these are safe in shares and too old to stay readable
}

// Synced ends a sync.
type Synced struct {
	_        struct{} `cbor:",toarray"`
	Standing string   // the site's
	AsOf     int64    // the server's clock when the plan was made, in Unix milliseconds
	Lean     bool     // it brought only shares, so what the phone can read is no newer than it was
	More     bool     // there are more shares to send or to cut, so the phone should sync again at once
	// Checkpoint is the server's newest, unless the client has it.
	Checkpoint *checkpoint.Issue
}

// Anchored tells a phone, in a sync, of more positions whose index the server does not rely on.
type Anchored struct {
	_         struct{} `cbor:",toarray"`
	Positions event.Spans
}

func (*Anchored) kind() byte { return 200 }
