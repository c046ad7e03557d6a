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

// TLS extensions that Apple's clients do not send. Chromium sends one of the first two, and Firefox the last.
const (
	oldApplicationSettings = 17513
	applicationSettings    = 17613
	delegatedCredentials   = 34
)

// OpenSSL sends the first of these, and not the second. GnuTLS sends the second, and wget has it add the third.
const (
	encryptThenMAC    = 22
	recordSizeLimit   = 28
	postHandshakeAuth = 49
)

// Leaves makes a server's certificates.
type Leaves struct {
	id      *Identity
	root    *x509.Certificate
	minimal *tls.Certificate
	hosts   []string
	now     func() time.Time

	refusals refusals
}

// Leaves prepares to serve. Hosts are the names and addresses that the server is known by; the name that a
// browser asks for, and the address that it reaches, are added to them. Now should be the
// server's best guess at the time.
func (id *Identity) Leaves(hosts []string, now func() time.Time) (*Leaves, error) {
	root, err := x509.ParseCertificate(id.Authority)
	if err != nil {
		return nil, err
	}
	minimal, err := MinimalCertificate(id.LeafSeed)
	return &Leaves{id: id, root: root, minimal: minimal, hosts: hosts, now: now}, err
}

// Covers reports whether browsers that trust the site's authority will accept a host name or address.
func (l *Leaves) Covers(host string) bool { return covers(l.root, strings.ToLower(host)) }

// GetCertificate is for tls.Config. Apple limits the life only of a leaf that begins after June 2019, so its devices
// should accept the one for all time too. They are shown it only once they have refused the usual kind.
func (l *Leaves) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == PhoneName {
		return l.minimal, nil
	}
	if len(l.id.Renewals) > 0 && verifiesLate(hello) {
		l.refusals.awaitRequest(hello.Conn.RemoteAddr())
	}
	template := l.template(hello.ServerName, hostOf(hello.Conn.LocalAddr()))
	if !acceptsAnyLifetime(hello) && !l.refusals.refusesDates(hello.Conn.RemoteAddr()) {
		template.NotBefore = l.start()
		template.NotAfter = template.NotBefore.Add(lifetime)
	}
	issuer, chain, err := l.id.issuer(acceptsRenewals(hello) || !l.refusals.tryInherited(hello.Conn.RemoteAddr()))
	if err != nil {
		return nil, err
	}
	leaf, err := issuer.issue(template, p256(l.id.LeafSeed[:]))
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: slices.Insert(chain, 0, leaf.cert.Raw), PrivateKey: leaf.key, Leaf: leaf.cert}, nil
}

// acceptsAnyLifetime reports whether the client is Chromium or Firefox. Those limit a leaf's life only under a public
// authority, so they can have one that no wrong clock spoils. Any other client may rely on Apple's checks.
func acceptsAnyLifetime(hello *tls.ClientHelloInfo) bool {
	return slices.ContainsFunc(hello.Extensions, func(extension uint16) bool {
		return extension == oldApplicationSettings || extension == applicationSettings || extension == delegatedCredentials
	})
}

// acceptsRenewals reports whether the client is Chromium or OpenSSL, which follow renewals from any of the site's certificates.
func acceptsRenewals(hello *tls.ClientHelloInfo) bool {
	sends := func(extension uint16) bool { return slices.Contains(hello.Extensions, extension) }
	return sends(oldApplicationSettings) || sends(applicationSettings) || sends(encryptThenMAC) && !sends(recordSizeLimit)
}

// verifiesLate reports whether the client is wget with GnuTLS, which checks a certificate only after the handshake.
func verifiesLate(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.Extensions, postHandshakeAuth) && slices.Contains(hello.Extensions, recordSizeLimit)
}

// template leaves out each host that the authority does not cover, as one would spoil the whole leaf.
func (l *Leaves) template(more ...string) *x509.Certificate {
	leaf := &x509.Certificate{
		NotBefore: always, NotAfter: never,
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

// start is when the life of a leaf that must expire begins.
func (l *Leaves) start() time.Time {
	founded := time.Unix(l.id.Server.Founded, 0)
	if l.now().Before(founded.Add(-backdate)) {
		// The clock has been reset, and all that is known is that the site has begun.
		return founded.Add(-2 * step)
	}
	return l.now().Add(-backdate).Truncate(step)
}

// MinimalCertificate is the smallest certificate that parses. It proves nothing, and is for clients that send PhoneName.
func MinimalCertificate(seed [32]byte) (*tls.Certificate, error) {
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: always, NotAfter: always}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
