package ledger

import (
	"iter"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// A View is the ledger at one moment. Its methods are safe on any goroutine.
type View struct {
	files        *files
	decodedPages []*decodedPage
	order        *order.Order
	known        event.Spans
	returned     event.Spans
	wrappers     event.Spans
	awaited      Awaited // as Ledger.Awaited last gave it
	fewCharts    bool    // see ForFewCharts
	listed       directory.Fingerprints
	takesListed  bool // see AsListed
	// Sure leaves out of the history the entries whose place in it is not known.
	Sure bool
	// WithWrappers leaves those in the history, for a reader who must account for every position.
	WithWrappers bool
}

// Order is the present exceptions to position order.
func (l *Ledger) Order() *order.Order { return l.stamps.Order() }

// View takes a snapshot.
func (l *Ledger) View() *View { return l.viewOf(l.sorted) }

func (l *Ledger) viewOf(decodedPages []*decodedPage) *View {
	v := &View{files: l.files, decodedPages: slices.Clone(decodedPages), order: l.stamps.Order(), known: l.known, returned: l.Returned()}
	v.listed = l.backlog.listed
	v.awaited, v.wrappers = l.awaited.current, slices.Clone(l.Wrappers())
	filling, _ := l.Filling()
	if i := v.find(filling); i < len(decodedPages) && decodedPages[i].page == filling {
		v.decodedPages[i] = new(*decodedPages[i])
	}
	return v
}

func (v *View) find(page event.Span) int {
	i, _ := findPage(v.decodedPages, page)
	return i
}

// findPage gives the place of a page among some that are in order, or where it would go.
func findPage(among []*decodedPage, page event.Span) (int, bool) {
	return slices.BinarySearchFunc(among, page, func(s *decodedPage, page event.Span) int { return event.CompareSpans(s.page, page) })
}

// Fingerprint is the chain of every page's hash of its entries, second stamps included. At the end of a rebuild it
// may have to decode many pages.
func (v *View) Fingerprint() event.Hash {
	return v.chainOf(func(s *decodedPage) event.Hash {
		fingerprint, _ := v.files.fingerprint(s) // if that fails, so will any read of the page
		return fingerprint
	})
}

// QuickFingerprint is Fingerprint as far as it is known with no reading. A page that is neither decoded nor listed counts
// without its ordinary bodies.
func (v *View) QuickFingerprint() event.Hash {
	return v.chainOf(func(s *decodedPage) event.Hash {
		if fingerprint, listed := v.listedFingerprint(s); listed {
			return fingerprint
		}
		return s.asDecoded().fingerprint
	})
}

func (v *View) chainOf(fingerprint func(*decodedPage) event.Hash) (head event.Hash) {
	for _, s := range v.decodedPages {
		if len(s.known) > 0 {
			head = event.Link(head, fingerprint(s))
		}
	}
	return head
}

// Events is how many events are in the history.
func (v *View) Events() (n int) {
	for _, s := range v.decodedPages {
		n += s.heldCount
	}
	for at := range v.order.Seconds {
		if v.decodedPages[v.find(at.Page())].held.Has(at) {
			n--
		}
	}
	return n - v.countWrappers()
}

// A Page is how much of one page the ledger has.
type Page struct {
	Bounds                 event.Span
	Known, Essential, Held event.Spans
	Fingerprint            event.Hash  // of its entries, with the bodies that are held, but for blobs
	Bare                   event.Spans // the pictures that lack their blobs
}

func (s *decodedPage) describe() Page {
	return Page{Bounds: s.page, Known: s.known, Essential: s.essential, Held: s.held, Fingerprint: s.fingerprint, Bare: s.detached.Minus(s.held)}
}

// Pages describes every page of which anything is known, in order.
func (v *View) Pages() []Page {
	pages := make([]Page, len(v.decodedPages))
	for i, s := range v.decodedPages {
		pages[i] = s.describe()
	}
	return pages
}

// noteResent gives each outside write that has later stamps what their servers had known. Those may be in any page.
func (v *View) noteResent(history []*event.Entry) error {
	var resent []event.Entry
	var places []int
	var later []event.Position
	for i, e := range history {
		if again := v.order.Again[e.Position]; e.ID.Phone == 0 && again != nil {
			resent, places, later = append(resent, *e), append(places, i), append(later, again...)
		}
	}
	var seconds []event.Entry
	err := v.each(v.pagesOf(slices.Values(later)), func(e *event.Entry) {
		if v.order.Seconds[e.Position] {
			seconds = append(seconds, *e)
		}
	})
	v.order.NoteResent(resent, seconds)
	for n, i := range places {
		history[i] = &resent[n]
	}
	return err
}

// pagesOf is the pages that have some known positions, in order.
func (v *View) pagesOf(positions iter.Seq[event.Position]) (decodedPages []*decodedPage) {
	pages := map[int]bool{}
	for at := range positions {
		pages[v.find(at.Page())] = true
	}
	for _, i := range slices.Sorted(maps.Keys(pages)) {
		decodedPages = append(decodedPages, v.decodedPages[i])
	}
	return decodedPages
}

// History visits each event whose body is held, once, in order.
func (v *View) History(visit func(*event.Entry) error) error {
	stretches, err := v.Stretches()
	if err != nil {
		return err
	}
	for _, read := range stretches {
		entries, err := read()
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Holes visits each entry that is named and has no body, in position order.
func (v *View) Holes(visit func(*event.Entry)) error {
	partial := slices.DeleteFunc(slices.Clone(v.decodedPages), func(s *decodedPage) bool { return s.heldCount == s.known.Len() })
	return v.each(partial, func(e *event.Entry) {
		if e.Body == nil {
			visit(e)
		}
	})
}

func (v *View) each(decodedPages []*decodedPage, visit func(*event.Entry)) error {
	for _, s := range decodedPages {
		entries, err := v.files.entries(s)
		if err != nil {
			return err
		}
		for i := range entries {
			visit(&entries[i])
		}
	}
	return nil
}
