package wire

import (
	"encoding/binary"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A Detail is how much a phone wants of its ward's entries.
type Detail uint8

// The details, from the least to the most. Care is all but notes and vital signs.
const (
	OutlineOnly Detail = iota // enough for a phone that has the care as posts to tell that it has it all
	CareOnly
	Everything
)

// AskNews asks for the entries at some positions that are on the charts in use of the phone's ward.
type AskNews struct {
	_      struct{} `cbor:",toarray"`
	Of     event.Spans
	Detail Detail
	// Charts limits CareOnly to those, unless it is empty.
	Charts []event.Entity
	// Urgent says that doses are in doubt until the answer comes. A phone has one request of each sort on its way at a time.
	Urgent bool
}

// News answers AskNews. It is not a copy, and claims nothing: the list of charts in use shows whatever it has left out.
type News struct {
	_       struct{}    `cbor:",toarray"`
	Term    event.Term  // in which it was asked for
	Of      event.Spans // the first of the positions that were asked for; the phone asks again for the rest
	Detail  Detail
	Urgent  bool
	Batches []Batch
	Outline []byte // deflated; empty with Everything
}

func (*AskNews) kind() byte { return 238 }
func (*News) kind() byte    { return 239 }

func init() {
	register[AskNews]()
	register[News]()
}

// An Outline says what each chart has at some positions, without the entries.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Charts []ChartOutline
	// Writes has the id of each phone's record of care at those positions, and none that is not at one of them.
	// It is given only with OutlineOnly.
	Writes stretch.Ranges
}

// A ChartOutline is one chart's part of an Outline.
type ChartOutline struct {
	_       struct{} `cbor:",toarray"`
	Entity  event.Entity
	Numbers event.Spans // of its entries, as in a census.Tally
	Care    uint64      // the sum of the CareMarks of those that are care; zero with CareOnly, which brings them
}

// Tally is the entries that the outline speaks for.
func (o ChartOutline) Tally() census.Tally { return census.Tally{Held: o.Numbers} }

// CareMark is the same for a post and for its stamped copy, and differs for any other record.
func CareMark(e *event.Event) uint64 {
	marked := event.Event{ID: e.ID, Time: e.Time, Kind: e.Kind, Body: e.Body}
	digest := event.Digest(marked.Append(nil))
	return binary.BigEndian.Uint64(digest[:])
}

// PackOutline sets the message's outline.
func (n *News) PackOutline(o Outline) { n.Outline = pack.Deflate(pack.Encode(o)) }

// UnpackOutline gives it back.
func (n *News) UnpackOutline() (o Outline, err error) {
	if len(n.Outline) == 0 {
		return o, nil
	}
	encoded, err := pack.Inflate(n.Outline, MaxChart)
	if err == nil {
		err = pack.Decode(encoded, &o)
	}
	if err == nil && !o.Writes.Valid() {
		err = event.ErrMalformed
	}
	return o, err
}
