package wire

import (
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A Detail is how much a phone wants of its ward's entries.
type Detail uint8

// The details, from the least to the most. Care is all but notes and vital signs.
const (
	OutlineOnly Detail = iota // enough for a phone that has the care as posts to tell that it has it all
	CareOnly
	Everything
)

// FewPositions is the most of the whole site's positions that count as the news of a moment, and not as a backlog.
const FewPositions = 4096

// DetailFor is what a phone needs first of so many positions. It is told whether the phone has had its ward's posts, and
// whether notes and vital signs are to wait.
func DetailFor(positions int, posted, careFirst bool) Detail {
	switch {
	case positions <= FewPositions && !careFirst: // few entries code badly, so they are not sent twice
		return Everything
	case posted:
		return OutlineOnly
	}
	return CareOnly
}

// AskNews asks for the entries at some positions that are on the charts in use of the phone's ward.
type AskNews struct {
	_      struct{} `cbor:",toarray"`
	Of     event.Spans
	Detail Detail
	// Charts limits CareOnly to those, unless it is empty.
	Charts []event.Entity
	// Urgent says that doses are in doubt until the answer comes. A phone has one request of each sort on its way at a time.
	Urgent bool
	// List is the phone's newest, by whose lines an outline names its charts.
	List census.Edition
}

// MaxChartsNamed is the most Charts in one AskNews.
const MaxChartsNamed = 1024

// Following asks, in an AskList, for news of the positions that the new list has gained.
type Following struct {
	_                 struct{} `cbor:",toarray"`
	Posted, CareFirst bool     // as in DetailFor
	// Also is the positions that earlier lists named, and that the phone has yet to ask for.
	Also event.Spans
}

// News answers AskNews. It is not a copy, and claims nothing: the list of charts in use shows whatever it has left out.
type News struct {
	_       struct{}    `cbor:",toarray"`
	Term    event.Term  // in which it was asked for
	Of      event.Spans // the first of the positions that were asked for; the phone asks again for the rest
	Detail  Detail
	Urgent  bool
	Batches []Batch // with OutlineOnly and few positions, the care that no post shows
	Outline []byte  // deflated; empty with Everything
}

func (*AskNews) kind() byte { return 238 }
func (*News) kind() byte    { return 239 }

func init() {
	register[AskNews]()
	register[News]()
}
