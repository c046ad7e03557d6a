package unlock

import (
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// quorums is how many phones it may take to open a rescue file. Each has a key of its own.
var quorums = []int{2, HoldersQuorum}

// HoldersQuorum is that of the rescue key which opens holders' copies too.
const HoldersQuorum = 3

// KitOfRescueKey is how many changes led to the kit whose key has some place in PhoneKeys.Rescue.
func KitOfRescueKey(place int) int { return place / len(quorums) }

// PhoneKeys is what a server gives each phone, once for each kit.
type PhoneKeys struct {
	_      struct{} `cbor:",toarray"`
	Secret Secret   // that of all phones
	// Groups is the secrets of its smaller groups. They are stored and sent beside the rest, which 0.7.0 has stored too.
	Groups Secrets `cbor:"-"`
	// Rescue is the keys of each kit, the oldest kit first and the smallest quorum first. Those of earlier kits help to open
	// the file of a phone that missed the change.
	Rescue []RescueKey
}

// A RescueKey is a public key that locks rescue files, and one phone's share of its private half.
type RescueKey struct {
	_      struct{} `cbor:",toarray"`
	Quorum int      // how many phones' shares give the private key
	Public [32]byte
	Share  Share
}

// Secrets is what the phone opens a server's disk with.
func (k *PhoneKeys) Secrets() Secrets { return append(Secrets{k.Secret}, k.Groups...) }

// Fingerprint lets a server tell whether a phone has the right keys. It is zero only for nil.
func (k *PhoneKeys) Fingerprint() uint32 {
	if k == nil {
		return 0
	}
	encoded := pack.Encode(k)
	for _, secret := range k.Groups {
		encoded = append(encoded, secret[:]...)
	}
	sum := sha256.Sum256(encoded)
	return max(1, binary.BigEndian.Uint32(sum[:]))
}

// A Dealer makes phones' keys. Every server of a kit makes the same ones, so they need not agree on anything first.
type Dealer struct {
	Secret Secret
	// Earlier is the dealers of the kits before this one's, the latest first.
	Earlier []*Dealer
	seed    [32]byte
	rescue  []dealtKey
}

type dealtKey struct {
	polynomial polynomial
	private    *ecdh.PrivateKey
}

// NewDealer derives everything from a seed that only the site's servers and its kit have.
func NewDealer(seed [32]byte) *Dealer {
	d := &Dealer{seed: seed, Secret: Secret(derive(seed[:], "unlock secret", len(Secret{})))}
	for _, quorum := range quorums {
		p := newPolynomial(seed[:], quorum)
		d.rescue = append(d.rescue, dealtKey{polynomial: p, private: privateKeyOf(p[0])})
	}
	return d
}

// KeysOf is one phone's keys.
func (d *Dealer) KeysOf(phone event.PhoneID) *PhoneKeys {
	keys := &PhoneKeys{Secret: d.Secret, Groups: d.secretsOf(phone)[1:]}
	for _, dealer := range slices.Backward(d.WithEarlier()) {
		for _, key := range dealer.rescue {
			public := [32]byte(key.private.PublicKey().Bytes())
			keys.Rescue = append(keys.Rescue, RescueKey{Quorum: len(key.polynomial), Public: public, Share: key.polynomial.shareOf(phone)})
		}
	}
	return keys
}

// Private is the private half of one of the site's rescue keys, or nil if the key is another site's.
func (d *Dealer) Private(public [32]byte) *ecdh.PrivateKey {
	for _, key := range d.rescue {
		if [32]byte(key.private.PublicKey().Bytes()) == public {
			return key.private
		}
	}
	for _, earlier := range d.Earlier {
		if private := earlier.Private(public); private != nil {
			return private
		}
	}
	return nil
}

// HolderKey encrypts the copies on phones that may not read them.
func (d *Dealer) HolderKey() [32]byte { return HolderKeyOf(d.rescue[len(d.rescue)-1].private) }

// HolderKeyOf works that out from the rescue key with the largest quorum. So those copies can be rescued without the kit,
// by as many phones as open any rescue file.
func HolderKeyOf(rescue *ecdh.PrivateKey) [32]byte {
	return [32]byte(derive(rescue.Bytes(), "holder key", 32))
}

// LogKey encrypts the access log.
func (d *Dealer) LogKey() trust.SharedKey { return trust.SharedKey(d.HolderKey()).Derive('L', nil) }

// NoteKey is the key of restricted notes that a server puts on the roster.
func (d *Dealer) NoteKey() trust.SharedKey { return trust.SharedKey(d.HolderKey()).Derive('R', nil) }

// WithEarlier lists the dealer and then those of earlier kits, whose keys open what was encrypted before a change of kit.
// It is empty for nil.
func (d *Dealer) WithEarlier() []*Dealer {
	if d == nil {
		return nil
	}
	return append([]*Dealer{d}, d.Earlier...)
}

// Back is the dealer of the kit that came so many changes before this one's.
func (d *Dealer) Back(changes int) *Dealer {
	if d == nil || changes <= 0 {
		return d
	}
	return d.Earlier[changes-1]
}
