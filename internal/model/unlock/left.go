package unlock

import (
	"crypto/sha512"
	"crypto/subtle"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A phone that misses a change of kit lacks its shares of the new rescue keys, so they are left with the other phones. They
// must open for that phone's rescue file, which anyone may find, and not for the old kit.
//
// An Ed25519 signature (R, s) is the private half of the point s·B, which anyone can work out from R and the signer's key.
// So a phone publishes the R of one fixed signature, and its shares are encrypted to that point. The signature opens them,
// and lets nobody pose as the phone. Whoever publishes a false R would have to forge a signature to gain by it.

// A Consent opens the shares that were left for one phone.
type Consent struct {
	_         struct{} `cbor:",toarray"`
	Phone     event.PhoneID
	Signature trust.Signature
}

// ConsentOf is always the same for one phone.
func ConsentOf(phone event.PhoneID, secret trust.Secret) Consent {
	return Consent{Phone: phone, Signature: secret.Sign(trust.ForRescue, nil)}
}

// An Address is the public part of a Consent.
type Address struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	R     [32]byte
}

// Address is where shares can be left for the consent to open.
func (c Consent) Address() Address { return Address{Phone: c.Phone, R: [32]byte(c.Signature[:32])} }

// LeftShares is some absent phones' shares of one kit's rescue keys.
type LeftShares struct {
	_       struct{}   `cbor:",toarray"`
	Sender  [32]byte   // a point, for Diffie-Hellman
	Publics [][32]byte // the rescue keys, by quorum
	Parcels []Parcel
}

// A Parcel is one phone's shares, and then checkBytes zeros, XORed with a stream that is used for nothing else.
type Parcel struct {
	_      struct{} `cbor:",toarray"`
	Phone  event.PhoneID
	Masked []byte
}

const checkBytes = 4

// mask has a stream for each phone, since one whose key is of small order could publish another's point.
func mask(data []byte, phone event.PhoneID, private *edwards25519.Scalar, public *edwards25519.Point) []byte {
	stream := derive(new(edwards25519.Point).ScalarMult(private, public).Bytes(), fmt.Sprintf("left shares of %d", uint32(phone)), len(data))
	subtle.XORBytes(stream, stream, data)
	return stream
}

func (d *Dealer) sender() *edwards25519.Scalar {
	private, _ := edwards25519.NewScalar().SetUniformBytes(derive(d.seed[:], "sender of left shares", 64)) // fails only for another length
	return private
}

// NoneLeft is the dealer's LeftShares, with no parcel yet.
func (d *Dealer) NoneLeft() LeftShares {
	left := LeftShares{Sender: [32]byte(new(edwards25519.Point).ScalarBaseMult(d.sender()).Bytes())}
	for _, key := range d.rescue {
		left.Publics = append(left.Publics, [32]byte(key.private.PublicKey().Bytes()))
	}
	return left
}

// ParcelFor encrypts the shares of the phone that has a key. The parcel is empty if the address is no point.
func (d *Dealer) ParcelFor(to Address, key trust.Key) Parcel {
	r, errR := new(edwards25519.Point).SetBytes(to.R[:])
	signer, errSigner := new(edwards25519.Point).SetBytes(key[:])
	if errR != nil || errSigner != nil {
		return Parcel{Phone: to.Phone}
	}
	sum := sha512.Sum512(slices.Concat(to.R[:], key[:], []byte(trust.ForRescue))) // RFC 8032 section 5.1.7
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(sum[:])
	var shares []byte
	for _, dealt := range d.rescue {
		y := dealt.polynomial.shareOf(to.Phone).Y
		shares = append(shares, y[:]...)
	}
	shares = append(shares, make([]byte, checkBytes)...)
	return Parcel{Phone: to.Phone, Masked: mask(shares, to.Phone, d.sender(), r.Add(r, signer.ScalarMult(challenge, signer)))}
}

// Open gives the keys that were left for a phone, if any were.
func (left LeftShares) Open(c Consent) (keys []RescueKey) {
	i := slices.IndexFunc(left.Parcels, func(p Parcel) bool { return p.Phone == c.Phone })
	if i < 0 || len(left.Publics) != len(quorums) || len(left.Parcels[i].Masked) != len(quorums)*keyBytes+checkBytes {
		return nil
	}
	private, errPrivate := edwards25519.NewScalar().SetCanonicalBytes(c.Signature[32:])
	sender, errSender := new(edwards25519.Point).SetBytes(left.Sender[:])
	if errPrivate != nil || errSender != nil {
		return nil
	}
	shares := mask(left.Parcels[i].Masked, c.Phone, private, sender)
	if [checkBytes]byte(shares[len(shares)-checkBytes:]) != [checkBytes]byte{} {
		return nil
	}
	for n, quorum := range quorums {
		keys = append(keys, RescueKey{Quorum: quorum, Public: left.Publics[n], Share: Share{Phone: c.Phone, Y: [32]byte(shares[n*keyBytes:])}})
	}
	return keys
}
