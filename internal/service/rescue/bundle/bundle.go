package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	magic = "lifeboat phone bundle 6\n"
	// A file of version 5 has no place for a time.
	fifthMagic = "lifeboat phone bundle 5\n"
	// A file of version 4 says only in words what its phone could not read.
	fourthMagic = "lifeboat phone bundle 4\n"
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
	Unread    Unread           `cbor:"-"`
}

// Unread is what a phone had, and could not read from its disk. A rescue lacks it, unless other phones have it.
type Unread struct {
	_         struct{} `cbor:",toarray"`
	Positions event.Spans
	Writes    stretch.Ranges // its own, and those that it carried
	Unnamed   bool           // it may have had writes of its own besides
}

// unreadOutbox ends the line of Damage that counts those writes.
const unreadOutbox = " writes of the outbox cannot be read"

// dated is what a file holds.
type dated struct {
	_     struct{} `cbor:",toarray"`
	Whole whole
	Time  int64 // nothing reads it: a late time does not show that the phone was never restored
}

// whole is all that a file of version 5 holds.
type whole struct {
	_        struct{} `cbor:",toarray"`
	Contents contents
	Unread   Unread
}

// contents is all that a file of version 4 holds.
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
			if !run.IsDocket(it.Span) { // the roster names a docket's events
				b.Unread.Positions = b.Unread.Positions.Union(event.Spans{it.Span})
			}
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
			b.Unread.Writes = b.Unread.Writes.Union(stretch.Ranges{it.IDs})
			b.Damage = append(b.Damage, fmt.Sprintf("%d writes that it carries for another phone: %v", it.IDs.Len(), err))
		}
	}
	for w := range p.OutboxInTurn() {
		if w.Verdict.Final() {
			b.Aside = append(b.Aside, w.Event.ID)
		} else {
			b.Outbox = append(b.Outbox, w.Event)
		}
	}
	if n := p.UnreadableWrites(); n > 0 {
		b.Damage = append(b.Damage, fmt.Sprint(n, unreadOutbox))
	}
	own, unnamed := p.UnreadWrites()
	b.Unread.Writes, b.Unread.Unnamed = b.Unread.Writes.Union(own), unnamed
	return b
}

// Marshal returns what a rescue file locks: its magic line, a hash, and the bundle. It is not encrypted.
func (b Bundle) Marshal() []byte {
	w := writes{History: history{Bundle: b, Shares: b.Shares}, Carried: b.Carried, Kit: b.Kit}
	all := whole{Contents: contents{Writes: w, Checkpoints: b.Checkpoints, Directory: b.Directory}, Unread: b.Unread}
	body := pack.Encode(dated{Whole: all})
	sum := event.Digest(body)
	return bytes.Join([][]byte{[]byte(magic), sum[:], body}, nil)
}

// Parse reads what Marshal wrote.
func Parse(file []byte) (Bundle, error) {
	const sumSize = len(event.Hash{})
	var newest dated
	all := &newest.Whole
	c, w := &all.Contents, &all.Contents.Writes
	for start, into := range map[string]any{magic: &newest, fifthMagic: all, fourthMagic: c, thirdMagic: w, secondMagic: &w.History, firstMagic: &w.History.Bundle} {
		rest, ok := bytes.CutPrefix(file, []byte(start))
		if ok && len(rest) >= sumSize && event.Hash(rest) == event.Digest(rest[sumSize:]) && pack.DecodeStored(rest[sumSize:], into) == nil {
			b := w.History.Bundle
			b.Shares, b.Carried, b.Kit = w.History.Shares, w.Carried, w.Kit
			b.Checkpoints, b.Directory = c.Checkpoints, c.Directory
			if b.Unread = all.Unread; start != magic && start != fifthMagic {
				b.Unread.Unnamed = slices.ContainsFunc(b.Damage, func(line string) bool { return strings.HasSuffix(line, unreadOutbox) })
			}
			return b, nil
		}
	}
	return Bundle{}, ErrNotBundle
}
