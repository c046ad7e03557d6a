package ledger

import "lifeboat/internal/model/event"

// A Watch tells when any of some events gains a stamp or its body. So what is worked out from them can be kept while other
// events are stamped.
type Watch struct {
	ledger  *Ledger
	stamped map[event.ID]bool // whether each had a stamp when it was added
	pages   uint64            // the PagesVersion when they were last looked at
	changed bool
}

// NewWatch starts one on no events. A ledger has one at a time, so any earlier one says from now on that it has changed.
func (l *Ledger) NewWatch() *Watch {
	l.watch = &Watch{ledger: l, stamped: map[event.ID]bool{}, pages: l.pagesVersion}
	return l.watch
}

// PagesVersion is like Version, but stays the same while the page that is being filled takes stamps.
func (l *Ledger) PagesVersion() uint64 { return l.pagesVersion }

// Add is for an event whose body is not held.
func (w *Watch) Add(id event.ID) {
	if _, watched := w.stamped[id]; !watched {
		w.stamped[id] = w.ledger.stamps.Has(id)
	}
}

// Changed looks at each event only if a page has come or been replaced since it last did.
func (w *Watch) Changed() bool {
	l := w.ledger
	if !w.changed && w.pages != l.pagesVersion {
		w.pages = l.pagesVersion
		w.changed = w.anyGained()
	}
	return w.changed || l.watch != w
}

func (w *Watch) anyGained() bool {
	l := w.ledger
	for id, hadStamp := range w.stamped {
		if l.stamps.Has(id) && (!hadStamp || l.HasEvent(id)) {
			return true
		}
	}
	return false
}

// note is told of an event that the page being filled has taken. The watch may be nil.
func (w *Watch) note(id event.ID) {
	if w != nil && !w.changed {
		_, w.changed = w.stamped[id]
	}
}
