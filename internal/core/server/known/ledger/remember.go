package ledger

import (
	"fmt"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A memo is something that was computed from the entries of a span.
type memo struct {
	_       struct{} `cbor:",toarray"`
	Maker   string
	Span    event.Span
	Entries event.Hash // the chain of the fingerprints of the pages' bases
	Value   []byte
}

// Remember gives what compute does, and stores that for the next start. It must depend only on which entries are known in
// the span, and not on their bodies. Each kind of computation has a name of its own, which is safe in a file's name.
func (v *View) Remember(kind string, span event.Span, compute func() ([]byte, error)) (_ []byte, err error) {
	pages := event.Spans{span}.Pages()
	m := memo{Maker: v.files.options.maker(), Span: span}
	for _, page := range pages {
		s := v.decodedPageAt(page)
		if s == nil || s.base == nil || len(pages) == 1 { // it will soon change, or is quick to compute
			return compute()
		}
		m.Entries = event.Link(m.Entries, s.base.fingerprint)
	}
	name := fmt.Sprintf("%s%s-%016x-%08x", store.KeptPrefix, kind, uint64(span.Term), span.From)
	var stored memo
	if pack.LoadFile(v.files.fileCache, name, &stored) == nil && stored.Maker == m.Maker && stored.Span == span && stored.Entries == m.Entries {
		return stored.Value, nil
	}
	if m.Value, err = compute(); err == nil {
		_ = pack.PutFile(v.files.fileCache, name, m) // without it, the next start computes it again
	}
	return m.Value, err
}
