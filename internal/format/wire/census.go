package wire

import (
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
)

// AskList asks for the list of charts in use. A server answers once it is not rebuilding.
type AskList struct {
	_     struct{} `cbor:",toarray"`
	Have  census.Edition
	Fresh bool // the phone has been out of touch, so a list from a few seconds ago will not do
}

// List answers AskList.
type List struct {
	_      struct{} `cbor:",toarray"`
	Packed []byte   // deflated changes; empty if the phone has the newest list
	AsOf   int64    // Unix milliseconds
	// Standing is the site's at that time. Unless it is "whole", the list may lack records from before then.
	Standing string
	// Silences is the phones that may hold doses which the server lacks.
	Silences []silence.Silence
	// Unsent changes whenever the Unsent of any Chart may have.
	Unsent uint64
	Term   event.Term // in which it was asked for
}

// AskCharts asks for charts that are behind and that nobody has open.
type AskCharts struct {
	_      struct{} `cbor:",toarray"`
	Charts []AskChart
}

// Charts answers the first requests of an AskCharts: at least one, and all of them if they fit.
type Charts struct {
	_      struct{} `cbor:",toarray"`
	Charts []Chart
}

// MaxChartsAsked is the most requests in one AskCharts.
const MaxChartsAsked = 128

func (*AskList) kind() byte   { return 40 }
func (*List) kind() byte      { return 41 }
func (*AskCharts) kind() byte { return 42 }
func (*Charts) kind() byte    { return 43 }

func init() {
	register[AskList]()
	register[List]()
	register[AskCharts]()
	register[Charts]()
}

// Pack sets the message's changes.
func (l *List) Pack(changes census.Changes) { l.Packed = pack.Deflate(pack.Encode(changes)) }

// Changes unpacks them.
func (l *List) Changes() (changes census.Changes, err error) {
	encoded, err := pack.Inflate(l.Packed, MaxChart)
	if err != nil {
		return changes, err
	}
	return changes, pack.Decode(encoded, &changes)
}
