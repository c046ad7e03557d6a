package roster

import (
	"crypto/sha256"
	"encoding/binary"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// A Change is one record of a term's log. The first of a log is an Opening.
// Exactly one field says what it is. The fields that "go with" another only add to that one.
type Change struct {
	Open         *Opening      `cbor:"1,keyasint,omitempty"`
	Enrol        *Enrolment    `cbor:"2,keyasint,omitempty"`
	Clone        *Clone        `cbor:"3,keyasint,omitempty"`
	Revoke       event.PhoneID `cbor:"4,keyasint,omitempty"`
	WriteOff     *WriteOff     `cbor:"5,keyasint,omitempty"`
	RevokeServer *Revocation   `cbor:"6,keyasint,omitempty"`
	Address      string        `cbor:"7,keyasint,omitempty"`
	Set          *Setting      `cbor:"8,keyasint,omitempty"`
	Assign       *Assignment   `cbor:"19,keyasint,omitempty"`
	Founding     *Founding     `cbor:"20,keyasint,omitempty"`
	Token        *Token        `cbor:"21,keyasint,omitempty"`
	Review       *Review       `cbor:"22,keyasint,omitempty"`
	Cancel       *Cancellation `cbor:"23,keyasint,omitempty"`
	// HeldCharts goes with a Review of events that wait. It names their charts, and only a server can decrypt it.
	HeldCharts []byte `cbor:"218,keyasint,omitempty"`
	// BeganSmall is the founder's note that the site made its first record with fewer than three phones.
	BeganSmall bool `cbor:"24,keyasint,omitempty"`
	// Retire names a phone whose user is leaving. Nothing rests on it from then on.
	Retire   event.PhoneID `cbor:"26,keyasint,omitempty"`
	Standby  *Standby      `cbor:"27,keyasint,omitempty"`
	Close    *Closing      `cbor:"50,keyasint,omitempty"`
	Sighting *Sighting     `cbor:"37,keyasint,omitempty"`
	// KitChange replaces the site's kit. Stamped goes with it, as with a RevokeServer.
	KitChange *KitChange `cbor:"213,keyasint,omitempty"`
	// Dealing says how far the phones have come in getting a kit's keys.
	Dealing *Dealing `cbor:"215,keyasint,omitempty"`
	// GroupsDealt is about when a phone of an earlier release was last given its groups' secrets, or else when the wait
	// for such phones began, in Unix milliseconds.
	GroupsDealt int64 `cbor:"226,keyasint,omitempty"`
	// BarRevoked says that no more such phones are waited for, so disks are locked against revoked ones from now on.
	BarRevoked bool `cbor:"227,keyasint,omitempty"`
	// RescueAddresses say where phones' shares can be left. One may also go with its Enrolment.
	RescueAddresses []unlock.Address `cbor:"229,keyasint,omitempty"`
	// LeftShares are for phones that missed a change of kit.
	LeftShares *unlock.LeftShares `cbor:"230,keyasint,omitempty"`
	// Former gives the first wards of another site's phones, whose events have been imported.
	Former []Assignment `cbor:"61,keyasint,omitempty"`
	// FormerCopied names those of another site's phones that were on more than one device.
	FormerCopied []event.PhoneID `cbor:"80,keyasint,omitempty"`
	// Import says how much history another site had, whose events are being imported.
	Import *Import `cbor:"124,keyasint,omitempty"`
	// Unsent goes with a WriteOff: writes that have no position, and are known only because an edge names them.
	Unsent stretch.Ranges `cbor:"125,keyasint,omitempty"`
	// Flagged names imported events that awaited review in their own site, since their phone had been revoked.
	Flagged []event.ID `cbor:"63,keyasint,omitempty"`
	// Docketed names events that were imported for review, in dockets. Only 0.8.0 wrote it.
	Docketed stretch.Ranges `cbor:"245,keyasint,omitempty"`
	// Doubted is the positions of outside writes that a server took from a token which another had revoked.
	Doubted event.Spans `cbor:"65,keyasint,omitzero"`
	// SignIn goes before the first write of a token that is on no roster.
	SignIn *SignIn `cbor:"111,keyasint,omitempty"`
	// Vouch says what is at positions that a revoked server's key may seal.
	Vouch []Vouching `cbor:"66,keyasint,omitempty"`
	// Forgery is a position in a page where a server was given something else.
	Forgery event.Spans `cbor:"67,keyasint,omitzero"`
	// Forked names a phone whose events show that it has been copied or restored, though no second device has connected.
	Forked event.PhoneID `cbor:"81,keyasint,omitempty"`
	// Unchecked is bodies that a server has put back on their authors' word.
	Unchecked *Unchecked `cbor:"231,keyasint,omitempty"`
	// Found is written-off positions that have come back and are safe, and so are written off no longer.
	Found event.Spans `cbor:"82,keyasint,omitzero"`
	// Reached is how far some terms came, whose last entries are missing.
	Reached event.Spans `cbor:"83,keyasint,omitzero"`
	// OldEnds is how far some terms came that writes will soon no longer name.
	OldEnds *OldEnds `cbor:"330,keyasint,omitempty"`
	// Dismiss names void acts that the operator does not want.
	Dismiss Vector `cbor:"72,keyasint,omitzero"`
	// Reject names events held for review that the operator holds to be false. They are kept, and can still be accepted.
	Reject []event.ID `cbor:"126,keyasint,omitempty"`
	// Admitted is positions that would otherwise be void, and that a sound server is about to seal: an operator has accepted their entries.
	Admitted event.Spans `cbor:"300,keyasint,omitzero"`
	// Salvaged is void positions whose events are all in the history at other positions, and safe.
	Salvaged event.Spans `cbor:"73,keyasint,omitzero"`
	// Trace lists void entries of which a retiring phone had only the index.
	Trace *Trace `cbor:"74,keyasint,omitempty"`
	// Relics are snapshots and counts that outlast the revocation of the server that signed them.
	Relics []Relic `cbor:"75,keyasint,omitempty"`
	// Role says what a phone may do from now on.
	Role *RoleChange `cbor:"240,keyasint,omitempty"`
	// Carers are added, given new PINs, or removed.
	Carers []Carer `cbor:"241,keyasint,omitempty"`
	// Relisted names carers who are to stay, or to come back, with the PINs that they have.
	Relisted []string `cbor:"351,keyasint,omitempty"`
	// NoteKeys open restricted notes.
	NoteKeys []NoteKey `cbor:"242,keyasint,omitempty"`
	// Logged says how far a term's access log has come. If it goes with an Opening, that log ended there.
	Logged *Logged `cbor:"244,keyasint,omitempty"`
	// Blind says which phones may have the only copies of what was written before a server took over.
	Blind *Blind `cbor:"320,keyasint,omitempty"`
	// Holes says which writes are known to have been made, and to have no position.
	Holes *Holes `cbor:"321,keyasint,omitempty"`
	// Bounds says how far some phones had written when a server went on without some pages.
	Bounds *Bounds `cbor:"322,keyasint,omitempty"`
	// Before says what seized phones are known to have written before they were seized.
	Before *Before `cbor:"340,keyasint,omitempty"`

	// Asked goes with an act that can clash with another, and with the Enrolment or Token that such an act may bind.
	Asked *Asked `cbor:"350,keyasint,omitempty"`
	// OnlyPINs goes with Carers who are listed already. It brings back none that another server has removed.
	OnlyPINs bool `cbor:"352,keyasint,omitempty"`
	// Seized goes with a Revoke: since when the phone may have been in other hands, in Unix milliseconds.
	Seized int64 `cbor:"341,keyasint,omitempty"`
	// Follows goes with an Opening or a Founding. Append sets it.
	Follows *Link `cbor:"30,keyasint,omitempty"`
	// StandbyFull goes with a Standby whose disk had too little room for the site, or had failed.
	StandbyFull bool `cbor:"237,keyasint,omitempty"`
	// StandbyLock goes with a Standby: who can open its disk. Releases up to 0.7.0 did not say, so theirs count as open.
	StandbyLock unlock.Lock `cbor:"216,keyasint,omitempty"`
	// StandbyBars goes with a Standby: the checksum of the phones that its disk is locked against.
	StandbyBars uint32 `cbor:"228,keyasint,omitempty"`
	// Certified goes with the Sighting of a server of a later kit than the site's first, and proves that kit.
	Certified *trust.Cert `cbor:"217,keyasint,omitempty"`
	// MarksUnlinked goes with an Opening: what is imported in the term without its link has event.Unlinked. Releases up to
	// 0.5.0 gave it none.
	MarksUnlinked bool `cbor:"110,keyasint,omitempty"`
	// Held goes with an Opening: the entries that its server had.
	Held *Holding `cbor:"360,keyasint,omitempty"`
	// Override goes with an Enrolment that the operator let through before other phones held it.
	Override bool `cbor:"31,keyasint,omitempty"`
	// EnrolledAs goes with an Enrolment: the phone's first role.
	EnrolledAs Role `cbor:"243,keyasint,omitempty"`
	// Joined goes with an Enrolment: its time, in Unix milliseconds.
	Joined int64 `cbor:"62,keyasint,omitempty"`
	// Superseded goes with a Clone whose device may be gone, since a restore from a backup looks the same.
	// Its line starts as written off.
	Superseded bool `cbor:"32,keyasint,omitempty"`
	// Stamped goes with a Revoke, a Role, or a Token's revocation: every position that the server knew of.
	// With a RevokeServer it is those that the server held, and counts only if Bounded is set.
	// With an Assign, or the WriteOff of a phone, it has only the last of them.
	Stamped event.Spans `cbor:"33,keyasint,omitempty"`
	// Bounded goes with Stamped: no position beyond that is trusted. Without it, as before 0.6.0, the record's own term
	// is too, and an empty Stamped stands for all of the earlier terms.
	Bounded bool `cbor:"70,keyasint,omitempty"`
	// Written goes with a Revoke or a Role: the writes that the phone was known to have made, and that were not yet safe.
	Written stretch.Ranges `cbor:"140,keyasint,omitempty"`
	// Forbidden goes with a Role: the writes that the phone was known to have made under one that did not allow them.
	Forbidden stretch.Ranges `cbor:"141,keyasint,omitempty"`
	// Erased goes with a Revoke that ends a retirement: the phone has handed over all that it had.
	Erased bool `cbor:"36,keyasint,omitempty"`
	// ErasedBoots goes with Erased: the latest boots of the device that erased itself, by which a copy of it is told apart.
	ErasedBoots []uint64 `cbor:"71,keyasint,omitempty"`
	// SignedOut goes with a Token's revocation that ends all of its name, sign-ins included. It is when that was asked
	// for, in Unix milliseconds.
	SignedOut int64 `cbor:"60,keyasint,omitempty"`
	// Renewed goes with a Cancel of every slip in a name: its time, in Unix milliseconds, if two clocks agreed on that.
	Renewed int64 `cbor:"64,keyasint,omitempty"`
}

// An Opening names the server whose key signs the term's log and seals.
type Opening struct {
	_    struct{} `cbor:",toarray"`
	Cert trust.Cert
	Time int64 // Unix seconds
}

// An Enrolment admits a phone.
type Enrolment struct {
	_          struct{} `cbor:",toarray"`
	Key        trust.Key
	Name, Ward string
	// Early is set for the phones that join before the Founding: no other phone need hold the record first.
	Early bool
}

// An Assignment gives a phone another ward to serve.
type Assignment struct {
	_    struct{} `cbor:",toarray"`
	Line event.PhoneID
	Ward string
}

// A Closing retires every phone that is enrolled by then. It names the positions whose bodies are in an archive that
// has been read back and checked, which phones may therefore erase.
type Closing struct {
	_        struct{} `cbor:",toarray"`
	Archived event.Spans
}

// A Clone gives a second device that carries a phone's key a line of its own in the roll call.
type Clone struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Boot  uint64 // a boot of the second device
}

