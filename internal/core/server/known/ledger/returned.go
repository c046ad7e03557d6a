package ledger

import (
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// Returned is every position that an entry had before it was imported or accepted from review. Some may be another site's.
func (l *Ledger) Returned() event.Spans {
	if len(l.newlyReturned) > 0 {
		l.returned = l.returned.Union(event.SpansOf(l.newlyReturned...))
		l.newlyReturned = nil
	}
	return l.returned
}

// Returned is the ledger's.
func (v *View) Returned() event.Spans { return v.returned }

// pageNotes sums up the fields of a page's entries, so that a restart need not read those.
type pageNotes struct {
	Returned event.Spans         `cbor:"1,keyasint,omitzero"`
	Unlinked []event.ID          `cbor:"2,keyasint,omitempty"` // the first events of boots whose links are unknown
	Placed   bool                `cbor:"3,keyasint,omitempty"` // an import has listed some entry at another place
	Named    []namedCounters     `cbor:"4,keyasint,omitempty"`
	Causes   packed[order.Cause] `cbor:"5,keyasint,omitempty"`
	Referred []namedCounters     `cbor:"6,keyasint,omitempty"` // by bodies, as Named is by edges
	Fences   []order.Fence       `cbor:"7,keyasint,omitempty"`
}

func notesOf(entries []*event.Entry, options Options) (notes pageNotes) {
	var returned []event.Span
	var named []event.ID
	for _, e := range entries {
		notes.Placed = notes.Placed || event.NamesFormer(e.ID, e.After)
		if e.Fields == "" {
			continue
		}
		returned = appendFormer(returned, e)
		named = slices.AppendSeq(named, e.Fields.Edges())
		notes.Causes = append(notes.Causes, order.Causes(&e.Event)...)
		if fence, has := order.FenceOf(e); has {
			notes.Fences = append(notes.Fences, fence)
		}
		if e.ID.Counter == 1 && e.LinkUnknown() {
			notes.Unlinked = append(notes.Unlinked, e.ID)
		}
		if _, placed := e.ImportedPlace(); placed {
			notes.Placed = true
		}
	}
	notes.Returned = slices.Clone(event.SpansOf(returned...))
	notes.Named, notes.Referred = packNamed(named), referredIn(entries, options)
	return notes
}

func referredIn(entries []*event.Entry, options Options) []namedCounters {
	var referred []event.ID
	for _, e := range entries {
		referred = append(referred, options.referredBy(&e.Event)...)
	}
	return packNamed(referred)
}

func appendFormer(spans []event.Span, e *event.Entry) []event.Span {
	for _, at := range e.FormerPositions() {
		spans = append(spans, at.Span())
	}
	return spans
}

// takeNotes reads a page only if its summary shows that an import has placed some entry. If it cannot be read, its entries
// keep their positions until the next start.
func (l *Ledger) takeNotes(s *decodedPage, notes *pageNotes) {
	l.newlyReturned = append(l.newlyReturned, notes.Returned...)
	for _, id := range notes.Unlinked {
		l.stamps.Link(id, event.Unlinked)
	}
	for _, cause := range notes.Causes {
		l.stamps.AddCause(cause)
	}
	for _, fence := range notes.Fences {
		l.stamps.AddFence(fence)
	}
	l.followPagesEdges(s.page, notes)
	if !notes.Placed {
		return
	}
	entries, _ := l.files.entries(s)
	for _, e := range event.Pointers(entries) {
		l.stamps.AddEntry(e)
		l.newlyReturned = appendFormer(l.newlyReturned, e)
	}
}
