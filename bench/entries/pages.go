package main

import (
	"bytes"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/pack"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
	"lifeboat/internal/store"
	"lifeboat/internal/store/diskstore"
)

// pages keeps no decoded entries. A rebuild decodes only indexes, and a chart decodes each page that it touches.
// It does not work out the site's fingerprint, which needs every body.
type pages struct {
	*known
	runs  *stock.Stock
	shelf store.Shelf
}

func openPages(dir string, runs *stock.Stock) finder {
	p := pages{newKnown(), runs, must(diskstore.OpenShelf(dir))}
	for name, size := range p.shelf.List() {
		var d digest
		check(pack.Decode(must(p.shelf.Read(name, 0, size)), &d))
		p.add(&d)
	}
	return p
}

func (p pages) absorb(items []stock.Item) {
	items = slices.DeleteFunc(slices.Clone(items), func(it stock.Item) bool { return p.seen[it.Span.Page()] })
	each(items, func(_ int, it stock.Item) {
		index := must(p.runs.Read(it)).Only(run.Index)
		d := digestOf(must(index.Open()))
		check(p.shelf.Put(d.Page.First().String(), pack.Encode(d)))
		p.add(d)
	})
}

func (p pages) chart(entity event.Entity) []event.Entry {
	touched := slices.SortedFunc(slices.Values(p.pages[entity]), event.CompareSpans)
	found := make([][]event.Entry, len(touched))
	each(touched, func(i int, page event.Span) {
		r := must(p.runs.Read(p.runs.InPage(page)[0]))
		for _, e := range must(r.Open()) {
			if slices.Contains(e.Entities, entity) {
				e.Body = bytes.Clone(e.Body) // or the whole page would stay in memory
				found[i] = append(found[i], e)
			}
		}
	})
	return p.stamps.Order().Arrange(slices.Concat(found...))
}

func (pages) close() {}
