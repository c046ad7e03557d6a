package directory

import (
	"fmt"
	"slices"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const forPart trust.Purpose = "lifeboat 1 directory\n"

// A Kind says what a part's data is.
type Kind uint8

// The kinds.
const (
	OfVolume Kind = iota + 1
	OfSnapshot
	OfCounts
)

// A Name says which part it is.
type Name struct {
	_      struct{} `cbor:",toarray"`
	Kind   Kind
	Span   event.Spans // one: its own, or for a snapshot that of the last volume that it covers
	Signer event.Term
}

// A Part is a volume, a section of a snapshot or some counts, as it is signed, sent and stored.
type Part struct {
	_         struct{} `cbor:",toarray"`
	Name      Name
	Data      []byte
	Signature trust.Signature
}

// Signers is what a roster knows of servers' keys.
type Signers interface {
	ServerOf(event.Term) (trust.Key, bool)
	ServerRevoked(trust.Key) bool
	RelicSections(signer event.Term, span event.Spans) []event.Hash
}

// A Signer is a server in one of its terms.
type Signer struct {
	Term   event.Term
	Secret trust.Secret
	Key    *Key // without one, its parts are left open, as up to 0.5.0
	// Remember, if it is set, may give what compute gave for the same kind and entries before the server restarted.
	Remember func(kind string, span event.Span, compute func() ([]byte, error)) ([]byte, error)
}

// remembered gives a part's data, as far as that depends only on which entries its span has.
func (s Signer) remembered(kind Kind, span event.Span, compute func() ([]byte, error)) ([]byte, error) {
	if s.Remember == nil {
		return compute()
	}
	return s.Remember(fmt.Sprint("part", kind), span, compute)
}

func (s Signer) sign(kind Kind, span event.Span, data []byte) Part {
	if s.Key != nil && kind != OfVolume {
		data = s.Key.lock(data)
	}
	p := Part{Name: Name{Kind: kind, Span: event.Spans{span}, Signer: s.Term}, Data: data}
	digest := p.Digest()
	p.Signature = s.Secret.Sign(forPart, digest[:])
	return p
}

// Digest is what is signed: the SHA-256 of the part's encoding, with a signature of zeros.
func (p Part) Digest() event.Hash {
	p.Signature = trust.Signature{}
	return event.Digest(pack.Encode(p))
}

// Genuine reports whether a server that has not been revoked signed the part.
func (p Part) Genuine(signers Signers) bool { return !p.Revoked(signers) && p.EverSigned(signers) }

// EverSigned reports whether one of the site's servers signed the part, even one that has been revoked.
func (p Part) EverSigned(signers Signers) bool {
	key, opened := signers.ServerOf(p.Name.Signer)
	digest := p.Digest()
	return opened && len(p.Name.Span) == 1 && key.Signed(forPart, digest[:], p.Signature)
}

// IsRelic reports whether the roster lists the part as one that a server took before its signer was revoked.
func (p Part) IsRelic(signers Signers) bool {
	listed := signers.RelicSections(p.Name.Signer, p.Name.Span)
	return len(listed) > 0 && slices.Contains(listed, p.Digest())
}

// WorthKeeping reports whether the part is genuine, or a relic.
func (p Part) WorthKeeping(signers Signers) bool { return p.Genuine(signers) || p.IsRelic(signers) }

// Revoked reports whether its signer has been.
func (p Part) Revoked(signers Signers) bool { return revoked(signers, p.Name.Signer) }

func revoked(signers Signers, term event.Term) bool {
	key, opened := signers.ServerOf(term)
	return opened && signers.ServerRevoked(key)
}

// A Holding is some parts, by what they cover, and some checkpoints, which are asked for in the same way.
type Holding struct {
	_           struct{} `cbor:",toarray"`
	Volumes     event.Spans
	Snapshot    event.Spans // the span in its name, if there is one
	Sections    Sections    // of that snapshot
	Signer      event.Term  // of those sections
	Counts      event.Spans
	Checkpoints []checkpoint.Name
}

// Plus is the volumes and sections of two holdings, which must not name different snapshots.
func (h Holding) Plus(other Holding) Holding {
	return Holding{Volumes: h.Volumes.Union(other.Volumes), Snapshot: h.Snapshot.Union(other.Snapshot), Sections: h.Sections | other.Sections}
}

// SnapshotRevoked reports whether the signer of its snapshot has been.
func (h Holding) SnapshotRevoked(signers Signers) bool { return revoked(signers, h.Signer) }
