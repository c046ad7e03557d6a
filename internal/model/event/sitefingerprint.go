package event

import (
	"crypto/sha256"
	"hash"
)

// PagePrefix starts the input of a page's hash.
const PagePrefix = 'G'

// A SiteFingerprint sums up some entries of any entities: it chains, in order, each page's SHA-256('G' ‖ its entries).
// The zero value is that of no entries.
type SiteFingerprint struct {
	earlier Hash // of the pages before the open one
	page    Span
	open    hash.Hash // nil if no page is
	scratch []byte
}

// Add takes the next entry by position.
func (f *SiteFingerprint) Add(e *Entry) {
	if page := e.Position.Page(); f.open == nil || page != f.page {
		f.earlier = f.Sum()
		f.page = page
		f.open = sha256.New()
		f.open.Write([]byte{PagePrefix})
	}
	f.scratch = e.AppendHashed(f.scratch[:0])
	f.open.Write(f.scratch)
}

// AddPage takes the next page by its hash, in place of its entries.
func (f *SiteFingerprint) AddPage(hash Hash) {
	f.earlier = Link(f.Sum(), hash)
	f.open = nil
}

// Sum is the fingerprint of the entries so far.
func (f *SiteFingerprint) Sum() Hash {
	if f.open == nil {
		return f.earlier
	}
	return Link(f.earlier, Hash(f.open.Sum(nil)))
}
