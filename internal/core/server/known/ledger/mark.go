package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// A Mark says which history a view had, so that whoever has computed something from it can later ask which charts have
// changed. It holds across restarts, and can be stored as CBOR. Its size follows the terms, and not the pages.
// The zero value is the mark of an empty history.
type Mark struct {
	Whole   event.Spans // the pages that had every entry and body
	Sum     event.Hash  // the chain of those pages' fingerprints
	Partial []pageMark  // the other pages, in order
	Orders  []pageOrder // the pages with any exception to position order, in order

	order *order.Order // that Orders was computed from
}

type pageMark struct {
	_           struct{} `cbor:",toarray"`
	Bounds      event.Span
	Known       event.Spans
	Held        int
	Bare        event.Spans
	Fingerprint event.Hash
}

// A pageOrder is a hash of the exceptions to position order among one page's entries.
type pageOrder struct {
	_      struct{} `cbor:",toarray"`
	Bounds event.Span
	Sum    uint64
}

// Changes are what has happened to the history since a mark.
type Changes struct {
	// Mark is that of the history now.
	Mark Mark
	// Lost says that entries have gone, or been replaced. Nothing records which charts they were on, so any may have changed.
	Lost bool

	view  *View
	pages []changedPage
}

type changedPage struct {
	bounds   event.Span
	appended event.Spans // if set, only the entries at these positions are new, or have gained or lost their blobs
}

// Order is the exceptions to position order in the view.
func (v *View) Order() *order.Order { return v.order }

// Since compares the view with an earlier mark. It reads no file.
func (v *View) Since(earlier Mark) Changes {
	c := Changes{view: v, Mark: Mark{Orders: earlier.Orders, order: v.order}}
	if earlier.order != v.order {
		c.Mark.Orders = ordersOf(v.order)
	}
	reordered := differingPages(earlier.Orders, c.Mark.Orders)
	partial := map[event.Span]pageMark{}
	for _, was := range earlier.Partial {
		partial[was.Bounds] = was
	}
	var wereWhole event.Hash
	for _, s := range v.decodedPages {
		page := s.describe()
		if s.deferred != nil { // its fingerprint is still to change, as only a partial page's may
			page.Held = s.asDecoded().held
		}
		now := c.Mark.add(page)
		was := partial[page.Bounds]
		delete(partial, page.Bounds)
		if earlier.Whole.Has(page.Bounds.First()) {
			was = pageMark{Known: event.Spans{page.Bounds}, Held: page.Bounds.Len(), Fingerprint: now.Fingerprint}
			wereWhole = event.Link(wereWhole, now.Fingerprint)
		}
		c.compare(was, now, reordered[page.Bounds])
	}
	c.Lost = c.Lost || len(partial) > 0 || wereWhole != earlier.Sum
	return c
}

// complete reports whether the page lacks no body, but those of pictures that are bare.
func (p pageMark) complete() bool { return p.Held+p.Bare.Len() == p.Known.Len() }

func (m *Mark) add(page Page) pageMark {
	mark := pageMark{Bounds: page.Bounds, Known: page.Known, Held: page.Held.Len(), Bare: page.Bare, Fingerprint: page.Fingerprint}
	if mark.Held == page.Bounds.Len() {
		m.Whole = m.Whole.Extend(page.Bounds)
		m.Sum = event.Link(m.Sum, page.Fingerprint)
	} else if len(page.Known) > 0 {
		m.Partial = append(m.Partial, mark)
	}
	return mark
}

func (c *Changes) compare(was, now pageMark, reordered bool) {
	if !reordered && was.Fingerprint == now.Fingerprint && was.Held == now.Held && slices.Equal(was.Known, now.Known) && slices.Equal(was.Bare, now.Bare) {
		return
	}
	c.Lost = c.Lost || len(was.Known.Minus(now.Known)) > 0
	page := changedPage{bounds: now.Bounds}
	if !reordered && was.Held > 0 && was.complete() && now.complete() {
		page.appended = now.Known.Minus(was.Known).Union(was.Bare.Minus(now.Bare)).Union(now.Bare.Minus(was.Bare))
		c.Lost = c.Lost || len(page.appended) == 0 // the same positions hold other entries
	}
	c.pages = append(c.pages, page)
}

// Charts visits each entity whose entries, or their order, may have changed. It goes from the oldest page to the newest,
// and may visit an entity many times. If Lost is set, other charts may have changed as well.
func (c Changes) Charts(visit func(event.Entity)) error {
	for _, page := range c.pages {
		entities, err := c.chartsOf(page)
		if err != nil {
			return err
		}
		for _, entity := range entities {
			visit(entity)
		}
	}
	return nil
}

func (c Changes) chartsOf(page changedPage) (entities []event.Entity, _ error) {
	if len(page.appended) == 0 {
		return c.view.ChartsIn(page.bounds)
	}
	at := c.view.find(page.bounds)
	err := c.view.each(c.view.decodedPages[at:at+1], func(e *event.Entry) {
		if page.appended.Has(e.Position) {
			entities = append(entities, e.Entities...)
		}
	})
	return entities, err
}

func ordersOf(o *order.Order) (orders []pageOrder) {
	sums := map[event.Span]uint64{} // a sum, since maps are visited in no fixed order
	addBytes := func(page event.Span, exception []byte) {
		hash := sha256.Sum256(exception)
		sums[page] += binary.LittleEndian.Uint64(hash[:])
	}
	add := func(page event.Span, exception ...any) { addBytes(page, fmt.Appendln(nil, exception...)) }
	var numbers []byte // an outage moves too many entries for fmt
	for _, at := range o.Moved() {
		to := o.Place(at)
		numbers = event.AppendNumbers(numbers[:0], uint64(at.Seq), uint64(to.Position.Term), uint64(to.Position.Seq), to.Ahead, to.Rank, uint64(to.Lead))
		addBytes(at.Page(), numbers)
	}
	for first, later := range o.Again {
		add(first.Page(), "again", first, later)
	}
	for at := range o.Seconds {
		add(at.Page(), "second", at)
	}
	for _, p := range o.Placements {
		for piece := range (event.Spans{p.Span}).ByPage() {
			add(piece.Page(), "placed", piece, p.Span.From, p.First.Position, p.First.Ahead)
		}
	}
	for _, page := range slices.SortedFunc(maps.Keys(sums), event.CompareSpans) {
		orders = append(orders, pageOrder{Bounds: page, Sum: sums[page]})
	}
	return orders
}

func differingPages(a, b []pageOrder) map[event.Span]bool {
	sums := map[event.Span]uint64{}
	differing := map[event.Span]bool{}
	for _, page := range slices.Concat(a, b) {
		sums[page.Bounds] ^= page.Sum
		differing[page.Bounds] = sums[page.Bounds] != 0
	}
	return differing
}
