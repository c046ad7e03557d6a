package checkpoint

import (
	"cmp"
	"encoding/base32"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const forCheckpoint trust.Purpose = "lifeboat 1 checkpoint\n"

// A Name says which checkpoint it is. A phone's report has these, and not the checkpoints.
type Name struct {
	_      struct{}   `cbor:",toarray"`
	Term   event.Term // in which it was signed
	Serial uint32     // rises with each that its server signs
}

// Compare puts the older first.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Term, other.Term), cmp.Compare(n.Serial, other.Serial))
}

// A Checkpoint is the statement.
type Checkpoint struct {
	_      struct{} `cbor:",toarray"`
	Site   trust.Key
	Server trust.Cert
	Name   Name
	Time   int64 // Unix seconds
	// Covers is a prefix of each term, all of it safe, less any positions that were written off or void.
	Covers      event.Spans
	Events      int // that those positions have; one that was stamped twice counts once
	Fingerprint event.Hash
	Signature   trust.Signature // of the text
	// ByDigest is a second fingerprint, which needs no picture's body. It is nil unless an earlier release stored some picture that
	// is covered, since Fingerprint needs no other's.
	ByDigest *event.Hash
}

// UnmarshalCBOR also reads what releases up to 0.8.0 stored, which ends with the signature.
func (c *Checkpoint) UnmarshalCBOR(data []byte) error {
	const arrayOfEight, arrayOfNine, null = 0x88, 0x89, 0xf6
	if len(data) > 0 && data[0] == arrayOfEight {
		data = slices.Concat([]byte{arrayOfNine}, data[1:], []byte{null})
	}
	type plain Checkpoint
	return pack.Decode(data, (*plain)(c))
}

// SignedBy is the checkpoint as a server's own.
func (c Checkpoint) SignedBy(server trust.Server) Checkpoint {
	c.Site = server.Site
	c.Server = server.Cert
	c.Signature = server.Secret.Sign(forCheckpoint, c.statement())
	return c
}

// Authentic reports whether a server that was made with the kit of the checkpoint's site signed it.
func (c Checkpoint) Authentic() bool {
	return c.Server.From(c.Site) && c.Server.Key.Signed(forCheckpoint, c.statement(), c.Signature)
}

// crockford has no letters that are mistaken for digits.
var crockford = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// Code is the fingerprint's first 60 bits, to compare by eye. Checkpoints of the same entries have the same code,
// whoever signed them and when.
func (c Checkpoint) Code() string {
	letters := crockford.EncodeToString(c.Fingerprint[:])
	return letters[:4] + "-" + letters[4:8] + "-" + letters[8:12]
}

// A Verdict is how a history stands against a checkpoint.
type Verdict string

// The verdicts.
const (
	Matches    Verdict = "matches"    // every covered entry is here, and they give the fingerprint
	Checking   Verdict = "checking"   // every covered entry is here, and they have yet to be compared
	Incomplete Verdict = "incomplete" // some are missing
	Excepted   Verdict = "excepted"   // some are missing, and all those are written off or void
	Differs    Verdict = "differs"    // every covered position has an entry, and they give another fingerprint
)

// CompareNewest orders two lists of names by the newest in each. An empty list comes first.
func CompareNewest(a, b []Name) int {
	if len(a) == 0 || len(b) == 0 {
		return cmp.Compare(len(a), len(b))
	}
	return slices.MaxFunc(a, Name.Compare).Compare(slices.MaxFunc(b, Name.Compare))
}
