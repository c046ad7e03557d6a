package post

import (
	"bytes"
	"cmp"
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// Limits on a Row and an Answer.
const (
	MaxUnsaved = 64 // ranges
	MaxRecent  = 16
	MaxListed  = 64
)

// A Row is a phone's own statement of what its silence would mean, if that began now. The phone signs one only when that changes.
type Row struct {
	_      struct{} `cbor:",toarray"`
	Phone  event.PhoneID
	Number uint64 // it rises with each of the phone's rows, across restarts; zero stands for no row
	Ward   string // as the phone knows it
	Fixed  bool   // it is on a charger, so to hear it says nothing of whether the phones in staff's hands can be heard
	// PutAway says that nothing will be recorded on the phone before it has signed another row. Only then are the next three set.
	PutAway bool
	// Saved is the last position of its writes that are safe, and Unsaved is the rest of its writes.
	Saved   event.Position
	Unsaved stretch.Ranges
	// Recent is the newest records of care among those, so that a reader can tell if its hub has dropped one.
	Recent    []Recent
	Signature trust.Signature
}

// Recent names one of a phone's posts on one topic.
type Recent struct {
	_       struct{} `cbor:",toarray"`
	Topic   Topic
	Boot    uint64
	Counter uint32
}

// Signed gives the row with its phone's signature.
func (r Row) Signed(site trust.Key, phone trust.Secret) Row {
	r.Signature = phone.Sign(trust.ForRow, r.message(site))
	return r
}

// SignedBy reports whether the row is within its limits, and has the signature of a key.
func (r Row) SignedBy(site, phone trust.Key) bool {
	return len(r.Unsaved) <= MaxUnsaved && len(r.Recent) <= MaxRecent && r.Unsaved.Valid() && phone.Signed(trust.ForRow, r.message(site), r.Signature)
}

func (r Row) message(site trust.Key) []byte {
	r.Signature = trust.Signature{}
	return slices.Concat(site[:], pack.Encode(r))
}

// Compare orders one phone's rows, the newest last. A copy of a phone can repeat a number. The row that is in use is then the newer.
func (r Row) Compare(other Row) int {
	if r.Number == other.Number && r.PutAway != other.PutAway {
		if r.PutAway {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(r.Number, other.Number), bytes.Compare(r.Signature[:], other.Signature[:]))
}

// SaysTheSame reports whether two rows differ at most in their numbers, their signatures, and what follows from Unsaved.
func (r Row) SaysTheSame(other Row) bool {
	return r.Ward == other.Ward && r.Fixed == other.Fixed && r.PutAway == other.PutAway && r.Saved == other.Saved && slices.Equal(r.Unsaved, other.Unsaved)
}
