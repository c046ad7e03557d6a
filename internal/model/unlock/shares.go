package unlock

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"lifeboat/internal/model/event"
)

// A Share is one point of Shamir's secret sharing, over the scalars of Curve25519. Its x is the phone's number, which is
// never zero.
type Share struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Y     [32]byte
}

// A polynomial is its coefficients. The first is the secret.
type polynomial []*edwards25519.Scalar

func newPolynomial(seed []byte, quorum int) (p polynomial) {
	for i := range quorum {
		uniform := derive(seed, fmt.Sprintf("rescue coefficient %d of %d", i, quorum), 64)
		coefficient, _ := edwards25519.NewScalar().SetUniformBytes(uniform) // fails only for another length
		p = append(p, coefficient)
	}
	return p
}

func (p polynomial) shareOf(phone event.PhoneID) Share {
	y := edwards25519.NewScalar()
	for _, coefficient := range slices.Backward(p) {
		y.MultiplyAdd(y, scalarOf(phone), coefficient)
	}
	return Share{Phone: phone, Y: [32]byte(y.Bytes())}
}

func scalarOf(phone event.PhoneID) *edwards25519.Scalar {
	var bytes [32]byte
	binary.LittleEndian.PutUint32(bytes[:], uint32(phone))
	x, _ := edwards25519.NewScalar().SetCanonicalBytes(bytes[:]) // any 32-bit number is canonical
	return x
}

func privateKeyOf(secret *edwards25519.Scalar) *ecdh.PrivateKey {
	key, _ := ecdh.X25519().NewPrivateKey(derive(secret.Bytes(), "rescue key", 32)) // fails only for another length
	return key
}

// Combine gives the private half of a rescue key, by Lagrange's interpolation at zero. A phone's share counts once, however
// often it is given. The result is nil if there are too few shares, or one is wrong.
func Combine(public [32]byte, shares []Share) *ecdh.PrivateKey {
	points := map[event.PhoneID][32]byte{}
	for _, share := range shares {
		points[share.Phone] = share.Y
	}
	secret := edwards25519.NewScalar()
	for phone, y := range points {
		numerator, err := edwards25519.NewScalar().SetCanonicalBytes(y[:])
		if err != nil {
			return nil
		}
		denominator := scalarOf(1)
		for other := range points {
			if other != phone {
				numerator.Multiply(numerator, scalarOf(other))
				denominator.Multiply(denominator, edwards25519.NewScalar().Subtract(scalarOf(other), scalarOf(phone)))
			}
		}
		secret.MultiplyAdd(numerator, denominator.Invert(denominator), secret)
	}
	if key := privateKeyOf(secret); [32]byte(key.PublicKey().Bytes()) == public {
		return key
	}
	return nil
}
