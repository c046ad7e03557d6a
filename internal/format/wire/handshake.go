package wire

import (
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// A Nonce makes a signature good for one connection.
type Nonce [16]byte

// Hello opens a connection. Its shape is the same in every version.
type Hello struct {
	_       struct{} `cbor:",toarray"`
	Version int
	Nonce   Nonce
	Bound   bool // the client can read the TLS exporter, so both proofs cover it
}

// Challenge proves that the server was made with the kit.
type Challenge struct {
	_         struct{} `cbor:",toarray"`
	Cert      trust.Cert
	Nonce     Nonce
	Term      event.Term // the highest that the server has opened since it started, or zero
	Signature trust.Signature
}

// Transcript is what both sides sign.
func Transcript(hello *Hello, challenge *Challenge, binding []byte) []byte {
	if !hello.Bound {
		binding = nil
	}
	return pack.Encode([]any{hello, challenge.Cert.Key, challenge.Nonce, challenge.Term, binding})
}

// Proof says who the client is.
type Proof struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Boots []uint64 // the latest on this disk, ending with the present one
	// Earlier has the boots that no longer fit there, and of which a server may yet have heard one last. Few phones have any.
	Earlier []uint64
	Roster  roster.Vector
	Join    *Join       // from a phone whose enrolment is not done yet
	Mirror  *trust.Cert // from a spare or a copy, in place of Phone
	Keys    uint32      // the fingerprint of the Keys that the phone holds, or zero
	// SameDisk is set by a copy that is on the server's own disk, as in the mount point of a stick that is out.
	SameDisk bool
	// RescueAddress is set unless the phone's roster has it.
	RescueAddress *unlock.Address
	// Report goes to a server that has yet to open a term, which can then fetch history with no Welcome.
	Report    *Report
	Signature trust.Signature
}

// MaxEarlierBoots is the most in a Proof.
const MaxEarlierBoots = 4096

// Message is what the client signs: the transcript, and the rest of the proof.
func (p Proof) Message(transcript []byte) []byte {
	p.Signature = trust.Signature{}
	return pack.Encode([]any{transcript, p})
}

// Join asks for an enrolment.
type Join struct {
	_     struct{} `cbor:",toarray"`
	Key   trust.Key
	Token Token
}

// Refusal is the last message of a connection that the server ends.
type Refusal struct {
	_      struct{} `cbor:",toarray"`
	Reason string
}

// AskRoster asks for the roster records that the server lacks.
type AskRoster struct {
	_    struct{} `cbor:",toarray"`
	Have roster.Vector
}

// Roster carries roster records, either way. A phone acknowledges them.
type Roster struct {
	_      struct{} `cbor:",toarray"`
	Pieces []roster.Piece
}

// Fitting is as many of the first pieces as one message can carry. Every start of a server adds a piece, so a roster
// can outgrow a message. A side that is sent too few keeps them and hangs up, and gets more on the next connection.
func Fitting(pieces []roster.Piece) []roster.Piece {
	room := MaxMessage - 64 // less the message's other fields
	for i := range pieces {
		room -= pieces[i].Size()
		if room < 0 {
			return pieces[:max(i, 1)]
		}
	}
	return pieces
}

// Rosters is as many messages as it takes to carry some pieces.
func Rosters(pieces []roster.Piece) (messages []*Roster) {
	for len(pieces) > 0 {
		some := Fitting(pieces)
		messages = append(messages, &Roster{Pieces: some})
		pieces = pieces[len(some):]
	}
	return messages
}

// Welcome admits the client, and comes again whenever the term changes. The client answers with a Report.
type Welcome struct {
	_       struct{}   `cbor:",toarray"`
	Term    event.Term // zero while no term is open
	Pieces  []roster.Piece
	Revoked bool // the phone may hand over what it has, and gets nothing
	Hush    bool // as in a Ping
}

// Report says what is on the client's disk, after it has durably recorded the term.
type Report struct {
	_         struct{} `cbor:",toarray"`
	Term      event.Term
	Inventory *Inventory // nil if nothing has changed since the last report on this connection
	// Local counts the writes that have no receipt and have not been sent on this connection.
	Local int
	// Backlog names the first of those, oldest first, if they are many. Copied is set if other phones seem to hold most of them.
	Backlog []stretch.Range
	Copied  bool
	// Recent is how many milliseconds ago the last few of those were written, the oldest first, if that was lately.
	Recent []int64
	// Resent is how many of those may have reached an earlier server.
	Resent int
	// Stamped is the positions of the client's own writes that are not yet safe.
	Stamped event.Spans
	// Appetite goes with each request to sync, and with the first report on a connection, so that a new server can use a
	// phone's room without waiting for its next sync.
	Appetite *Appetite
	Sync     bool // set when the client wants a copy of what is new
	// Free is how many more bytes of runs the client would undertake to keep.
	Free int64
	// Synced is set if every sync that the client asked for before this report has reached its end.
	Synced bool
	// Recovered is set if runs that the client could not read are readable again, or if it has set a bad one aside, so that it is
	// worth asking once more.
	Recovered bool
	Clock     ClockReading
	// Unreadable counts the writes of its outbox that the client had to start without.
	Unreadable int
	// Newest is the id of the client's last write, or zero.
	Newest event.ID
}

// Inventory is the runs that a client holds.
type Inventory struct {
	_         struct{} `cbor:",toarray"`
	Holdings  runstore.Holdings
	Duty      event.Spans // it will not drop these until it is released
	Shares    share.Holdings
	Others    share.Holdings // shares that are not of the seals that this server has listed
	Excluded  Excluded
	Directory directory.Holding
}

// Appetite is how much a client can take.
type Appetite struct {
	_          struct{} `cbor:",toarray"`
	Room       int64    // bytes for all runs and shares
	MaxAge     int64    // seconds, or zero
	ShareBytes int64    // what its shares take now
	Scoped     bool     // it keeps only some charts of the pages that it is sent
	Strict     bool     // it will keep nothing beyond its age and scope for the sake of a raid
	KeepAll    bool     // it keeps every page readable, and takes no shares
	CountRoom  int64    // bytes for the directory's counts
	BatteryLow bool     // it is to be sent only the shares of large bodies that cannot wait
}

// Ping checks that the other side is there. The server answers with its own.
type Ping struct {
	_          struct{} `cbor:",toarray"`
	Rebuilding bool
	Hush       bool // the channel is full for a long while yet, so an idle client should ping less often
	WaitingFor int  // about how many more phones a rebuild needs
	Troubles   Troubles
	Widespread event.Position // as in Safe
}
