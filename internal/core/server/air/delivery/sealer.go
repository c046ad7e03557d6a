package delivery

import (
	"slices"
	"sync"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// The most that is encoded on the server's own thread: about a millisecond of work.
const (
	quickEntries = 256
	quickBodies  = 32 << 10
)

// At a site of more phones than largeSite, hundreds of receipts a second would fill the thread, so it seals only the shortest.
const (
	largeSite           = 500
	quickEntriesIfLarge = 4
)

// A Source makes runs, on any goroutine, and only once however many sessions they go to.
type Source struct {
	Runs  func() ([]run.Run, error)
	Quick bool // it is cheap enough to run on the server's thread
	Heavy bool // it reads or compresses more than heavyBytes
}

// A Key says what a source seals.
type Key struct {
	Span  event.Span
	Parts run.Parts
}

// Sources remembers what has been sealed, so that it is not sealed again for the next session.
type Sources map[Key]Source

// A Sealer makes the sources of runs, from a server's history and under its key.
type Sealer struct {
	// Hasty leaves fresh runs uncompressed.
	Hasty bool
	// PartBytes is as in run.Signer.
	PartBytes int

	history *history.History
	clients *clients.Table
	secret  trust.Secret
}

// NewSealer makes a sealer for the server with a secret key.
func NewSealer(h *history.History, table *clients.Table, secret trust.Secret) *Sealer {
	return &Sealer{history: h, clients: table, secret: secret}
}

// Signer seals in the open term. It leaves large bodies other than blobs in their pages where there is no custody,
// since only syncs then make copies.
func (s *Sealer) Signer() run.Signer {
	return run.Signer{Term: s.history.Term(), Secret: s.secret, HoldsApart: !s.clients.NoCustody, PartBytes: s.PartBytes}
}

// Sealed is a source of fresh runs over a span of known entries within one page. Its pictures are bare, since blobs go
// only as they are stored.
func (s *Sealer) Sealed(made Sources, span event.Span, parts run.Parts) Source {
	key := Key{span, parts}
	if src, ok := made[key]; ok {
		return src
	}
	read, inMemory := s.history.Ledger.Reader(span)
	quick := inMemory && span.Len() <= s.mostQuickEntries()
	heavy := !quick && parts != run.Naming && s.history.Ledger.PageBytes(span.Page()) > heavyBytes
	if quick || heavy && inMemory {
		entries, _ := read() // they are in memory
		bytes := bodyBytes(entries)
		quick = quick && (bytes <= quickBodies || parts == run.Naming && bytes <= 16*quickBodies)
		heavy = parts != run.Naming && bytes > heavyBytes
	}
	signer := s.Signer()
	effort := codec.Best
	if s.Hasty {
		effort = codec.Quick
	}
	made[key] = Source{Quick: quick, Heavy: heavy, Runs: sync.OnceValues(func() ([]run.Run, error) {
		entries, err := read()
		if err == nil && len(entries) != span.Len() {
			err = ledger.ErrStale
		}
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(entries, func(e event.Entry) bool { return e.Body == nil && !e.Detached() }) {
			parts = run.Index
		}
		return signer.SealAll(run.Bare(entries), parts, effort), nil
	})}
	return made[key]
}

func (s *Sealer) mostQuickEntries() int {
	if len(s.clients.All) > largeSite {
		return quickEntriesIfLarge
	}
	return quickEntries
}

func bodyBytes(entries []event.Entry) (n int) {
	for i := range entries {
		n += len(entries[i].WithoutBlob().Body)
	}
	return n
}

// A DamagedError is the error of a message whose stored run could not be read.
type DamagedError struct {
	Err  error
	Item *runstore.Item // the source reads whatever is put here, if the message is built again
}

func (e DamagedError) Error() string { return e.Err.Error() }

// Stored is a source of one run as it is on disk.
func (s *Sealer) Stored(it runstore.Item) Source {
	runs := s.history.Runs
	return Source{Runs: func() ([]run.Run, error) {
		r, err := runs.Read(it)
		if err != nil {
			return nil, DamagedError{Err: err, Item: &it}
		}
		return []run.Run{r}, nil
	}}
}

// StoredMessages carry runs as they are on disk. Small ones share a message, since each costs a job and two turns.
func (s *Sealer) StoredMessages(items []runstore.Item) (messages []Message) {
	const messageBytes = 32 << 10
	var from []Source
	bytes := 0
	for i, it := range items {
		from = append(from, s.Stored(it))
		bytes += it.Size
		if i == len(items)-1 || bytes+items[i+1].Size > messageBytes {
			messages = append(messages, Runs(wire.Runs{}, from...))
			from = nil
			bytes = 0
		}
	}
	return messages
}

// Pieces cuts a set at page ends. Where a page's share is in many pieces it takes in the short gaps between them too,
// as far as those are within the limit for the page.
func Pieces(set event.Spans, limit func(page event.Span) event.Spans) (out []event.Span) {
	for _, page := range set.Pages() {
		part := set.Within(page)
		if len(part) > history.FewSpans/4 {
			part = slices.DeleteFunc(limit(page).Intersect(bridged(part)), func(span event.Span) bool { return !set.Overlaps(span) })
		}
		out = append(out, part...)
	}
	return out
}

// bridged fills the gaps, in a set of one term, whose entries cost about as little to send as another seal would.
func bridged(set event.Spans) (out event.Spans) {
	const shortGap = 32
	for i, span := range set {
		if i > 0 && span.From-set[i-1].To <= shortGap {
			span.From = set[i-1].To
		}
		out = out.Extend(span)
	}
	return out
}
