package kit

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/model/trust"
)

// A Heritage is what a later kit has from the kits before it. A running server supplies it, so a lost kit can be replaced.
type Heritage struct {
	_        struct{} `cbor:",toarray"`
	Site     trust.Key
	Lineage  trust.Lineage
	CopyKeys [][32]byte // of the earlier kits, the latest first
	TLS      inheritedTLS
	// RenewsTLS is set from a site's third kit on, unless 0.7.0 issued it. It follows the heritage in the kit's text.
	RenewsTLS bool `cbor:"-"`
}

// A Draft is the seed of a kit to which phones have yet to agree. It opens nothing, and makes no server.
type Draft [32]byte

// NewDraft draws one.
func NewDraft() (d Draft) {
	_, _ = rand.Read(d[:]) // never fails
	return d
}

// Code is what staff type to agree to the kit.
func (d Draft) Code() trust.KitCode { return (&Kit{Seed: d}).ChangeCode() }

// MarshalText gives the draft in hexadecimal.
func (d Draft) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (d *Draft) UnmarshalText(text []byte) error {
	seed, err := hex.DecodeString(string(text))
	if err != nil || len(seed) != len(d) || Draft(seed) == (Draft{}) {
		return errors.New("that is not the draft of a kit")
	}
	*d = Draft(seed)
	return nil
}

// Successor makes a whole kit of a draft. That kit can do all that this server's can, so the caller must first see that
// enough phones have agreed to it. A server that has already taken up the draft gives the same kit again, so the page that
// was printed stays good.
func (id *Identity) Successor(draft Draft) (*Kit, error) {
	inherited, hosts, err := id.bequeathTLS()
	if err != nil {
		return nil, err
	}
	k := &Kit{Seed: draft, Founded: id.Server.Founded, Name: id.Server.SiteName, Hosts: hosts}
	k.Heritage = &Heritage{Site: id.Server.Site, Lineage: id.Server.Cert.Lineage, CopyKeys: id.EarlierKeys, TLS: inherited}
	switch own, root := id.Server.Cert.Lineage, k.Root().Key(); {
	case own != "" && root == own.Kit(id.Server.Site):
		k.Heritage.RenewsTLS = len(id.Renewals) > 0
	case slices.Contains(own.Kits(id.Server.Site), root):
		return nil, errors.New("that is the draft of a kit that has been replaced; begin the change again")
	case own.Changes() == trust.MostKitChanges:
		return nil, fmt.Errorf("a site can change its kit only %d times", trust.MostKitChanges)
	default:
		k.Heritage.RenewsTLS = own != ""
		k.Heritage.Lineage = id.Server.Vouch(root)
		k.Heritage.CopyKeys = slices.Concat([][32]byte{id.CopyKey}, id.EarlierKeys)
	}
	var trial Identity
	if k.Certify(&trial) != nil || !bytes.Equal(trial.Authority, id.Authority) || !bytes.Equal(trial.Issuer, id.Issuer) {
		return nil, errors.New("this server's TLS certificate is an earlier release's, which a new kit cannot take over; start it once with --kit")
	}
	return k, nil
}

// Lineage leads to this kit from the site's first.
func (k *Kit) Lineage() trust.Lineage {
	if k.Heritage == nil {
		return ""
	}
	return k.Heritage.Lineage
}

// ChangeCode is what staff type to agree to this kit.
func (k *Kit) ChangeCode() trust.KitCode { return trust.CodeOfKit(k.Root().Key()) }

// Succeeds reports whether this kit comes after the one that made a server.
func (k *Kit) Succeeds(server trust.Server) bool {
	return k.Site() == server.Site && k.Lineage() != server.Cert.Lineage && k.Lineage().Extends(server.Cert.Lineage)
}

// Replaces fails with ErrWrongSite unless phones would take a server of this kit in place of the one given. Matches is not
// enough for that: two kits that were issued from one draft open the same disks, but phones follow only one.
func (k *Kit) Replaces(server trust.Server) error {
	if err := k.Matches(server); err != nil || k.Lineage() == server.Cert.Lineage {
		return err
	}
	return fmt.Errorf("%w: another kit was made with the same code, and only that one can replace this server; "+
		"print that one, or if it is lost, change the kit again with `lifeboat kit change`", ErrWrongSite)
}

// hasSoundHeritage guards Site, which would otherwise be whatever a kit's text claimed.
func (k *Kit) hasSoundHeritage() bool {
	if k.Heritage == nil {
		return true
	}
	lineage := k.Lineage()
	return lineage != "" && lineage.From(k.Site()) && lineage.Kit(k.Site()) == k.Root().Key() && len(k.Heritage.CopyKeys) == lineage.Changes()
}
