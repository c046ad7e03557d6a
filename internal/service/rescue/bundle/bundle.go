// Package bundle is all the records on one phone, without its key, as one file. It builds for a browser,
// whose store cannot be read from outside.
package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const (
	magic = "lifeboat phone bundle 2\n"
	// A file of version 1 has no shares, and is otherwise the same.
	firstMagic = "lifeboat phone bundle 1\n"
)

// ErrNotBundle is returned for a file that is no bundle, or only part of one.
var ErrNotBundle = errors.New("not a whole Lifeboat phone bundle of version 1 or 2")

// A Bundle is what one phone holds.
type Bundle struct {
	_      struct{} `cbor:",toarray"`
	Site   trust.Key
	Self   roster.Member
	Roster []roster.Piece
	Runs   []run.Run
	Outbox []event.Event // its own writes that are not yet safe, oldest first
	Aside  []event.ID    // those that a server refused
	Damage []string
	// Shares is its symbols. They can be read only together with those of other phones.
	Shares []share.Share `cbor:"-"`
}

// contents is what a file of version 2 holds.
type contents struct {
	_      struct{} `cbor:",toarray"`
	Bundle Bundle
	Shares []share.Share
}

// Of reads everything from a phone.
func Of(p *phone.Phone) Bundle {
	status := p.Status()
	b := Bundle{Site: status.Site, Self: status.Self, Roster: p.Roster().Beyond(nil), Damage: status.Damage}
	for _, it := range slices.Concat(p.RunStore().Items(), p.RunStore().Withheld()) {
		if r, err := p.RunStore().Read(it); err == nil {
			b.Runs = append(b.Runs, r)
		} else {
			b.Damage = append(b.Damage, it.Fault(err))
		}
	}
	for _, it := range p.Shares().Items() {
		if s, err := p.Shares().Read(it); err == nil {
			b.Shares = append(b.Shares, s)
		} else {
			b.Damage = append(b.Damage, it.Fault(err))
		}
	}
	for _, w := range p.Outbox() {
		if w.State == event.Refused {
			b.Aside = append(b.Aside, w.Event.ID)
		} else {
			b.Outbox = append(b.Outbox, w.Event)
		}
	}
	if n := p.UnreadableWrites(); n > 0 {
		b.Damage = append(b.Damage, fmt.Sprintf("%d writes of the outbox cannot be read", n))
	}
	return b
}

// Marshal returns the file: its magic line, a hash, and the bundle. It is not encrypted.
func (b Bundle) Marshal() []byte {
	body := pack.Encode(contents{Bundle: b, Shares: b.Shares})
	sum := event.Digest(body)
	return bytes.Join([][]byte{[]byte(magic), sum[:], body}, nil)
}

// Parse reads what Marshal wrote.
func Parse(file []byte) (Bundle, error) {
	const sumSize = len(event.Hash{})
	var c contents
	var into any = &c
	rest, ok := bytes.CutPrefix(file, []byte(magic))
	if !ok {
		rest, ok = bytes.CutPrefix(file, []byte(firstMagic))
		into = &c.Bundle
	}
	if !ok || len(rest) < sumSize || event.Hash(rest) != event.Digest(rest[sumSize:]) || pack.DecodeStored(rest[sumSize:], into) != nil {
		return Bundle{}, ErrNotBundle
	}
	c.Bundle.Shares = c.Shares
	return c.Bundle, nil
}
