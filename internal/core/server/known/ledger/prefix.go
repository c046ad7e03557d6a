package ledger

import (
	"slices"

	"lifeboat/internal/model/event"
)

// decodedPageAt is nil if nothing of the page is known.
func (v *View) decodedPageAt(page event.Span) *decodedPage {
	if i := v.find(page); i < len(v.decodedPages) && v.decodedPages[i].page == page {
		return v.decodedPages[i]
	}
	return nil
}

// Lacks is those of some positions whose bodies are not held.
func (v *View) Lacks(set event.Spans) event.Spans {
	return outside(set, func(page event.Span) event.Spans {
		if s := v.decodedPageAt(page); s != nil {
			return s.held
		}
		return nil
	})
}

// FingerprintOf is what Fingerprint would be if the ledger had nothing outside a set of positions.
// It reads only the pages that the set cuts through, and those that are not yet decoded.
func (v *View) FingerprintOf(set event.Spans) (event.Hash, error) {
	var sum event.SiteFingerprint
	for _, s := range v.decodedPages {
		within := s.known.Intersect(set)
		switch {
		case len(within) == 0:
		case slices.Equal(within, s.known):
			fingerprint, err := v.fingerprint(s)
			if err != nil {
				return event.Hash{}, err
			}
			sum.AddPage(fingerprint)
		default:
			entries, err := v.files.entries(s)
			if err != nil {
				return event.Hash{}, err
			}
			for _, span := range within {
				for _, e := range event.Pointers(Between(entries, span)) {
					sum.Add(e)
				}
			}
		}
	}
	return sum.Sum(), nil
}

// EventsIn is how many different events some known positions have.
func (l *Ledger) EventsIn(set event.Spans) int {
	events := set.Len()
	for _, id := range l.StampedTwice() {
		stamps := 0
		for _, at := range l.Stamps(id) {
			if set.Has(at) {
				stamps++
			}
		}
		events -= max(0, stamps-1)
	}
	return events
}

// Entries visits every known entry by position, second stamps and holes included. The visitor must not change them.
func (v *View) Entries(visit func(*event.Entry) error) error {
	for _, s := range v.decodedPages {
		entries, err := v.files.entries(s)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(&entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CountsIn is how many known entries each entity has in a span. It reads only the pages that the span cuts through.
func (v *View) CountsIn(span event.Span) (map[event.Entity]int, error) {
	counts := map[event.Entity]int{}
	for piece := range (event.Spans{span}).ByPage() {
		s := v.decodedPageAt(piece.Page())
		if s == nil || len(s.known) == 0 {
			continue
		}
		if c, filed := v.files.baseContents(s); filed && piece.Covers(s.known.Hull()) {
			for place, entity := range c.entities() {
				counts[entity] += int(c.Lengths[place])
			}
			continue
		}
		entries, err := v.files.entries(s)
		if err != nil {
			return nil, err
		}
		for _, e := range event.Pointers(Between(entries, piece)) {
			for _, entity := range e.Entities {
				counts[entity]++
			}
		}
	}
	return counts, nil
}
