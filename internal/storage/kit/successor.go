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
// enough phones have agreed to it.
func (id *Identity) Successor(draft Draft) (*Kit, error) {
	if id.Server.Cert.Lineage.Changes() == trust.MostKitChanges {
		return nil, fmt.Errorf("a site can change its kit only %d times", trust.MostKitChanges)
	}
	inherited, hosts, err := id.bequeathTLS()
	if err != nil {
		return nil, err
	}
	k := &Kit{Seed: draft, Founded: id.Server.Founded, Name: id.Server.SiteName, Hosts: hosts}
	k.Heritage = &Heritage{
		Site:     id.Server.Site,
		Lineage:  id.Server.Vouch(k.Root().Key()),
		CopyKeys: slices.Concat([][32]byte{id.CopyKey}, id.EarlierKeys),
		TLS:      inherited,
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

// hasSoundHeritage guards Site, which would otherwise be whatever a kit's text claimed.
func (k *Kit) hasSoundHeritage() bool {
	if k.Heritage == nil {
		return true
	}
	lineage := k.Lineage()
	return lineage != "" && lineage.From(k.Site()) && lineage.Kit(k.Site()) == k.Root().Key() && len(k.Heritage.CopyKeys) == lineage.Changes()
}
