package ledger

import (
	"iter"

	"lifeboat/internal/model/event"
)

// HeldExcept gives each entry whose body is held and whose position is not in skip, second stamps included, in
// position order. It reads only the pages that have one. The caller must not change the entries.
func (v *View) HeldExcept(skip event.Spans) iter.Seq2[*event.Entry, error] {
	return func(yield func(*event.Entry, error) bool) {
		for _, page := range v.decodedPages {
			wanted := page.held.Minus(skip)
			if len(wanted) == 0 {
				continue
			}
			entries, err := v.files.entries(page)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, e := range event.Pointers(entries) {
				if e.Body != nil && wanted.Has(e.Position) && !yield(e, nil) {
					return
				}
			}
		}
	}
}
