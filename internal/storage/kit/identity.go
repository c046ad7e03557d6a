package kit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/fxamacker/cbor/v2"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/durable"
)

const identityMagic = "lifeboat identity 1\n"

// ErrIdentityDamaged means that a server's identity file cannot be used. The kit makes a new one.
var ErrIdentityDamaged = errors.New("the server's identity is damaged, or from a newer version; start it with its kit")

// An Identity is what one server keeps of the kit.
type Identity struct {
	Server     trust.Server
	Authority  []byte   // the root certificate of the site's first kit, DER
	Issuer     []byte   // this server's own intermediate certificate, DER, with which it makes leaves
	IssuerSeed [32]byte // the intermediate's key
	LeafSeed   [32]byte // the key of every leaf
	CopyKey    [32]byte // encrypts the site's continuous copies; the same on every server of its kit
	// EarlierKeys is the copy keys of the kits before its own, the latest first.
	EarlierKeys [][32]byte `cbor:",omitempty"`
	// Renewals follow Issuer, the earliest first. The last makes the leaves in its place, and RenewedSeed is its key.
	Renewals    []Renewal `cbor:",omitempty"`
	RenewedSeed []byte    `cbor:",omitempty"`
}

// NewIdentity makes a server of the site.
func (k *Kit) NewIdentity(random io.Reader) (*Identity, error) {
	server, err := trust.NewServer(k.Root(), k.Name, k.Founded, random)
	if err != nil {
		return nil, err
	}
	id := k.Keys()
	id.Server = server.OfLaterKit(k.Site(), k.Lineage())
	for _, seed := range [][]byte{id.IssuerSeed[:], id.LeafSeed[:]} {
		if _, err := io.ReadFull(random, seed); err != nil {
			return nil, err
		}
	}
	return id, k.Certify(id)
}

// Keys is an identity with only those keys that every server of the kit has.
func (k *Kit) Keys() *Identity {
	id := &Identity{CopyKey: [32]byte(k.derive("copy key"))}
	if k.Heritage != nil {
		id.EarlierKeys = k.Heritage.CopyKeys
	}
	return id
}

// Certify gives a server of the site its TLS certificates. Its keys stay as they are, so this can be done again.
func (k *Kit) Certify(id *Identity) error {
	if k.Heritage != nil {
		return k.inheritTLS(id)
	}
	root, err := k.authority(p256(k.derive("tls authority")))
	if err != nil {
		return err
	}
	return root.certify(id, id.Server.Cert.Key)
}

// certify gives an identity this root, and an intermediate in the name of a server.
func (s signer) certify(id *Identity, named trust.Key) error {
	issuer, err := s.intermediate("Lifeboat server "+Code(named), p256(id.IssuerSeed[:]))
	if err != nil {
		return err
	}
	id.Authority = s.cert.Raw
	id.Issuer = issuer.cert.Raw
	return nil
}

// Save writes the identity durably, with its secrets unencrypted.
func (id *Identity) Save(path string) error { return saveChecked(path, identityMagic, id) }

// LoadIdentity reads what either Save wrote. If the identity is locked, that is given too, and id has no secrets.
// A missing file gives fs.ErrNotExist.
func LoadIdentity(path string) (id *Identity, locked *Locked, err error) {
	data, err := os.ReadFile(path)
	switch {
	case err != nil:
		return nil, nil, err
	case parseChecked(data, identityMagic, &id) && id != nil:
		return id, nil, nil
	case parseChecked(data, lockedMagic, &locked) && locked != nil && locked.Clear != nil:
		locked.migrate()
		return locked.Clear, locked, nil
	}
	return nil, nil, fmt.Errorf("%s: %w", path, ErrIdentityDamaged)
}

func saveChecked(path, magic string, value any) error {
	body := must(cbor.Marshal(value))
	return durable.WriteFile(path, fmt.Appendf(nil, "%s%s%s", magic, checksum(body), body))
}

func parseChecked(data []byte, magic string, into any) bool {
	data, ok := bytes.CutPrefix(data, []byte(magic))
	return ok && len(data) >= sumBytes && bytes.HasPrefix(data, checksum(data[sumBytes:])) && cbor.Unmarshal(data[sumBytes:], into) == nil
}
