package ledger

import (
	"crypto/sha256"
	"iter"
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// ChartsIn is the entities that a page's known entries name, some perhaps more than once.
func (v *View) ChartsIn(page event.Span) ([]event.Entity, error) {
	s := v.decodedPageAt(page)
	if s == nil {
		return nil, nil
	}
	return v.files.entitiesOf(s)
}

func (f *files) entitiesOf(s *decodedPage) (entities []event.Entity, _ error) {
	if c, ok := f.baseContents(s); ok {
		return c.entities(), nil
	}
	entries, err := f.entries(s)
	for i := range entries {
		entities = append(entities, entries[i].Entities...)
	}
	return entities, err
}

// Entities yields each entity that has a chart, once, in order of its first entry. It reads a little of every page.
func (v *View) Entities() iter.Seq2[event.Entity, error] {
	return v.EntitiesWhere(func(event.Entity) bool { return true })
}

// EntitiesWhere is Entities for those that pass a test. It takes memory for no others.
func (v *View) EntitiesWhere(wanted func(event.Entity) bool) iter.Seq2[event.Entity, error] {
	return func(yield func(event.Entity, error) bool) {
		met := map[[16]byte]bool{} // hashes, in a fifth of the memory that names would take
		var name []byte
		for _, s := range v.decodedPages {
			entities, err := v.files.entitiesOf(s)
			if err != nil {
				yield(event.Entity{}, err)
				return
			}
			for _, entity := range slices.DeleteFunc(entities, func(e event.Entity) bool { return !wanted(e) }) {
				name = appendBytes(appendBytes(name[:0], entity.Type), entity.Key)
				sum := sha256.Sum256(name)
				if !met[[16]byte(sum[:])] && entity != event.WrapperChart && !yield(entity, nil) {
					return
				}
				met[[16]byte(sum[:])] = true
			}
		}
	}
}

// Kin is the entities that have a chart and the same kinship as one, in order of name. That one is among them if it has a chart.
// It seldom reads a file unless there are others.
func (v *View) Kin(entity event.Entity) (kin []event.Entity, _ error) {
	own := v.files.tagOf(entity)
	for _, h := range v.files.postings.find(v.decodedPages, tag{Kin: own.Kin}, tag{Kin: own.Kin, Name: math.MaxUint32}) {
		if len(kin) > 0 && hashOf(kin[len(kin)-1]) == h.name {
			continue
		}
		// A page that is not all known may have gained the entity since the view was taken.
		if h.name == own.Name && h.page.known.Covers(h.page.page) {
			kin = append(kin, entity)
			continue
		}
		named, err := v.files.namedBy(h)
		if err != nil {
			return nil, err
		}
		for _, other := range named {
			if v.files.kinship(other) == v.files.kinship(entity) {
				kin = append(kin, other)
			}
		}
	}
	slices.SortFunc(kin, compareEntities)
	return kin, nil
}

// Kin is that of a view that is taken now.
func (l *Ledger) Kin(entity event.Entity) ([]event.Entity, error) {
	return (&View{files: l.files, decodedPages: l.sorted}).Kin(entity)
}

// namedBy is the entities in a hit's page whose names have its hash.
func (f *files) namedBy(h hit) (named []event.Entity, _ error) {
	s := h.page
	if c, ok := f.baseContents(s); ok {
		for _, place := range c.placesOf(h.name) {
			named = append(named, c.entityAt(place))
		}
		return named, nil
	}
	entries, err := f.entries(s)
	for i := range entries {
		if !s.mayName(i, h.name) {
			continue
		}
		for _, entity := range entries[i].Entities {
			if !slices.Contains(named, entity) && hashOf(entity) == h.name {
				named = append(named, entity)
			}
		}
	}
	return named, err
}

// MostCharts is at least how many entities have a chart.
func (v *View) MostCharts() (n int) {
	p := &v.files.postings
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, volume := range p.volumes {
		n += len(volume.filed.Tags)
		for _, stamped := range volume.stamped {
			n += len(stamped)
		}
	}
	return n
}

// PagesOf is the positions of the pages in the file cache that may name an entity. It reads no file.
func (l *Ledger) PagesOf(entity event.Entity) (pages event.Spans) {
	for _, s := range l.files.pagesOf(l.sorted, entity) {
		if s.base != nil {
			pages = pages.Extend(s.page)
		}
	}
	return pages
}
