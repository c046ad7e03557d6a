package ledger

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A decodedPage is all that is known of one page. Only the page that is being stamped changes, and only by growing,
// so a copy of the struct is a snapshot.
type decodedPage struct {
	page        event.Span
	known       event.Spans
	essential   event.Spans // the known entries, less the essential ones whose bodies are missing
	held        event.Spans
	heldCount   int
	pictures    event.Spans // the known entries that are pictures, held or not
	detached    event.Spans // those of them whose bodies are blobs
	fingerprint event.Hash
	slice       sliceState
	items       []runstore.Item // that it was made from

	// The entries are in a base in the file cache, or else in memory.
	base       *base
	deferred   *deferral // set while the files lack bodies that are called held
	supplement *file     // the bodies that came after the base was written, in the same groups; nil if none did
	entries    []event.Entry
	refused    bool // the file cache would not take it
	// For each entry that this server stamped, a bit for each of its entities; see chartBit.
	stampedAmong []uint64
	// For each entry that this server stamped, the hash of its entity or severalCharts. It is quicker to search than the entries.
	stampedOn    []uint32
	stampedBytes int // the load of those entries
}

// A base is a file with every known entry of a page, grouped by entity, and the bodies that were held at the time.
type base struct {
	file
	source      uint64 // see summary.Source
	fingerprint event.Hash
}

// A sliceState is the seal of the last slice absorbed in a page, and its chains that miss a body.
type sliceState struct {
	seal     uint64
	lacking  []byte
	shortage *run.Shortage // it is not kept in the file cache
}

// A draft is a decoded page that a job has made, and that the ledger has yet to install.
type draft struct {
	decodedPage *decodedPage
	// A supplement's draft has none of these, since it names nothing that its base does not.
	postings postingList
	stamps   stampList
	notes    pageNotes
}

// decodedPage is the page in this state. It shares nothing that a layout uses again.
func (s *pageState) decodedPage(page event.Span, items []runstore.Item) *decodedPage {
	return &decodedPage{
		page: page, known: s.Known, essential: s.Essential, held: slices.Clone(s.Held), heldCount: s.Held.Len(),
		fingerprint: s.Fingerprint, slice: sliceState{seal: s.SliceSeal, lacking: s.Lacking}, items: items,
		pictures: s.Pictures, detached: s.Detached,
	}
}

// provedBy is false if the page knows more than some items can prove. It was then made before one of them was lost.
func (s *pageState) provedBy(items []runstore.Item) bool {
	return len(s.Known.Minus(runstore.Sum(items).Index)) == 0
}

// baseDraft is the decoded page of a base alone.
func (s *summary) baseDraft(name string, page event.Span, items []runstore.Item, postings postingList) *draft {
	d := &draft{decodedPage: s.decodedPage(page, items), postings: postings, stamps: listStamps(s.Authors, page.Term), notes: s.Notes}
	d.decodedPage.base = &base{file: s.file(name), source: s.Source, fingerprint: s.Fingerprint}
	return d
}

// supplementDraft is the decoded page of a supplement with its base.
func (s *summary) supplementDraft(b *base, page event.Span, items []runstore.Item) *draft {
	d := &draft{decodedPage: s.decodedPage(page, items), notes: s.Notes}
	d.decodedPage.base = b
	d.decodedPage.supplement = new(s.file(supplementName(page, items)))
	return d
}

// files is the decoded page's files in the file cache.
func (s *decodedPage) files() []*file {
	switch {
	case s == nil || s.base == nil:
		return nil
	case s.supplement == nil:
		return []*file{&s.base.file}
	}
	return []*file{&s.base.file, s.supplement}
}

// mayName is false if the ith entry in memory is known to name no entity with a hash.
func (s *decodedPage) mayName(i int, hash uint32) bool {
	return i >= len(s.stampedOn) || s.stampedOn[i] == hash || s.stampedOn[i] == severalCharts && s.stampedAmong[i]&chartBit(hash) != 0
}

// chartBit lets a search pass over most of the entries that are on several charts, without hashing their names.
func chartBit(hash uint32) uint64 { return 1 << (hash % 64) }
