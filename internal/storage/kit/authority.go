package kit

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"slices"
	"strings"
	"time"
)

// What every site's authority covers: names and addresses that mean nothing on the internet.
// A phone that trusts it cannot be shown a forged bank.
var (
	privateDomains = []string{"localhost", "local", "internal", "home.arpa"}
	privateRanges  = []string{
		"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "169.254.0.0/16", "127.0.0.0/8",
		"fc00::/7", "fe80::/10", "::1/128",
	}
)

// An authority is valid at all times, since no clock can be relied on to renew it.
var (
	always = time.Unix(0, 0)
	never  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) // "no expiry", RFC 5280 section 4.1.2.5
)

// A signer is a certificate with its key.
type signer struct {
	cert *x509.Certificate
	key  crypto.Signer
}

// authority derives the site's root certificate. Its signature is deterministic, so every
// replacement makes the same bytes.
func (k *Kit) authority(key crypto.Signer) (signer, error) {
	template := caTemplate("Lifeboat site "+Code(k.Site()), 1)
	template.SubjectKeyId = checksum(pointOf(key.Public())) // pinned here, as Go's default has changed before
	template.PermittedDNSDomainsCritical = true
	template.PermittedDNSDomains = slices.Clone(privateDomains)
	for _, cidr := range privateRanges {
		_, network, _ := net.ParseCIDR(cidr)
		template.PermittedIPRanges = append(template.PermittedIPRanges, network)
	}
	for _, host := range k.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.PermittedIPRanges = append(template.PermittedIPRanges, only(ip))
		} else {
			template.PermittedDNSDomains = append(template.PermittedDNSDomains, host)
		}
	}
	return signer{template, key}.issue(template, key)
}

// intermediate signs the certificate with which one server makes its leaves. It repeats the root's name
// constraints, because Java, among others, does not read those of a root.
func (s signer) intermediate(name string, key *ecdsa.PrivateKey) (signer, error) {
	return s.issue(limitedLike(s.cert, caTemplate(name, 0), key.Public()), key)
}

// namesake is the template of an authority that has another's name and limits, and any number of others beneath it.
func namesake(other *x509.Certificate, key crypto.PublicKey) *x509.Certificate {
	return limitedLike(other, caTemplate(other.Subject.CommonName, -1), key)
}

// limitedLike completes an authority's template with its key's id, and the name constraints of another.
func limitedLike(other, template *x509.Certificate, key crypto.PublicKey) *x509.Certificate {
	keyID := sha256.Sum256(pointOf(key))
	template.SubjectKeyId = keyID[:20] // pinned too, since a later kit must make the same bytes again
	template.PermittedDNSDomainsCritical = true
	template.PermittedDNSDomains = other.PermittedDNSDomains
	template.PermittedIPRanges = other.PermittedIPRanges
	return template
}

func caTemplate(name string, below int) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: always, NotAfter: never,
		IsCA: true, BasicConstraintsValid: true, MaxPathLen: below, MaxPathLenZero: below == 0,
		KeyUsage: x509.KeyUsageCertSign, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
}

// issue signs a certificate for key. The serial number is a hash of what can differ between two of them.
func (s signer) issue(template *x509.Certificate, key crypto.Signer) (signer, error) {
	serial := sha256.Sum256(fmt.Append(pointOf(key.Public()), template.NotBefore.Unix(), template.DNSNames, template.IPAddresses))
	template.SerialNumber = new(big.Int).SetBytes(serial[:12])
	der, err := x509.CreateCertificate(nil, template, s.cert, key.Public(), s.key) // nil: sign as in RFC 6979
	if err != nil {
		return signer{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return signer{cert, key}, err
}

// pointOf is the bytes of a P-256 public key.
func pointOf(key crypto.PublicKey) []byte {
	point, _ := key.(*ecdsa.PublicKey)
	return must(point.Bytes())
}

// covers reports whether a root's name constraints admit a host name or address.
func covers(root *x509.Certificate, host string) bool {
	if ip := net.ParseIP(host); ip != nil {
		return slices.ContainsFunc(root.PermittedIPRanges, func(network *net.IPNet) bool { return network.Contains(ip) })
	}
	return hostName.MatchString(host) && slices.ContainsFunc(root.PermittedDNSDomains, func(domain string) bool {
		return host == domain || strings.HasSuffix(host, "."+domain)
	})
}

// p256 takes 32 secret bytes as a key. The one value in four billion that is out of range is hashed again.
func p256(secret []byte) *ecdsa.PrivateKey {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)
	if err != nil {
		next := sha256.Sum256(secret)
		return p256(next[:])
	}
	return key
}

// only is the range that holds one address.
func only(ip net.IP) *net.IPNet {
	if v4 := ip.To4(); v4 != nil {
		ip = v4
	}
	return &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))}
}