// Line is the number of the clone's line.
func (c Clone) Line() event.PhoneID { return shortID(pack.Encode(c)) }

// A WriteOff is the operator's word, or its undoing, that a phone or a gap is not to be waited for.
type WriteOff struct {
	_    struct{} `cbor:",toarray"`
	Line event.PhoneID
	Gap  event.Spans
	Undo bool
}

// A Revocation is the kit's word that a server is in the wrong hands, with all that it had validly signed by then.
type Revocation struct {
	_         struct{} `cbor:",toarray"`
	Key       trust.Key
	Positions event.Spans
	Roster    Vector
	Signature trust.Signature
}

// Sign completes the revocation with the site's root secret.
func (r *Revocation) Sign(root trust.Secret) {
	r.Signature = root.Sign(trust.ForRevocation, r.message())
}

func (r *Revocation) message() []byte {
	return pack.Encode(Revocation{Key: r.Key, Positions: r.Positions, Roster: r.Roster})
}

// IDOf is the number that a phone with this key is known by.
func IDOf(key trust.Key) event.PhoneID { return shortID(key[:]) }

func shortID(b []byte) event.PhoneID {
	sum := sha256.Sum256(append([]byte{'P'}, b...))
	return max(1, event.PhoneID(binary.BigEndian.Uint32(sum[:])))
}

