package phone

import (
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

// A recall finds the basis of writes for a host that shows no charts. It reads each old index once in a boot.
type recall struct {
	searched map[string]bool // by the item's key
	found    map[event.Entity][]event.Position
}

// recalled gives the entries of some entities that are of the recalled kinds and too old for every write to name,
// the newest first.
func (p *Phone) recalled(entities []event.Entity) (positions []event.Position) {
	named := mainStretches(p.stock.Holdings().Whole)
	for _, it := range p.stock.Items() {
		if len(named) == 0 || it.Span.Term >= named[0].Term {
			break
		}
		if it.Parts.Has(run.Essential) && !p.recall.searched[it.Key] {
			p.search(it)
		}
	}
	for _, entity := range entities {
		positions = append(positions, p.recall.found[entity]...)
	}
	slices.SortFunc(positions, func(a, b event.Position) int { return b.Compare(a) })
	return positions
}

func (p *Phone) search(it stock.Item) {
	r, err := p.read(it)
	if err != nil {
		return
	}
	entries, _ := new(r.Only(run.Index)).Open() // what cannot be read is not named
	p.recall.searched[it.Key] = true
	for i := range entries {
		if e := &entries[i]; slices.Contains(p.cfg.Recalls, e.Kind) && (e.Essential || it.Parts.Has(run.Whole)) {
			for _, entity := range e.Entities {
				p.recall.found[entity] = append(p.recall.found[entity], e.Position)
			}
		}
	}
}
