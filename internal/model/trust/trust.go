// Package trust holds the keys and signatures that tell a site's own servers and phones from strangers.
package trust

import (
	"crypto/ed25519"
	"io"
)

// A Key is an Ed25519 public key. A site is known by the key of its first kit.
type Key [ed25519.PublicKeySize]byte

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// A Purpose is the prefix of a signed message, so that no signature serves two uses.
type Purpose string

// Every use of a signature.
const (
	ForServerKey    Purpose = "lifeboat 1 server key\n"
	ForRevocation   Purpose = "lifeboat 1 server revocation\n"
	ForNextKit      Purpose = "lifeboat 1 next kit\n"
	ForKitAgreement Purpose = "lifeboat 1 kit agreement\n"
	ForKitChange    Purpose = "lifeboat 1 kit change\n"
	ForRoster       Purpose = "lifeboat 1 roster\n"
	ForSeal         Purpose = "lifeboat 1 seal\n"
	ForServerProof  Purpose = "lifeboat 1 server proof\n"
	ForClientProof  Purpose = "lifeboat 1 client proof\n"
	ForPeerClaim    Purpose = "lifeboat 1 peer claim\n"
	ForHandover     Purpose = "lifeboat 1 handover\n"
	ForShare        Purpose = "lifeboat 1 share\n"
	ForArchive      Purpose = "lifeboat 1 archive\n"
	ForReferral     Purpose = "lifeboat 1 referral\n"
	ForStretch      Purpose = "lifeboat 1 stretch\n"
	ForPeerProof    Purpose = "lifeboat 1 peer proof\n"
	ForHolding      Purpose = "lifeboat 1 holding\n"
	ForCredential   Purpose = "lifeboat 1 unlock credential\n"
	ForKeyRequest   Purpose = "lifeboat 1 key request\n"
	ForHubSeed      Purpose = "lifeboat 1 hub seed\n"
	ForPost         Purpose = "lifeboat 1 post\n"
	ForRescue       Purpose = "lifeboat 1 consent to a rescue\n"
	ForRow          Purpose = "lifeboat 1 row\n"
	ForAnswer       Purpose = "lifeboat 1 answer\n"
)

// A Secret is an Ed25519 private key.
type Secret ed25519.PrivateKey

// NewSecret draws a key.
func NewSecret(random io.Reader) (Secret, error) {
	seed := make([]byte, ed25519.SeedSize)
	_, err := io.ReadFull(random, seed)
	return Secret(ed25519.NewKeyFromSeed(seed)), err
}

// Key is the secret's public half.
func (s Secret) Key() Key { return Key(s[ed25519.SeedSize:]) }

// Sign signs purpose ‖ message.
func (s Secret) Sign(purpose Purpose, message []byte) Signature {
	return Signature(ed25519.Sign(ed25519.PrivateKey(s), append([]byte(purpose), message...)))
}

// Signed reports whether k made the signature.
func (k Key) Signed(purpose Purpose, message []byte, sig Signature) bool {
	return ed25519.Verify(k[:], append([]byte(purpose), message...), sig[:])
}

// A Server is what one server keeps on its disk to prove itself.
type Server struct {
	Site     Key
	SiteName string
	Founded  int64 // when the kit was made, in Unix seconds; no clock of the site is believed before it
	Secret   Secret
	Cert     Cert
}

// NewServer draws a server's key and signs it with the site's root secret.
func NewServer(root Secret, siteName string, founded int64, random io.Reader) (Server, error) {
	secret, err := NewSecret(random)
	key := secret.Key()
	cert := Cert{Key: key, Signature: root.Sign(ForServerKey, key[:])}
	return Server{Site: root.Key(), SiteName: siteName, Founded: founded, Secret: secret, Cert: cert}, err
}

// OfLaterKit corrects what NewServer made, if the root secret was not that of the site's first kit.
func (s Server) OfLaterKit(site Key, kit Lineage) Server {
	s.Site = site
	s.Cert.Lineage = kit
	return s
}
