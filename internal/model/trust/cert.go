package trust

import (
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// A Cert is a kit's word that a key belongs to one of its servers.
type Cert struct {
	Key       Key
	Signature Signature
	Lineage   Lineage // of that kit
}

// From reports whether one of a site's kits, past or present, made the certificate.
func (c Cert) From(site Key) bool {
	return c.Lineage.From(site) && c.Lineage.Kit(site).Signed(ForServerKey, c.Key[:], c.Signature)
}

// Proof is all of the certificate but its key: the signature, and then the lineage.
func (c Cert) Proof() []byte { return slices.Concat(c.Signature[:], []byte(c.Lineage)) }

// CertOf joins a key to its proof. If either is too short, the result is from no site.
func CertOf(key, proof []byte) (c Cert) {
	copy(c.Key[:], key)
	signed := copy(c.Signature[:], proof)
	c.Lineage = Lineage(proof[signed:])
	return c
}

// MarshalCBOR gives the array [key, proof]. For a site's first kit, that is what every release has stored.
func (c Cert) MarshalCBOR() ([]byte, error) { return cbor.Marshal([][]byte{c.Key[:], c.Proof()}) }

// UnmarshalCBOR reads what MarshalCBOR wrote.
func (c *Cert) UnmarshalCBOR(data []byte) error {
	var fields [][]byte
	if cbor.Unmarshal(data, &fields) != nil || len(fields) != 2 {
		return errors.New("a certificate is a key and its proof")
	}
	*c = CertOf(fields[0], fields[1])
	return nil
}