// A Member is one line of the roll call.
type Member struct {
	Line       event.PhoneID // differs from Phone only for a clone
	Phone      event.PhoneID
	Name, Ward string
	// FirstWard is the ward that it was enrolled in. A patient whom it wrote of first, naming no ward, is there, and
	// must not move when the phone does.
	FirstWard  string
	Label      string // what an operator calls it: the name, marked if a later line has taken that
	Key        trust.Key
	Revoked    bool
	Held       bool // its revocation is void, and holds only until an operator decides
	Retiring   bool // it is to erase itself, once all that it holds is safe without it
	Retired    bool // it has done so, and is revoked
	WrittenOff bool
	Superseded bool           // it was written off because another copy took its place, and not by the operator
	Copied     bool           // its phone has been on more than one device, or was restored from a backup
	Early      bool           // it joined before the Founding
	Override   bool           // it joined on the operator's word, with no witnesses
	Record     event.Position // the record that added the line, counting from 1 in its term's log
	Joined     int64          // when it was enrolled, in Unix milliseconds; zero if that was before 0.6.0
	RevokedIn  event.Term
	Trusted    event.Spans    // the positions that were known when it was revoked
	Written    stretch.Ranges // its writes that were known of then, and may yet come from their holders
	Bounded    bool           // as in its revocation
	Seized     int64          // the same; zero unless it was lost with its site
	// ErasedBoots is those of the device that retired. Servers up to 0.5.0 did not record them.
	ErasedBoots []uint64
	Role        Role
	FirstRole   Role
	// WrittenAsCarer is the writes that were known of, and were not yet safe, when it stopped being a carer's phone.
	WrittenAsCarer stretch.Ranges
	// StampedAsCarer is the positions that were known then.
	StampedAsCarer event.Spans
	// StampedWithoutRole is the positions of the times when it was not a carer's phone, and that have ended.
	StampedWithoutRole event.Spans
	// StampedInWard is the last positions that were known when it was last written off, or given to another ward.
	StampedInWard event.Spans
}

// A Vector says how much of a roster is held: for each term, records 1 to n.
type Vector = event.Spans
