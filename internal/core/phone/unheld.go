package phone

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A namedLarge is a large body that one of the phone's runs names and leaves out.
type namedLarge struct {
	at       event.Position
	entities []event.Entity
}

// unheldLarge finds the large bodies that the phone has in an index and does not hold. theirs is those that belong to
// the given charts, which a write on those charts must not claim to have seen. The rest have no bearing on that write,
// so they need not break up the stretches that it claims.
func (p *Phone) unheldLarge(charts []event.Entity) (all, theirs event.Spans) {
	var named, ofCharts []event.Span
	var still map[string][]namedLarge
	for _, it := range p.runStore.Items() {
		if !it.Parts.Has(run.Apart) || it.IsLarge() {
			continue
		}
		large, read := p.recall.namedLarge[it.Key]
		if !read {
			large, read = p.readNamedLarge(it)
		}
		if !read { // all of it might be theirs
			ofCharts = append(ofCharts, it.Span)
			continue
		}
		if still == nil {
			still = map[string][]namedLarge{}
		}
		still[it.Key] = large
		for _, body := range large {
			named = append(named, body.at.Span())
			if slices.ContainsFunc(body.entities, func(e event.Entity) bool { return slices.Contains(charts, e) }) {
				ofCharts = append(ofCharts, body.at.Span())
			}
		}
	}
	p.recall.namedLarge = still
	whole := p.runStore.Holdings().Whole
	return event.SpansOf(named...).Minus(whole), event.SpansOf(ofCharts...).Minus(whole)
}

func (p *Phone) readNamedLarge(it runstore.Item) (large []namedLarge, ok bool) {
	r, err := p.read(it)
	if err != nil {
		return nil, false
	}
	places := r.Omitted()
	if !it.Parts.Has(run.Paged) {
		places = []uint16{0}
	}
	if len(places) == 0 {
		return nil, true
	}
	entries, err := new(r.Only(run.Index)).Open()
	if err != nil {
		return nil, false
	}
	for _, place := range places {
		large = append(large, namedLarge{entries[place].Position, slices.Clone(entries[place].Entities)})
	}
	return large, true
}
