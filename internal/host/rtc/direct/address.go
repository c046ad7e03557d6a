package direct

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const (
	entryPrefix = "webrtc="
	scheme      = "webrtc://"
)

// A Fingerprint is the SHA-256 of a DTLS certificate.
type Fingerprint [sha256.Size]byte

func (f Fingerprint) String() string { return base64.RawURLEncoding.EncodeToString(f[:]) }

func parseFingerprint(text string) (_ Fingerprint, ok bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != sha256.Size {
		return Fingerprint{}, false
	}
	return Fingerprint(data), true
}

// Binding is what both phones sign in their proofs. A relay has neither's private key, so it must show each of them a
// certificate of its own. They then have different bindings, and each refuses the other's proof.
func Binding(browser, hub Fingerprint) []byte { return slices.Concat(browser[:], hub[:]) }

// An Entry is what a browser needs to dial a hub, besides an IP address. Its text follows the hub's addresses in every
// list of them, and is also a field of its mDNS record.
type Entry struct {
	Port        uint16 // UDP
	Fingerprint Fingerprint
}

func (e Entry) String() string { return fmt.Sprintf("%s%d/%s", entryPrefix, e.Port, e.Fingerprint) }

// FindEntry returns the first entry among some addresses or mDNS fields.
func FindEntry(texts []string) (_ Entry, found bool) {
	for _, text := range texts {
		rest, isEntry := strings.CutPrefix(text, entryPrefix)
		digits, encoded, _ := strings.Cut(rest, "/")
		port, err := strconv.ParseUint(digits, 10, 16)
		if fingerprint, ok := parseFingerprint(encoded); isEntry && ok && err == nil {
			return Entry{Port: uint16(port), Fingerprint: fingerprint}, true
		}
	}
	return Entry{}, false
}

// URLs turns a hub's addresses into those that a browser dials. It leaves out host names, so nothing is ever looked up.
func URLs(addresses []string) (urls []string) {
	entry, found := FindEntry(addresses)
	if !found {
		return nil
	}
	for _, text := range addresses {
		address, err := netip.ParseAddrPort(text)
		if ip := address.Addr(); err == nil && ip.Zone() == "" && (ip.IsLoopback() || ip.IsGlobalUnicast()) {
			urls = append(urls, fmt.Sprintf("%s%s/%s", scheme, netip.AddrPortFrom(ip, entry.Port), entry.Fingerprint))
		}
	}
	return urls
}

// ParseURL reads one of the results of URLs.
func ParseURL(url string) (netip.AddrPort, Fingerprint, error) {
	hostPort, text, _ := strings.Cut(strings.TrimPrefix(url, scheme), "/")
	address, err := netip.ParseAddrPort(hostPort)
	fingerprint, ok := parseFingerprint(text)
	if err != nil || !ok {
		return netip.AddrPort{}, Fingerprint{}, fmt.Errorf("%q is not a hub's WebRTC address", url)
	}
	return address, fingerprint, nil
}
