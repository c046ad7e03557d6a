package ledger

import (
	"bytes"
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// A Chart is one entity's entries.
type Chart struct {
	// Entries is in history order. Body is nil where an entry is known to be missing.
	Entries []event.Entry
	// Holes is the positions of the entries that are missing, even those that a thinner dropped.
	Holes event.Spans
	// Fingerprint chains the heads of the entity's chains in term order, second stamps included.
	Fingerprint event.Hash
	// Doubtful is the positions whose index is missing too, and that could be this entity's.
	Doubtful event.Spans
	// Unplaced is the positions of the entries that may follow others which are listed after them.
	Unplaced event.Spans
	// UnplacedAmong finds them among the entries that a thinner left out too.
	UnplacedAmong Doubter
	// Seconds is the later stamps of events that were stamped twice, which Entries leaves out.
	Seconds []event.Entry
	// Imported is set if any entry had another position before, even one that a thinner dropped.
	Imported bool
	// NamesAwaited is set likewise if any entry names an event that Ledger.Awaited last gave.
	NamesAwaited bool
	// Begun is when the first of its entries was written, in Unix milliseconds. It is the end of time if there is none.
	Begun int64
}

// Chart returns a function, safe on any goroutine, that reads a chart as it is now.
// The extent is every position that is known to have been stamped. With no thinner, it gives every entry.
func (l *Ledger) Chart(entity event.Entity, extent event.Spans, thin event.Thinner) func() (Chart, error) {
	return l.viewOfChart(entity).chart(entity, extent, thin)
}

// UnhashedChart is Chart with no fingerprint, which is a quarter of the cost of a read.
func (l *Ledger) UnhashedChart(entity event.Entity, extent event.Spans, thin event.Thinner) func() (Chart, error) {
	v := l.viewOfChart(entity)
	return func() (Chart, error) { return v.readerOf(entity, extent).read(thin, func([]event.Entry, int) {}) }
}

// DecodedChart is Chart with holes in place of the bodies that are not yet decoded, so that it never waits for those.
func (l *Ledger) DecodedChart(entity event.Entity, extent event.Spans, thin event.Thinner) func() (Chart, error) {
	return l.viewOf(l.files.pagesOf(l.sorted, entity)).AsDecoded().chart(entity, extent, thin)
}

// viewOfChart has only the pages that may name an entity, and has jobs help to decode them.
func (l *Ledger) viewOfChart(entity event.Entity) *View {
	v := l.viewOf(l.files.pagesOf(l.sorted, entity))
	l.hurryDeferred(v.decodedPages)
	return v
}

// readerOf is for a view that has only the entity's pages. So is chart.
func (v *View) readerOf(entity event.Entity, extent event.Spans) *chartReader {
	return &chartReader{chain: chain{view: v, entity: entity, decodedPages: v.decodedPages}, unnamed: extent.Minus(v.known)}
}

func (v *View) chart(entity event.Entity, extent event.Spans, thin event.Thinner) func() (Chart, error) {
	return func() (Chart, error) {
		r := v.readerOf(entity, extent)
		hasher := v.files.hashed.resume(r.chain)
		chart, err := r.read(thin, func(entries []event.Entry, decodedPage int) { hasher.add(decodedPage, entries) })
		if err == nil {
			chart.Fingerprint = hasher.Sum()
		}
		return chart, err
	}
}

// Surveys says what any entity's chart lacks. It gives no entries and no fingerprint.
func (v *View) Surveys(extent event.Spans) func(event.Entity) (Chart, error) {
	chainOf := v.chains()
	unnamed := extent.Minus(v.known)
	keepNone := func(entries []event.Entry) []event.Entry { return entries[:0] }
	return func(entity event.Entity) (Chart, error) {
		r := chartReader{chain: chainOf(entity), unnamed: unnamed}
		return r.read(keepNone, func([]event.Entry, int) {})
	}
}

// A chartReader works out what is true of a whole chart, as its entries go by.
type chartReader struct {
	chain
	unnamed event.Spans

	chart   Chart
	cleared event.Spans // no entry of the entity that is not named lies here
	last    event.Position
	count   uint32 // the last entry's
}

func (r *chartReader) read(thin event.Thinner, watch watcher) (_ Chart, err error) {
	r.chart.Begun = math.MaxInt64
	r.chart.Entries, r.chart.UnplacedAmong, err = r.history(thin, func(entries []event.Entry, decodedPage int) {
		watch(entries, decodedPage)
		r.clear(entries)
		r.noteExceptions(entries)
	})
	if err != nil {
		return Chart{}, err
	}
	r.chart.Unplaced = r.chart.UnplacedAmong(r.chart.Entries)
	r.chart.Doubtful = r.unnamed.Minus(r.cleared)
	return r.chart, nil
}

// clear rules out lost positions as this entity's. Each entry carries its count in the entity's chain. If the 7th and
// the 8th are both here, no position between them is of this entity, even one of which nothing is known.
func (r *chartReader) clear(entries []event.Entry) {
	for i := 0; i < len(entries) && len(r.unnamed) > 0; i++ {
		e := &entries[i]
		if e.Position.Term != r.last.Term {
			r.last = event.Position{Term: e.Position.Term, Seq: 1}
			r.count = 0
		}
		count := e.Counts[slices.Index(e.Entities, r.entity)]
		if count == r.count+1 {
			r.cleared = r.cleared.Extend(event.Span{Term: r.last.Term, From: r.last.Seq, To: e.Position.Seq})
		}
		r.last = e.Position
		r.count = count
	}
}

// noteExceptions notes the second stamps, the holes, the imports and the edges that lead nowhere.
func (r *chartReader) noteExceptions(entries []event.Entry) {
	for i := range entries {
		r.chart.Imported = r.chart.Imported || entries[i].Fields.Get(event.TagFormerPositions) != ""
		r.chart.NamesAwaited = r.chart.NamesAwaited || len(r.view.awaited.namedBy(&entries[i].Event, r.view.files.options)) > 0
		r.chart.Begun = min(r.chart.Begun, entries[i].Time, entries[i].Stamped*1000+999)
		switch e := &entries[i]; {
		case r.view.order.Seconds[e.Position]:
			second := *e
			second.Body = bytes.Clone(e.Body) // it lies in a larger buffer, which would stay in memory with it
			r.chart.Seconds = append(r.chart.Seconds, second)
		case e.Body == nil:
			r.chart.Holes = r.chart.Holes.Extend(e.Position.Span())
		}
	}
}
