package ledger

import (
	"maps"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/order"
)

// A View is the ledger at one moment. Its methods are safe on any goroutine.
type View struct {
	files  *files
	sheets []*sheet
	order  *order.Order
	known  event.Spans
}

// View takes a snapshot.
func (l *Ledger) View() *View {
	v := &View{files: l.files, sheets: slices.Clone(l.inOrder()), order: l.stamps.Order(), known: l.known}
	if filling, _ := l.Filling(); l.sheets[filling] != nil {
		v.sheets[v.find(filling)] = new(*l.sheets[filling])
	}
	return v
}

func (v *View) find(page event.Span) int {
	i, _ := slices.BinarySearchFunc(v.sheets, page, func(s *sheet, page event.Span) int { return event.CompareSpans(s.page, page) })
	return i
}

// Fingerprint is the chain of every page's hash of its entries, second stamps included.
func (v *View) Fingerprint() (head event.Hash) {
	for _, s := range v.sheets {
		if len(s.known) > 0 {
			head = event.Link(head, s.fingerprint)
		}
	}
	return head
}

// Events is how many events are in the history.
func (v *View) Events() (n int) {
	for _, s := range v.sheets {
		n += s.heldCount
	}
	for at := range v.order.Seconds {
		if v.sheets[v.find(at.Page())].held.Has(at) {
			n--
		}
	}
	return n
}

// A Page is how much of one page the ledger has.
type Page struct {
	Bounds                 event.Span
	Known, Essential, Held event.Spans
}

func (s *sheet) describe() Page {
	return Page{Bounds: s.page, Known: s.known, Essential: s.essential, Held: s.held}
}

// Pages describes every page of which anything is known, in order.
func (v *View) Pages() []Page {
	pages := make([]Page, len(v.sheets))
	for i, s := range v.sheets {
		pages[i] = s.describe()
	}
	return pages
}

// History visits each event whose body is held, once, in order.
func (v *View) History(visit func(*event.Entry) error) error {
	moved, err := v.moved()
	if err != nil {
		return err
	}
	return v.each(v.sheets, func(e *event.Entry) error {
		for ; len(moved) > 0 && !e.Position.Before(v.order.Place(moved[0].Position).Position); moved = moved[1:] {
			if err := visit(&moved[0]); err != nil {
				return err
			}
		}
		if _, away := v.order.Moves[e.Position]; away || e.Body == nil || v.order.Seconds[e.Position] {
			return nil
		}
		return visit(e)
	})
}

// moved is the held entries that are out of position order, in history order.
func (v *View) moved() (moved []event.Entry, err error) {
	pages := map[int]bool{}
	for at := range v.order.Moves {
		pages[v.find(at.Page())] = true
	}
	var sheets []*sheet
	for _, i := range slices.Sorted(maps.Keys(pages)) {
		sheets = append(sheets, v.sheets[i])
	}
	err = v.each(sheets, func(e *event.Entry) error {
		if _, away := v.order.Moves[e.Position]; away && e.Body != nil {
			moved = append(moved, *e)
		}
		return nil
	})
	return v.order.Arrange(moved), err
}

// Holes visits each entry that is named and has no body, in position order.
func (v *View) Holes(visit func(*event.Entry)) error {
	partial := slices.DeleteFunc(slices.Clone(v.sheets), func(s *sheet) bool { return s.heldCount == s.known.Len() })
	return v.each(partial, func(e *event.Entry) error {
		if e.Body == nil {
			visit(e)
		}
		return nil
	})
}

func (v *View) each(sheets []*sheet, visit func(*event.Entry) error) error {
	for _, s := range sheets {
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
