package wire

import (
	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// This file has the messages that are the same whether a phone's relay is a server or a hub. Package heard acts on them.

func (*Table) kind() byte     { return 144 }
func (*Confirm) kind() byte   { return 145 }
func (*Confirmed) kind() byte { return 146 }
func (*Goodbye) kind() byte   { return 147 }
func (*Calls) kind() byte     { return 61 }
func (*Called) kind() byte    { return 62 }

func init() {
	register[Table]()
	register[Confirm]()
	register[Confirmed]()
	register[Goodbye]()
	register[Calls]()
	register[Called]()
}

// Limits on those messages.
const (
	MaxEntries       = 512 // in one Table
	MaxConfirmTopics = 64
	MaxCalls         = 32 // in one Calls
)

// Table has the entries of the sender's table of who has been heard that the receiver is not known to have.
// It goes both ways on a link. A phone's own row is one such entry.
type Table struct {
	_ struct{} `cbor:",toarray"`
	// Clock is the site's time as the sender has it, in Unix milliseconds.
	Clock int64
	// Relays says that the sender keeps watch over every phone. Any other sender vouches only for its own entry.
	Relays bool
	// Lapsed says that the sender's watch has been broken since its last Table on this link.
	Lapsed   bool
	Entries  []Entry
	Progress *Progress // nil for no change
}

// An Entry is what is known of one phone. Its ages are in seconds before the message was sent, counting from 1. Zero is never.
type Entry struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Row   *post.Row // nil if the receiver has it already, or if there is none
	InUse bool      // it is left out, since it says only that the phone is in use, or a later one does
	// Number is that row's, or zero if there is none.
	Number uint64
	Heard  uint32 // how long ago the phone was last heard
	// Lapse is how long ago the last time ended, since then, in which no relay could have heard it.
	Lapse uint32
}

// Progress is how far a server had got, which tells a reader that it is behind even if every holder of those records has left.
type Progress struct {
	_ struct{} `cbor:",toarray"`
	// Settled is the positions, in the last few terms, that every open app has had time to fetch.
	Settled event.Spans
	// Outside is the later records of care from the API, which have no phone to speak for them.
	Outside []Outside
}

// Confirm asks a relay for all that is known of some charts, before care is recorded on them. The relay passes it on to
// other relays, and calls those of the phones that are in use.
type Confirm struct {
	_      struct{}      `cbor:",toarray"`
	Nonce  uint64        // it is random, so that no relay can have had it answered beforehand
	Asker  event.PhoneID // through a hub, the phone that answers are proved to
	Phones []event.PhoneID
	Topics []post.Topic
}

// Calls is the Confirms that have named a phone since its relay last called it. It answers with Called.
// A server may send none, and so ask only for an Echo.
type Calls struct {
	_     struct{} `cbor:",toarray"`
	Calls []Call
}

// A Call is a Confirm as one of its phones needs it.
type Call struct {
	_      struct{} `cbor:",toarray"`
	Nonce  uint64
	Asker  event.PhoneID
	Topics []post.Topic
}

// Called has one answer for each of some calls.
type Called struct {
	_       struct{} `cbor:",toarray"`
	Nonces  []uint64
	Answers post.Answers
}

// All gives each call's nonce with its answer.
func (m *Called) All(yield func(uint64, post.Answer) bool) {
	for i := range min(len(m.Nonces), len(m.Answers)) {
		if !yield(m.Nonces[i], m.Answers[i]) {
			return
		}
	}
}

// Answer answers the calls, as far as they are within the limits.
func (m *Calls) Answer(answer func(Call) post.Answer) *Called {
	called := &Called{}
	for _, call := range m.Calls[:min(len(m.Calls), MaxCalls)] {
		if len(call.Topics) <= MaxConfirmTopics {
			called.Nonces, called.Answers = append(called.Nonces, call.Nonce), append(called.Answers, answer(call))
		}
	}
	return called
}

// Call is what the Confirm's phones are sent.
func (m *Confirm) Call() Call { return Call{Nonce: m.Nonce, Asker: m.Asker, Topics: m.Topics} }

// Confirmed carries answers back the way that their Confirm came. There may be several for one.
type Confirmed struct {
	_       struct{} `cbor:",toarray"`
	Nonce   uint64
	Answers post.Answers
	// The rest is a server's, whose word needs no proof. So through a server, only the answers that list something are sent.
	Awaited []event.PhoneID // those that it has asked, and that have yet to answer
	Through event.Position  // the last that it knew of
}

// Goodbye says that a phone is stopping. It waits a moment for its relay to send the message back, which shows that its last row has arrived.
type Goodbye struct {
	_ struct{} `cbor:",toarray"`
}
