package kit

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"io"
)

// A later kit's servers stay under the first kit's TLS authority, or every browser would be cut off until someone had
// installed another. The authority's key may be lost with the first kit, so all later servers share the intermediate of
// the server that made the first change. A kit has only those parts of the two certificates that cannot be worked out,
// since it may be retyped.
type inheritedTLS struct {
	_               struct{} `cbor:",toarray"`
	RootKey         []byte   // public
	RootSignature   []byte
	IssuerSeed      [32]byte
	IssuerSignature []byte
}

// bequeathTLS takes those parts from a server's certificates. It also gives the hosts that the first kit named.
func (id *Identity) bequeathTLS() (_ inheritedTLS, hosts []string, _ error) {
	root, errRoot := x509.ParseCertificate(id.Authority)
	issuer, errIssuer := x509.ParseCertificate(id.Issuer)
	if err := cmp.Or(errRoot, errIssuer); err != nil {
		return inheritedTLS{}, nil, err
	}
	hosts = append(hosts, root.PermittedDNSDomains[len(privateDomains):]...)
	for _, address := range root.PermittedIPRanges[len(privateRanges):] {
		hosts = append(hosts, address.IP.String())
	}
	return inheritedTLS{RootKey: pointOf(root.PublicKey), RootSignature: root.Signature, IssuerSeed: id.IssuerSeed, IssuerSignature: issuer.Signature}, hosts, nil
}

// inheritTLS makes the two certificates again, and gives them to a server.
func (k *Kit) inheritTLS(id *Identity) error {
	parts := k.Heritage.TLS
	rootKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), parts.RootKey)
	if err != nil {
		return err
	}
	root, err := k.authority(pastSigner{rootKey, parts.RootSignature})
	if err != nil {
		return err
	}
	root.key = pastSigner{rootKey, parts.IssuerSignature}
	id.IssuerSeed = parts.IssuerSeed
	if err := root.certify(id, k.Lineage().Voucher(0)); err != nil {
		return err
	}
	return k.renewTLS(id)
}

// A pastSigner gives one signature that its key once made. Package x509 refuses it for any other certificate.
type pastSigner struct {
	key       *ecdsa.PublicKey
	signature []byte
}

func (s pastSigner) Public() crypto.PublicKey { return s.key }

func (s pastSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return s.signature, nil
}
