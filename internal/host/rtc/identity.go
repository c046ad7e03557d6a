package rtc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"time"

	"github.com/pion/webrtc/v4"

	"lifeboat/internal/host/rtc/direct"
)

// An identity is a phone's DTLS certificate, with its key.
type identity struct {
	certificate webrtc.Certificate
	fingerprint direct.Fingerprint
}

// newIdentity makes a P-256 certificate that never expires. With no source of randomness, ECDSA signs as RFC 6979 says,
// so the certificate's bytes depend only on the seed.
func newIdentity(seed [32]byte) (identity, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return identity{}, err
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "hub"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return identity{}, err
	}
	parsed, err := x509.ParseCertificate(der)
	return identity{webrtc.CertificateFromX509(key, parsed), sha256.Sum256(der)}, err
}
