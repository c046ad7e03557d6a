package trust

import (
	"slices"
	"strings"
)

// MostKitChanges bounds a lineage, and with it the work of checking a certificate.
const MostKitChanges = 12

// A Lineage leads from a site's first kit to a later one. It has one link for each change of kit, and is empty for the
// first. In each link a server of one kit vouches for the next, so a change does not need the old kit.
//
// A lineage shows only that a kit belongs to the site. Whether it has replaced the earlier kits is for the roster to say.
//
// A link is the server's key, the old kit's signature of that, the new kit's key, and the server's signature of that.
type Lineage string

const (
	keySize  = len(Key{})
	halfLink = keySize + len(Signature{})
	linkSize = 2 * halfLink
)

// Vouch gives the lineage of a kit that is to follow the one that made this server.
func (s Server) Vouch(nextKit Key) Lineage {
	signature := s.Secret.Sign(ForNextKit, nextKit[:])
	return s.Cert.Lineage + Lineage(slices.Concat(s.Cert.Key[:], s.Cert.Signature[:], nextKit[:], signature[:]))
}

// Changes is how many links there are.
func (l Lineage) Changes() int { return len(l) / linkSize }

// First is the lineage of the kit that the site had after n changes.
func (l Lineage) First(n int) Lineage { return l[:n*linkSize] }

// Extends reports whether this lineage leads to another's kit, or through it.
func (l Lineage) Extends(earlier Lineage) bool { return strings.HasPrefix(string(l), string(earlier)) }

// Shared is how many changes two lineages have in common.
func (l Lineage) Shared(other Lineage) (n int) {
	for n < l.Changes() && other.Extends(l.First(n+1)) {
		n++
	}
	return n
}

// Kit is the key of the kit that the lineage leads to.
func (l Lineage) Kit(site Key) Key {
	if l.Changes() == 0 {
		return site
	}
	key, _ := l.signedKey(2*l.Changes() - 1)
	return key
}

// Kits is the key of each kit on the way, from the site's first to the one that the lineage leads to.
func (l Lineage) Kits(site Key) (keys []Key) {
	for n := range l.Changes() + 1 {
		keys = append(keys, l.First(n).Kit(site))
	}
	return keys
}

// Voucher is the key of the server that made link i, counted from 0.
func (l Lineage) Voucher(i int) Key {
	key, _ := l.signedKey(2 * i)
	return key
}

// From reports whether every link is whole and signed, starting from a site's first kit.
func (l Lineage) From(site Key) bool {
	if len(l)%linkSize != 0 || l.Changes() > MostKitChanges {
		return false
	}
	kit := site
	for i := range l.Changes() {
		server, byKit := l.signedKey(2 * i)
		next, byServer := l.signedKey(2*i + 1)
		if !kit.Signed(ForServerKey, server[:], byKit) || !server.Signed(ForNextKit, next[:], byServer) {
			return false
		}
		kit = next
	}
	return true
}

// MarshalBinary has CBOR write a lineage as bytes, and not as text.
func (l Lineage) MarshalBinary() ([]byte, error) { return []byte(l), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (l *Lineage) UnmarshalBinary(data []byte) error {
	*l = Lineage(data)
	return nil
}

// signedKey is one half of a link.
func (l Lineage) signedKey(half int) (Key, Signature) {
	data := []byte(l[half*halfLink:][:halfLink])
	return Key(data), Signature(data[keySize:])
}
