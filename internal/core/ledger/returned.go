package ledger

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Returned is the positions that entries had before they were imported over a lost page.
func (l *Ledger) Returned() event.Spans { return l.returned }

// Returned is the ledger's.
func (v *View) Returned() event.Spans { return v.returned }

// noteReturns reads a page only if its summary shows such an import. One that cannot be read leaves them unaccounted for.
func (l *Ledger) noteReturns(d *draft) {
	if !slices.ContainsFunc(d.authors, func(a author) bool { return event.NamesFormer(a.First, a.After) }) {
		return
	}
	entries, _ := l.files.entries(d.decodedPage)
	var found []event.Span
	for i := range entries {
		if former, had := entries[i].Former(); had {
			found = append(found, former.Span())
		}
	}
	l.returned = l.returned.Union(event.SpansOf(found...))
}
