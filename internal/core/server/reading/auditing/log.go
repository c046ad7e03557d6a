// Package auditing keeps a server's access log, and makes it outlive the server.
//
// Entries come from the server's own host (own.go), and from phones, which keep theirs through any outage. The server numbers them
// and packs them into segments (this file). It copies each block of segments to a few phones (placement.go) and to every mirror, and
// fetches back whatever they have and it lacks (copies.go). reading.go gives the log to a reader.
//
// Its invariants:
//  1. While a rebuild needs the air, only the open term's newest entries are sent. No chart or write ever waits for the log.
//  2. A phone drops an entry of its own only once three phones hold it in a segment, or all of a smaller site's do, or the
//     phones have no room for it.
//  3. No message deletes anything. Every segment stays on its phones for as long as they are enrolled, and a retiring phone
//     waits until others have its segments.
//  4. An entry from a phone bears that phone's number, whatever the phone says.
//  5. A term's log counts as cut short, unless its own server has said where it ended (extent.go, cuts.go).
package auditing

import (
	"math"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const (
	// The newest segment is packed again with each new entry, until it has this many.
	segmentEntries = 64
	// A block ends at either of these sizes, and is then packed as one segment.
	blockEntries = 16384
	blockBytes   = 900 << 10 // so that it fits in a message, even if nothing in it compresses
)

// A Log is one server's access log.
type Log struct {
	store   store.Store
	clients *clients.Table
	clock   *sitetime.Clock
	keys    []trust.SharedKey // the first encrypts; with none, nothing is logged
	opened  *access.Shelf     // see shelf

	repeats    access.Repeats
	own        []ownEntry
	lastOwn    uint64
	announced  event.Position // the first entry of the last block that the roster was told of
	unnumbered []access.Entry
	block      block

	peers     clients.Notes[*clients.Client, peer]
	links     clients.Notes[*clients.Session, link]
	tendAt    time.Duration
	restUntil time.Duration // no round begins before this, whatever the news
	storeAt   time.Duration

	copied    event.Spans // the entries that had all their copies when they were last counted
	recountAt time.Duration
}

// A block is the newest entries of the open term.
type block struct {
	first   event.Position // the number of its first entry
	entries []access.Entry
	bytes   int
	stored  int   // how many of them are on the shelf
	starts  []int // the index at which each of those segments begins
}

// New makes a log that has not yet read its segments.
func New(st store.Store, table *clients.Table, clock *sitetime.Clock, keys []trust.SharedKey) *Log {
	l := &Log{store: st, clients: table, clock: clock, keys: keys}
	l.loadOwn()
	return l
}

func (l *Log) shelf() *access.Shelf {
	if l.opened == nil {
		l.opened = access.OpenShelf(l.store)
	}
	return l.opened
}

// Add takes an entry that is kept elsewhere until the next Store.
func (l *Log) Add(e access.Entry) {
	if len(l.keys) > 0 {
		l.unnumbered = append(l.unnumbered, e.Bounded())
	}
}

// Store numbers the new entries in a term, which must be open, and puts them in the store. It returns the numbers of all
// that the term has.
func (l *Log) Store(term event.Term) event.Span {
	b := &l.block
	if b.first.Term != term {
		*b = block{first: event.Position{Term: term, Seq: 1}}
	}
	for _, e := range l.ownEntries() {
		l.Add(e)
	}
	for _, e := range l.unnumbered {
		b.entries = append(b.entries, e)
		b.bytes += e.Size()
		if len(b.entries) == blockEntries || b.bytes >= blockBytes {
			l.packFrom(0)
			*b = block{first: event.Position{Term: term, Seq: b.last() + 1}}
		}
	}
	if b.stored < len(b.entries) {
		l.packFrom(b.nextSegment())
	}
	if len(l.unnumbered) > 0 {
		l.noteEnd(term, b.last())
		l.tendAt = l.restUntil
	}
	l.unnumbered = nil
	l.dropOwn()
	return event.Span{Term: term, From: 1, To: b.last()}
}

// nextSegment returns the index at which the segment of the new entries begins. It takes in each earlier segment that is
// small, or no larger than itself. So a block is always in a few segments, which compress well even if its term ends early.
func (b *block) nextSegment() (start int) {
	start = b.stored
	for len(b.starts) > 0 {
		earlier := b.starts[len(b.starts)-1]
		if start-earlier > max(segmentEntries, len(b.entries)-start) {
			break
		}
		start, b.starts = earlier, b.starts[:len(b.starts)-1]
	}
	b.starts, b.stored = append(b.starts, start), len(b.entries)
	return start
}

// last is the number of the newest entry.
func (b *block) last() uint32 { return b.first.Seq + uint32(len(b.entries)) - 1 }

// numbers are those of its entries.
func (b *block) numbers() event.Spans {
	if len(b.entries) == 0 {
		return nil
	}
	return event.Spans{{Term: b.first.Term, From: b.first.Seq, To: b.last()}}
}

// packFrom shelves the block's entries from an index on, as one segment.
func (l *Log) packFrom(index int) {
	b := &l.block
	span := event.Span{Term: b.first.Term, From: b.first.Seq + uint32(index), To: b.last()}
	l.shelf().Add(access.Pack(l.keys[0], access.Label{Span: span, Block: b.first.Seq}, b.entries[index:]), math.MaxInt64)
}
