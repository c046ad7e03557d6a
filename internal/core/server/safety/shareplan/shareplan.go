// Package shareplan decides what each phone must keep of the closed pages, and when it may let something go. It moves
// no bytes: a server tallies what the phones have reported (tally.go), and asks for one phone's plan (plan.go).
//
// A page is kept as shares where it can be (symbols.go, level.go), and otherwise as plain copies (plain.go). From the same
// reports comes the number of phones that it takes to rebuild the site (promise.go).
//
// A page is sound while its symbols are twice what decodes, and thick if they would be so without any one phone's.
// A phone's duty is the plain copies that it has undertaken to keep. Large bodies have rules of their own (large.go, album.go).
//
// Its invariants:
//  1. A copy or a symbol is released only if what stays is three plain copies, or twice the symbols that decode with
//     any one phone's left out. No phone has over half of what decodes, so either outlives any two phones.
//  2. Only shares that are proved to be of the server's own seals count towards a release, since symbols of two
//     seals of one page do not decode together.
//  3. Repair starts below twice, and releases end a whole phone above it, so one absent phone sets off neither.
//  4. A phone is given the same fraction of every page. If some phones had some pages, a rebuild would wait for
//     particular phones.
//  5. A page is coded only if the site could keep it thick beside all the earlier ones, so when room runs out it is
//     new writes that stop becoming safe.
//
// # Limits
//
// These bound promises 1 and 15 in docs/internals/promises.md.
//
//   - A full site whose staff shrinks cannot keep twice the shares, and warns of thin pages. That includes leavers who overlap
//     their successors by over a day and go without retiring.
//   - A phone that is low on battery is sent only the shares that a picture needs to outlive two phones. Only the Android app
//     and Chromium know their battery.
package shareplan

import (
	"iter"
	"sort"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

const (
	// LeastCoded is the size of the smallest page that is coded. A smaller one's share would be mostly proof.
	LeastCoded = 2 << 10
	// What a seal adds to a block, and a proof and a key to a share, in bytes at most.
	sealBytes  = 400
	proofBytes = 220
)

// counts is a number for each layer.
type counts = [len(share.Layers)]int

// A Page is one whole, sealed page that the server has.
type Page struct {
	runstore.Item
	// EssentialBytes is the size of its index and essential bodies, or zero while that is not known.
	EssentialBytes int
	// Settled is set if it has no holes and no more of it is expected, so that it is unlikely to be sealed again.
	Settled bool
}

// EssentialBytes measures a run that has its index and essential bodies.
func EssentialBytes(r run.Run) (bytes int) {
	for _, part := range r.Only(share.Essentials.Parts()).Data {
		bytes += len(part)
	}
	return bytes
}

// Block names one layer of the page.
func (p *Page) Block(layer share.Layer) share.Block {
	return share.Block{Span: p.Span, Seal: p.Seal, Layer: layer}
}

// shareBytes is at most what some symbols of a layer take on a phone.
func (p *Page) shareBytes(layer share.Layer, count int) int64 {
	if count == 0 {
		return 0
	}
	size := p.EssentialBytes + sealBytes
	if layer == share.Rest {
		size = p.Size - p.EssentialBytes
	}
	return int64(count*(share.WidthOf(size)+share.ChecksumBytes) + proofBytes)
}

// Pages is a server's pages, in order. Neighbours may overlap, but none is covered by the others.
type Pages []Page

// covered yields the bounds of each stretch of pages that a set covers.
func (pages Pages) covered(set event.Spans) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for _, s := range set {
			from := sort.Search(len(pages), func(i int) bool { return !pages[i].Span.First().Before(s.First()) })
			to := sort.Search(len(pages), func(i int) bool { return s.Last().Before(pages[i].Span.Last()) })
			if from < to && !yield(from, to) {
				return
			}
		}
	}
}

// Bytes is the size of the pages that a set covers.
func (pages Pages) Bytes(set event.Spans) (bytes int64) {
	for from, to := range pages.covered(set) {
		for i := from; i < to; i++ {
			bytes += int64(pages[i].Size)
		}
	}
	return bytes
}

// Spans is the pages' positions.
func (pages Pages) Spans() event.Spans { return pages.Where(func(int) bool { return true }) }

// Where is the positions of the pages that pass a test.
func (pages Pages) Where(test func(i int) bool) (set event.Spans) {
	for i := range pages {
		if test(i) {
			set = set.Extend(pages[i].Span)
		}
	}
	return set
}

// A Keeper is one enrolled phone, as it last reported in this term.
type Keeper struct {
	Duty   event.Spans    // what it has been told to keep
	Whole  event.Spans    // what it holds as plain copies
	Shares share.Holdings // less what it has been told to drop
	Room   *int64         // for runs and shares: nil until it has reported, and zero if it takes no shares
	// Proved is set if those are known to be shares of this server's own seals.
	Proved bool
	// Present is set if it has been heard in this shift.
	Present bool
}
