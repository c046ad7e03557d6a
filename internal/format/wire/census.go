package wire

import (
	"encoding/binary"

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
	// Silences is the SumOfSilences of the last List that it had.
	Silences uint64
	// Ordinary is the phone's last list that was not early, if Have is. The next such list may differ far less from that one.
	Ordinary census.Edition
	// Offers says that Have is an earlier term's, and that the phone would lend it. Lent is that list, after a List that Borrows.
	Offers bool
	Lent   []byte
	// News is nil unless the phone's syncs are late.
	News *Following
}

// Lend puts a whole list in the request, unless it is too long for one message.
func (m *AskList) Lend(list *census.List) {
	if packed := PackChanges(list.Since(&census.List{})); len(packed) <= MaxMessage/2 {
		m.Lent = packed
	}
}

// LentChanges gives that list, as changes from an empty one.
func (m *AskList) LentChanges() (census.Changes, error) { return unpackChanges(m.Lent) }

// List answers AskList.
type List struct {
	_      struct{} `cbor:",toarray"`
	Packed []byte   // deflated changes; empty if the phone has the newest list
	AsOf   int64    // Unix milliseconds
	Waited int64    // how many milliseconds that was after the request came
	// Standing is the site's at that time. Unless it is "whole", the list may lack records from before then.
	Standing string
	// Silences is the phones that may hold doses which the server lacks.
	Silences []silence.Silence
	// SameSilences says that they are left out, since they are those that the phone has.
	SameSilences bool
	// Unsent changes whenever the Unsent of any Chart may have.
	Unsent uint64
	Term   event.Term // in which it was asked for
	// Borrows has the phone ask again, and lend the list that it has offered. Such an answer says nothing else.
	Borrows bool
	// News saves a round trip. It is nil unless it was asked for, and is short. The phone asks for whatever it leaves out.
	News *News
}

// SumOfSilences identifies a List's silences, which seldom change. It is zero if there are none.
func SumOfSilences(silences []silence.Silence) uint64 {
	if len(silences) == 0 {
		return 0
	}
	digest := event.Digest(pack.Encode(silences))
	return binary.BigEndian.Uint64(digest[:])
}

// AskCharts asks for charts that are behind and that nobody has open.
type AskCharts struct {
	_      struct{} `cbor:",toarray"`
	Charts []AskChart
	Urgent bool // as in AskNews
}

// Charts answers the first requests of an AskCharts: at least one, and all of them if they fit.
type Charts struct {
	_      struct{} `cbor:",toarray"`
	Charts []Chart
	Urgent bool // as it was asked for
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

// PackChanges gives a List's Packed.
func PackChanges(changes census.Changes) []byte { return pack.Deflate(pack.Encode(changes)) }

// Changes unpacks them.
func (l *List) Changes() (census.Changes, error) { return unpackChanges(l.Packed) }

func unpackChanges(packed []byte) (changes census.Changes, err error) {
	encoded, err := pack.Inflate(packed, MaxChart)
	if err != nil {
		return changes, err
	}
	return changes, pack.Decode(encoded, &changes)
}
