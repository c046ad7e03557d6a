package ledger

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Without is the view as it would be if no page that lies within some positions had come. A page that reaches beyond
// them stays whole.
func (v *View) Without(set event.Spans) *View {
	rest := *v
	var gone event.Spans
	rest.decodedPages = slices.DeleteFunc(slices.Clone(v.decodedPages), func(s *decodedPage) bool {
		within := len(s.known.Minus(set)) == 0
		if within {
			gone = gone.Extend(s.page)
		}
		return within
	})
	rest.known = v.known.Minus(gone)
	return &rest
}

// Known is the positions that an index has named.
func (v *View) Known() event.Spans { return v.known }

// Readings is Surveys with each chart's entries.
func (v *View) Readings(extent event.Spans) func(event.Entity) (Chart, error) {
	chainOf := v.chains()
	unnamed := extent.Minus(v.known)
	return func(entity event.Entity) (Chart, error) {
		r := chartReader{chain: chainOf(entity), unnamed: unnamed}
		return r.read(nil, func([]event.Entry, int) {})
	}
}

// Split is Charts for a caller who need not read a chart again to add an entry to its end. It gives the entries that have
// been added to the pages of the term that is stamping, in order, and visits the charts that changed in any other way.
func (c Changes) Split(stamping event.Term, visit func(event.Entity)) (appended []event.Entry, _ error) {
	others := Changes{view: c.view}
	for _, page := range c.pages {
		if page.bounds.Term != stamping || len(page.appended) == 0 {
			others.pages = append(others.pages, page)
			continue
		}
		at := c.view.find(page.bounds)
		err := c.view.each(c.view.decodedPages[at:at+1], func(e *event.Entry) {
			if page.appended.Has(e.Position) {
				appended = append(appended, *e)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return appended, others.Charts(visit)
}

// Urgent reports whether any page that was hurried is still to be decoded.
func (l *Ledger) Urgent() bool {
	return l.anyInHand(func(page event.Span) bool {
		w := l.undecoded[page]
		return w.urgent != 0 && (w.queued || w.running)
	})
}

// MayName reports whether any page may have an entry of an entity. It reads no file.
func (v *View) MayName(entity event.Entity) bool {
	return len(v.files.pagesOf(v.decodedPages, entity)) > 0
}
