package phone

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A recall finds the old entries that a write should claim to have seen, for a host that has no chart on a screen to go
// by, such as the command line. It reads each old index once in a boot.
type recall struct {
	searched map[string]bool // by the item's key
	found    map[subject]event.Spans
	large    largeIndex
	shelf    *shelf
	synced   event.Spans // the positions that the phone had in an index when its last sync ended
	// syncedTo is how far the sync of some time took it. It is worked out when a hub first names saved records.
	syncedTo event.Position
	syncedAt int64
}

// A subject is one entity's entries of one of the groups of kinds in Config.Recalls, or of Config.Ties.
type subject struct {
	entity event.Entity
	group  int
}

// tiesGroup stands for Config.Ties.
const tiesGroup = -2

func (p *Phone) groupOf(kind string) int {
	return slices.IndexFunc(p.cfg.Recalls, func(group []string) bool { return slices.Contains(group, kind) })
}

// recalled gives the entries of a write's subjects that lie outside the stretches which it names anyway. They are of older
// terms, or on the far side of something that the phone lacks and a sync has not brought. It gives a set for each entity, and
// the ties apart, since a write has room for only so many.
func (p *Phone) recalled(w event.Write, named event.Spans) (related, ties []event.Spans) {
	group := p.groupOf(w.Kind)
	if group < 0 && len(p.cfg.Ties) == 0 {
		return nil, nil
	}
	for _, it := range p.runStore.Items() {
		if it.Parts&(run.Essential|run.Sliced) == 0 || named.Covers(it.Span) || p.recall.searched[it.Key] {
			continue
		}
		if behind(named, it.Span) || p.recall.synced.Covers(it.Span) {
			p.search(it)
		}
	}
	for _, entity := range w.Entities {
		related = append(related, p.recall.found[subject{entity, group}])
		ties = append(ties, p.recall.found[subject{entity, tiesGroup}])
	}
	return related, ties
}

// behind reports whether a span comes before the stretch of its own term, or its term has none and a later one has.
// What follows a term's stretch is mostly scraps of the tail, which the next sync joins to it.
func behind(stretches event.Spans, s event.Span) bool {
	for _, stretch := range stretches {
		if stretch.Term >= s.Term {
			return stretch.Term > s.Term || s.From < stretch.From
		}
	}
	return false
}

func (p *Phone) search(it runstore.Item) {
	r, err := p.read(it)
	if err != nil {
		return
	}
	if r.Slice == nil { // only a slice must be opened to tell which bodies it has
		r = r.Only(run.Index)
	}
	entries, _ := r.Open() // what cannot be read is not named
	omitted := it.Omitted()
	p.recall.searched[it.Key] = true
	found := findings{}
	for i := range entries {
		e := &entries[i]
		held := e.Body != nil || e.Essential && it.Parts.Has(run.Essential) || it.Parts.Has(run.Whole)
		if !held || omitted.Has(e.Position) {
			continue
		}
		if group := p.groupOf(e.Kind); group >= 0 {
			found.note(e, group)
		}
		if slices.Contains(p.cfg.Ties, e.Kind) {
			found.note(e, tiesGroup)
		}
	}
	for s, positions := range found {
		p.recall.found[s] = p.recall.found[s].Union(event.SpansOf(positions...))
	}
}

// findings is what one search has found.
type findings map[subject][]event.Span

func (f findings) note(e *event.Entry, group int) {
	for _, entity := range e.Entities {
		f[subject{entity, group}] = append(f[subject{entity, group}], e.Position.Span())
	}
}
