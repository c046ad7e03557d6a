package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
	"lifeboat/internal/store"
)

// ErrStale means that a view can no longer be read. A new one can.
var ErrStale = errors.New("the history changed while it was being read")

// files reads and writes sheets. Its methods are safe on any goroutine.
type files struct {
	shelf  store.Shelf
	stock  *stock.Stock
	charts numbers

	mutex   sync.Mutex
	damaged []event.Span
}

// nameOf names a sheet after its format and its items, so a file is found again only while it matches them.
func nameOf(page event.Span, items []stock.Item) string {
	h := sha256.New()
	for _, it := range items {
		h.Write([]byte(it.Key))
	}
	return fmt.Sprintf("%016x-%08x-%x.sheet%d", uint64(page.Term), page.From, h.Sum(nil)[:12], fileFormat)
}

// write puts a sheet on the shelf. If the disk refuses it, the sheet stays in memory.
func (f *files) write(y *layout, page event.Span, items []stock.Item, entries []*event.Entry, slice sliceState) *draft {
	y.lay(entries, slice)
	d := y.draft(page, items, &f.charts)
	if f.shelf.Put(d.sheet.name, y.write) != nil {
		d.sheet.name, d.sheet.entries = "", copies(entries)
		y.room = run.Room{} // the sheet keeps its bodies
	}
	return d
}

// reopen reads the summary of the sheet that was made from exactly these items.
func (f *files) reopen(page event.Span, items []stock.Item, sizes map[string]int) (*draft, error) {
	name := nameOf(page, items)
	s, err := readSummary(sizes[name], func(offset, n int) ([]byte, error) { return f.shelf.Read(name, offset, n) })
	// A sheet that knows more than its items can prove was made before one of them was lost.
	if err != nil || len(s.Known.Minus(stock.Sum(items).Index)) > 0 {
		return nil, store.ErrDamaged
	}
	return s.draft(page, items, &f.charts), nil
}

func (f *files) read(name string, offset, n int) ([]byte, error) {
	data, err := f.shelf.Read(name, offset, n)
	if err != nil {
		return nil, err
	}
	return checkSum(data)
}

// entries is every known entry of a sheet, in order. The caller must not change them.
func (f *files) entries(s *sheet) ([]event.Entry, error) {
	if s.name == "" {
		return s.entries, nil
	}
	if entries, err := f.load(s); err == nil {
		return entries, nil
	}
	return f.recompute(s)
}

// load reads a sheet's file, and puts its entries in order.
func (f *files) load(s *sheet) ([]event.Entry, error) {
	var size uint32
	for _, g := range s.groups {
		size = max(size, g.end)
	}
	file, err := f.shelf.Read(s.name, 0, int(size))
	if err != nil || len(s.known) == 0 {
		return nil, err
	}
	hull := s.known.Hull()
	entries := make([]event.Entry, hull.Len())
	for _, g := range s.groups {
		data, err := checkSum(file[g.offset:g.end])
		if err != nil {
			return nil, err
		}
		r := event.NewReader(data)
		for r.More() {
			if e := r.Entry(); hull.Covers(e.Position.Span()) {
				entries[e.Position.Seq-hull.From] = e
			}
		}
		if err := r.Close(); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(entries, func(e event.Entry) bool { return e.Position.Seq == 0 }), nil
}

// chart appends one entity's entries of a sheet.
func (f *files) chart(to []event.Entry, s *sheet, entity event.Entity, number chartNumber) ([]event.Entry, error) {
	if s.name != "" {
		g, ok := s.groupOf(number)
		if !ok {
			return to, nil
		}
		if data, err := f.read(s.name, int(g.offset), int(g.end-g.offset)); err == nil {
			return event.ReadEntries(to, data)
		}
	}
	entries, err := f.entries(s)
	for i := range entries {
		if slices.Contains(entries[i].Entities, entity) {
			to = append(to, entries[i])
		}
	}
	return to, err
}

// recompute answers from the runs when a sheet's file fails, and has the file written again.
func (f *files) recompute(s *sheet) ([]event.Entry, error) {
	f.mutex.Lock()
	if !slices.Contains(f.damaged, s.page) {
		f.damaged = append(f.damaged, s.page)
	}
	f.mutex.Unlock()
	m := newMerger(s.page)
	if m.addItems(f.stock, s.items); !m.covers(s) {
		return nil, ErrStale
	}
	return m.copies(), nil
}

func (f *files) takeDamaged() []event.Span {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pages := f.damaged
	f.damaged = nil
	return pages
}
