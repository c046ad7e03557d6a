package wire

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file has the messages between two phones. The one that dialled is the member, and the other is its hub. Either may
// also send Roster.

func (*PeerHello) kind() byte   { return 160 }
func (*PeerProof) kind() byte   { return 161 }
func (*Present) kind() byte     { return 162 }
func (*Crew) kind() byte        { return 163 }
func (*Offer) kind() byte       { return 164 }
func (*Forwards) kind() byte    { return 165 }
func (*Replies) kind() byte     { return 166 }
func (*Probe) kind() byte       { return 215 }
func (*Probed) kind() byte      { return 216 }
func (*ServerFound) kind() byte { return 217 }

func init() {
	for _, add := range []func(){
		register[PeerHello], register[PeerProof], register[Present], register[Crew], register[Offer], register[Forwards], register[Replies],
		register[Probe], register[Probed], register[ServerFound],
	} {
		add()
	}
}

// Limits on what one phone may send another.
const (
	MaxPart  = 16 << 10 // bytes of a Part
	MaxNamed = 64       // phones in any list
)

// PeerHello is the first message from each end. Its shape is the same in every version.
type PeerHello struct {
	_       struct{} `cbor:",toarray"`
	Version int
	Nonce   Nonce
}

// PeerProof says who the sender is. It signs both hellos, its own end of the link, the link's binding and the site.
type PeerProof struct {
	_         struct{} `cbor:",toarray"`
	Phone     event.PhoneID
	Roster    roster.Vector
	Signature trust.Signature
}

// Present is a member's word that it is still there. The hub answers with Crew.
type Present struct {
	_    struct{} `cbor:",toarray"`
	Self Hub      // with no addresses if the member cannot listen
	// TooLong is the length of the shortest parcel that it has had no room for, or zero if it is not short of room.
	TooLong int
	// Holders is the phones that carry the member's writes. It wants to know which are in reach.
	Holders []event.PhoneID
	Idle    bool // it has a server, and only keeps the link ready
}

// Crew names the holders that a hub advises its members to use.
type Crew struct {
	_       struct{} `cbor:",toarray"`
	Holders []event.PhoneID
	// Hubs is the sender, and then the hubs that it is linked to itself. Groups that meet merge by this.
	Hubs []Hub
	// Here and Away answer a Present's Holders. Both are empty in a Crew that was not asked for.
	Here, Away []event.PhoneID
	Busy       bool // they write so fast that they should leave further copies to spreading, which batches them
	ShortOfAir bool // members should ask for few copies, and send nothing that can wait
}

// Probe asks a hub whether it is there. The hub answers at once with Probed.
type Probe struct {
	_ struct{} `cbor:",toarray"`
}

// Probed names the member's parcels for which the hub has yet to send some reply.
type Probed struct {
	_       struct{} `cbor:",toarray"`
	Pending []uint32
}

// ServerFound tells a hub's members that it has a server again, so that they look for one now.
type ServerFound struct {
	_ struct{} `cbor:",toarray"`
}

// A Part is some or all of a parcel, which is one encoded stretch.
type Part struct {
	_            struct{} `cbor:",toarray"`
	Parcel       uint32   // the author's number for it
	Offset, Size int      // where the part starts, and how long the whole parcel is
	Data         []byte
}

// Question is the number of no parcel. Such a part has encoded ranges of ids, and asks a holder which of them it has.
const Question = 0

// Offer asks a hub to pass a part on to some of its members.
type Offer struct {
	_    struct{} `cbor:",toarray"`
	To   []event.PhoneID
	Bulk bool // nobody is waiting at a screen for it
	Part Part
	// Posts lets the hub show the parcel's writes to colleagues, so that their author need not send them twice. The part is
	// then a whole parcel.
	Posts []PostSignature
}

// A PostSignature makes a post of the write in a parcel or a Submit that has some counter.
type PostSignature struct {
	_         struct{} `cbor:",toarray"`
	Counter   uint32
	Signature trust.Signature
}

// Forwards is a batch of offers for one holder.
type Forwards struct {
	_     struct{} `cbor:",toarray"`
	Parts []Forward
}

// A Forward is one part, with the hub's number for the member that offered it.
type Forward struct {
	_      struct{} `cbor:",toarray"`
	Member uint64
	Part   Part
}

// Replies answers offers. A holder sends it to the hub, which passes each reply on to the member that it names.
type Replies struct {
	_       struct{} `cbor:",toarray"`
	Replies []Reply
	TooLong int // as in Present; a hub leaves it unset
}

// A Reply answers one part.
type Reply struct {
	_      struct{} `cbor:",toarray"`
	Member uint64
	Holder event.PhoneID
	Parcel uint32
	// Got is how many of the parcel's bytes the holder has. Zero declines the parcel.
	Got int
	// Proof is set once the whole stretch is on the holder's disk. Only the holder and the author can compute it.
	Proof []byte
	Has   stretch.Ranges // answers a Question
}
