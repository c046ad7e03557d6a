package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const (
	magic = "lifeboat phone bundle 4\n"
	// A file of version 3 has no checkpoints and no directory. One of version 2 has no carried writes either, and one of
	// version 1 no shares.
	thirdMagic  = "lifeboat phone bundle 3\n"
	secondMagic = "lifeboat phone bundle 2\n"
	firstMagic  = "lifeboat phone bundle 1\n"
)

// ErrNotBundle is returned for a file that is no bundle, or only part of one.
var ErrNotBundle = errors.New("not a whole Lifeboat rescue file, or one of a later release")

// A Bundle is what one phone holds.
type Bundle struct {
	_      struct{} `cbor:",toarray"`
	Site   trust.Key
	Self   roster.Member
	Roster []roster.Piece
	Runs   []run.Run
	Outbox []event.Event // its own writes that are not yet safe, oldest first
	Aside  []event.ID    // those that were refused or rejected
	Damage []string
	// Shares is its symbols. They can be read only together with those of other phones.
	Shares []share.Share `cbor:"-"`
	// Carried is the writes that it holds for other phones.
	Carried []stretch.Stretch `cbor:"-"`
	// Kit is the one that is in force on it.
	Kit trust.Lineage `cbor:"-"`
	// Checkpoints say how much history there was.
	Checkpoints []checkpoint.Issue `cbor:"-"`
	// Directory has its snapshot, which only the kit opens.
	Directory []directory.Part `cbor:"-"`
}

// contents is what a file holds.
type contents struct {
	_           struct{} `cbor:",toarray"`
	Writes      writes
	Checkpoints []checkpoint.Issue
	Directory   []directory.Part
}

// writes is all that a file of version 3 holds.
type writes struct {
	_       struct{} `cbor:",toarray"`
	History history
	Carried []stretch.Stretch
	Kit     trust.Lineage
}

// history is all that a file of version 2 holds.
type history struct {
	_      struct{} `cbor:",toarray"`
	Bundle Bundle
	Shares []share.Share
}

// Of reads everything from a phone.
func Of(p *phone.Phone) Bundle {
	status := p.Status()
	b := Bundle{Site: status.Site, Self: status.Self, Roster: p.Roster().Beyond(nil), Damage: status.Damage, Kit: p.Roster().Kit()}
	b.Checkpoints, b.Directory = p.Checkpoints(), p.SnapshotAndCounts()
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
	for _, it := range p.Carried().Items() {
		if s, err := p.Carried().Read(it); err == nil {
			b.Carried = append(b.Carried, s)
		} else {
			b.Damage = append(b.Damage, fmt.Sprintf("%d writes that it carries for another phone: %v", it.IDs.Len(), err))
		}
	}
	for _, w := range p.Outbox() {
		if w.Verdict.Final() {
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

// Marshal returns what a rescue file locks: its magic line, a hash, and the bundle. It is not encrypted.
func (b Bundle) Marshal() []byte {
	w := writes{History: history{Bundle: b, Shares: b.Shares}, Carried: b.Carried, Kit: b.Kit}
	body := pack.Encode(contents{Writes: w, Checkpoints: b.Checkpoints, Directory: b.Directory})
	sum := event.Digest(body)
	return bytes.Join([][]byte{[]byte(magic), sum[:], body}, nil)
}

// Parse reads what Marshal wrote.
func Parse(file []byte) (Bundle, error) {
	const sumSize = len(event.Hash{})
	var c contents
	w := &c.Writes
	for start, into := range map[string]any{magic: &c, thirdMagic: w, secondMagic: &w.History, firstMagic: &w.History.Bundle} {
		rest, ok := bytes.CutPrefix(file, []byte(start))
		if ok && len(rest) >= sumSize && event.Hash(rest) == event.Digest(rest[sumSize:]) && pack.DecodeStored(rest[sumSize:], into) == nil {
			b := w.History.Bundle
			b.Shares, b.Carried, b.Kit = w.History.Shares, w.Carried, w.Kit
			b.Checkpoints, b.Directory = c.Checkpoints, c.Directory
			return b, nil
		}
	}
	return Bundle{}, ErrNotBundle
}
