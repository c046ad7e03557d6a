package kit

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"slices"
	"strings"
	"time"
)

// PhoneName is the TLS server name that Go phones and peers send. They check a signed challenge inside
// the connection and not the certificate, so they are given the smallest one that parses.
const PhoneName = "p"

const (
	day      = 24 * time.Hour
	lifetime = 820 * day // Apple refuses more than 825
	backdate = 400 * day // so a clock that is a year wrong, either way, still makes a valid leaf
	step     = 30 * day  // a leaf stays the same for this long
)

// Leaves makes a server's certificates.
type Leaves struct {
	id      *Identity
	root    *x509.Certificate
	issuer  signer
	minimal *tls.Certificate
	hosts   []string
	now     func() time.Time
}

// Leaves prepares to serve. Hosts are the names and addresses that the server is known by; the name that a
// browser asks for, and the address that it reaches, are added to them. Now should be the latest time
// that the server can vouch for.
func (id *Identity) Leaves(hosts []string, now func() time.Time) (*Leaves, error) {
	root, err := x509.ParseCertificate(id.Authority)
	if err != nil {
		return nil, err
	}
	issuer, err := x509.ParseCertificate(id.Issuer)
	if err != nil {
		return nil, err
	}
	minimal, err := minimalCertificate(id.LeafSeed)
	return &Leaves{id, root, signer{issuer, p256(id.IssuerSeed[:])}, minimal, hosts, now}, err
}

// Covers reports whether browsers that trust the site's authority will accept a host name or address.
func (l *Leaves) Covers(host string) bool { return covers(l.root, strings.ToLower(host)) }

// GetCertificate is for tls.Config.
func (l *Leaves) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == PhoneName {
		return l.minimal, nil
	}
	reached, _, _ := net.SplitHostPort(hello.Conn.LocalAddr().String())
	leaf, err := l.issuer.issue(l.template(hello.ServerName, reached), p256(l.id.LeafSeed[:]))
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{leaf.cert.Raw, l.id.Issuer}, PrivateKey: leaf.key, Leaf: leaf.cert}, nil
}

// template leaves out each host that the authority does not cover, as one would spoil the whole leaf.
func (l *Leaves) template(more ...string) *x509.Certificate {
	start := l.start()
	leaf := &x509.Certificate{
		NotBefore: start, NotAfter: start.Add(lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	leaf.Subject.CommonName = "Lifeboat server"
	hosts := slices.Concat(l.hosts, more, []string{"localhost"})
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		switch ip := net.ParseIP(host); {
		case !l.Covers(host):
		case ip != nil:
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		default:
			leaf.DNSNames = append(leaf.DNSNames, strings.ToLower(host))
		}
	}
	return leaf
}

// start is when a leaf's life begins. A clock that is older than the kit is not believed.
func (l *Leaves) start() time.Time {
	start := l.now().Add(-backdate)
	if earliest := time.Unix(l.id.Server.Founded, 0).Add(-step); start.Before(earliest) {
		return earliest
	}
	return start.Truncate(step)
}

func minimalCertificate(seed [32]byte) (*tls.Certificate, error) {
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: always, NotAfter: always}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
