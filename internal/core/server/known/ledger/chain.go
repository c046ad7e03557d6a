package ledger

import (
	"bytes"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// shortChain is the most memory, in bytes, that a chain may take if it is to be read at one go.
const shortChain = 4 << 20

// A thinner that has kept every one of more entries than this will probably keep the rest too.
const fewEntries = 16

// A chain is one entity's entries in a view. It reads them a page at a time, so that an event.Thinner can drop those
// that the caller does not need, and a very long chart need never be in memory whole.
type chain struct {
	view         *View
	entity       event.Entity
	decodedPages []*decodedPage // those that can have any
	newest       []*event.Entry // those that follow the decoded pages' own
}

// scan appends each decoded page's entries, by position and with second stamps, to what step last returned. Step is told
// where they begin, and which decoded page they are from.
func (c chain) scan(entries []event.Entry, step func(entries []event.Entry, from, decodedPage int) []event.Entry) ([]event.Entry, error) {
	for i, s := range c.decodedPages {
		from := len(entries)
		var err error
		entries, err = c.view.files.chart(entries, s, c.entity)
		if err != nil {
			return nil, err
		}
		entries = step(entries, from, i)
	}
	from := len(entries)
	for _, e := range c.newest {
		entries = append(entries, *e)
	}
	return step(entries, from, len(c.decodedPages)), nil
}

// A watcher is shown each decoded page's entries of a chain, by position and with second stamps. It must not keep the slice.
type watcher func(entries []event.Entry, decodedPage int)

// stamps gives the entries by position, with second stamps.
func (c chain) stamps(thin event.Thinner, watch watcher) ([]event.Entry, error) {
	var entries []event.Entry
	if thin == nil {
		entries = make([]event.Entry, 0, c.length())
	}
	return c.scan(entries, func(entries []event.Entry, from, decodedPage int) []event.Entry {
		if watch != nil {
			watch(entries[from:], decodedPage)
		}
		if thin != nil && len(entries) > from {
			return thin(entries)
		}
		return entries
	})
}

// A Doubter gives at least the positions of those among some of a chain's entries whose place in history is in doubt.
type Doubter func([]event.Entry) event.Spans

// history gives the entries in history order, and a way to find those whose place in it is in doubt.
func (c chain) history(thin event.Thinner, watch watcher) (_ []event.Entry, _ Doubter, _ error) {
	inOrder := !c.view.order.AnyAway() && len(c.view.order.Unplaced) == 0
	if thin != nil && (inOrder || c.weight() > shortChain) {
		return c.historyByPage(thin, watch)
	}
	entries, err := c.stamps(nil, watch)
	entries = c.view.order.Arrange(entries)
	doubts := c.view.order.Doubts(entries)
	if thin != nil && err == nil {
		entries = thin(entries)
	}
	return entries, func([]event.Entry) event.Spans { return doubts }, err
}

// historyByPage shows the thinner the history a page at a time. An entry that is out of position order belongs on an
// earlier page than its own, so those are fetched first.
func (c chain) historyByPage(thin event.Thinner, watch watcher) (_ []event.Entry, _ Doubter, _ error) {
	order := c.view.order
	moved, err := c.moved()
	if err != nil {
		return nil, nil, err
	}
	ends := bootEnds{}
	sized := false
	entries, err := c.scan(nil, func(entries []event.Entry, from, decodedPage int) []event.Entry {
		if watch != nil {
			watch(entries[from:], decodedPage)
		}
		if len(order.Seconds) > 0 || order.AnyAway() {
			order.NoteResent(entries[:from], entries[from:])
			due := moved
			moved = nil
			if decodedPage < len(c.decodedPages) {
				due, moved = c.view.listedBy(event.PlaceAt(c.decodedPages[decodedPage].page.Last()), due)
			}
			inPlace := slices.DeleteFunc(entries[from:], c.isMoved)
			entries = append(entries[:from], order.Arrange(append(inPlace, due...))...)
		}
		if len(entries) == from {
			return entries
		}
		if len(order.Unplaced) > 0 {
			ends.note(entries[from:])
		}
		shown := len(entries)
		entries = thin(entries)
		if !sized && shown > fewEntries {
			sized = true
			if len(entries) == shown && c.weight() <= shortChain { // it looks as if all will be kept
				entries = slices.Grow(entries, max(c.length()-shown, 0))
			}
		}
		return entries
	})
	return entries, func(some []event.Entry) event.Spans { return ends.doubts(c.view, some) }, err
}

func (c chain) isMoved(e event.Entry) bool { return c.view.order.Away(e.Position) }

// moved is the entries that are out of position order, in history order.
func (c chain) moved() ([]event.Entry, error) {
	if !c.view.order.AnyAway() {
		return nil, nil
	}
	moved, err := c.scan(nil, func(entries []event.Entry, from, _ int) []event.Entry {
		away := slices.DeleteFunc(entries[from:], func(e event.Entry) bool { return !c.isMoved(e) })
		for i := range away {
			away[i].Body = bytes.Clone(away[i].Body) // it lies in a larger buffer, which would stay in memory with it
		}
		return entries[:from+len(away)]
	})
	return c.view.order.Arrange(moved), err
}

// bootEnds is the first and the last entry that each boot has in a chain, as an id and a position. Whether an entry's
// place is in doubt depends on which boots follow it, and these show that once the rest have been dropped.
type bootEnds map[event.ID]*[2]event.Entry

func (b bootEnds) note(history []event.Entry) {
	for i := range history {
		stub := event.Entry{Position: history[i].Position}
		stub.ID = history[i].ID
		if ends := b[stub.ID.OfBoot()]; ends != nil {
			ends[1] = stub
		} else {
			b[stub.ID.OfBoot()] = &[2]event.Entry{stub, stub}
		}
	}
}

// doubts is those among the kept entries and the boots' ends. It is empty only if the whole chain has none.
func (b bootEnds) doubts(v *View, kept []event.Entry) event.Spans {
	if len(b) == 0 {
		return nil
	}
	entries := slices.Clone(kept)
	for ends := range maps.Values(b) {
		entries = append(entries, ends[:]...)
	}
	slices.SortFunc(entries, func(a, b event.Entry) int { return v.order.Compare(a.Position, b.Position) })
	return v.order.Doubts(entries)
}

// length is how many entries to make room for: those in the file cache, and if they are many, all that could be in
// memory. Growing a long list costs as much as reading it.
func (c chain) length() int {
	filed := 0
	unfiled := 0
	for _, s := range c.decodedPages {
		length, _ := c.view.files.measure(s, c.entity)
		filed += length
		unfiled += len(s.entries)
	}
	return filed + min(unfiled, filed/4) + len(c.newest)
}

// weight is about the memory that the entries in the file cache would take.
func (c chain) weight() (weight int64) {
	for _, s := range c.decodedPages {
		length, bytes := c.view.files.measure(s, c.entity)
		weight += bytes + int64(length)*event.EntryWeight
	}
	return weight
}
