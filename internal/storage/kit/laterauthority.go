package kit

import (
	"crypto/x509"
	"encoding/pem"
	"slices"
	"time"
)

// Each later kit has a TLS authority of its own, whose key no earlier kit can work out. The authority before it vouches for
// it, and never the other way round. So a client that trusts an earlier one is not cut off, and one that trusts only the
// latest refuses whatever was stolen before the change.
//
// The second kit's key is that of the intermediate that it inherits. Each one after that is a renewal. They all have that
// intermediate's name, since the first kit's root allows no other authority beneath it (RFC 5280 section 6.1.4).

// issuerSeeds has the TLS key of each kit from the second to this one, as far as this kit has any.
func (k *Kit) issuerSeeds() [][32]byte {
	seeds := [][32]byte{k.Heritage.TLS.IssuerSeed}
	if k.Heritage.RenewsTLS {
		kits := append([]*Identity{k.Keys()}, k.Keys().Earlier()...)
		slices.Reverse(kits)
		for _, keys := range kits[2:] {
			seeds = append(seeds, keys.derive("tls issuer"))
		}
	}
	return seeds
}

// renewTLS gives a server, which has the inherited intermediate, the authorities that follow from that.
func (k *Kit) renewTLS(id *Identity) error {
	inherited, err := x509.ParseCertificate(id.Issuer)
	if err != nil {
		return err
	}
	seeds := k.issuerSeeds()
	last := signer{inherited, p256(seeds[0][:])}
	id.Renewals = nil
	for _, seed := range seeds[1:] {
		key := p256(seed[:])
		template := namesake(inherited, key.Public())
		template.AuthorityKeyId = last.cert.SubjectKeyId // only that tells a client which of the namesakes signed
		earlier := last.selfSigned()
		if last, err = last.issue(template, key); err != nil {
			return err
		}
		id.Renewals = append(id.Renewals, Renewal{Certificate: last.cert.Raw, Replaces: earlier})
		id.RenewedSeed = seed[:]
	}
	return nil
}

// A Renewal is one kit's TLS authority, from the third kit on. Both certificates are DER.
type Renewal struct {
	Certificate []byte // signed by the authority that it replaces
	Replaces    []byte // that authority, as clients install it
}

// selfSigned is an intermediate in the form that clients install.
func (s signer) selfSigned() []byte {
	template := namesake(s.cert, s.key.Public())
	template.NotBefore = always.Add(time.Second) // for a serial number of its own, which Firefox insists on
	return must(signer{template, s.key}.issue(template, s.key)).cert.Raw
}

// issuer gives what signs this server's leaves, and the certificates that lead from that to the first kit's root.
func (id *Identity) issuer(renewed bool) (_ signer, chain [][]byte, _ error) {
	chain, seed := [][]byte{id.Issuer}, id.IssuerSeed[:]
	if renewed {
		for _, renewal := range id.Renewals {
			chain, seed = slices.Insert(chain, 0, renewal.Certificate), id.RenewedSeed
		}
	}
	cert, err := x509.ParseCertificate(chain[0])
	return signer{cert, p256(seed)}, chain, err
}

// SharesAuthority reports whether an earlier kit has this server's authority too, as is so of 0.7.0's third and later kits.
func (id *Identity) SharesAuthority() bool {
	return id.Server.Cert.Lineage.Changes() > 1 && len(id.Renewals) == 0
}

// AuthorityPEM is the certificate that browsers install: that of this server's kit.
func (id *Identity) AuthorityPEM() []byte { return id.AuthorityAfter(id.Server.Cert.Lineage.Changes()) }

// AuthorityAfter is AuthorityPEM for the kit that the site had after so many changes.
func (id *Identity) AuthorityAfter(changes int) []byte {
	der := id.Authority
	if changes > len(id.Renewals) {
		latest, _, err := id.issuer(true)
		der = must(latest, err).selfSigned() // the identity's checksum covers the certificate
	} else if changes > 0 {
		der = id.Renewals[changes-1].Replaces
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
