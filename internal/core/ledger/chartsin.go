package ledger

import "lifeboat/internal/model/event"

// ChartsIn is the entities that a page's known entries name, some perhaps more than once. It reads no file.
func (v *View) ChartsIn(page event.Span) (entities []event.Entity) {
	i := v.find(page)
	if i == len(v.decodedPages) || v.decodedPages[i].page != page {
		return nil
	}
	s := v.decodedPages[i]
	named := v.files.charts.all()
	if s.base != nil {
		for _, g := range s.base.groups {
			entities = append(entities, named[g.chart])
		}
	}
	for i := range s.entries {
		entities = append(entities, s.entries[i].Entities...)
	}
	return entities
}

// PagesOf is the positions of the pages in the file cache that name an entity.
func (l *Ledger) PagesOf(entity event.Entity) (pages event.Spans) {
	number := l.numberOf(entity)
	for _, s := range l.inOrder() {
		if s.bytesOf(number) > 0 {
			pages = pages.Extend(s.page)
		}
	}
	return pages
}
