package phone

import (
	"slices"

	"lifeboat/internal/clock"
	"lifeboat/internal/event"
	"lifeboat/internal/wire"
)

const (
	// maxOpenedCharts is more than staff open in one boot. The app does not ask again for a chart that it has.
	maxOpenedCharts = 4096
	// mainTerms is how many terms every write names: the newest that the phone holds anything of.
	mainTerms = 8
)

// seenOf is what the phone holds of a write's entities. To keep indexes small it names one stretch for each of the
// newest terms, and besides those only the ones that are known to have entries of the entities.
func (p *Phone) seenOf(w event.Write) event.Seen {
	if w.Basis.Shown != nil {
		return seenOnScreen(w.Basis)
	}
	held := p.stock.Holdings()
	var all, charted event.Spans
	for i, entity := range slices.Concat(w.Entities, w.Basis.Charts) {
		one := held.Whole
		if since, ok := p.charts.since[hashOf(entity)]; ok {
			one = one.Union(from(held.Sliced, since))
		}
		if opened, ok := p.opened[entity]; ok {
			one, charted = one.Union(opened.covered), charted.Union(opened.used)
		}
		if i > 0 {
			one = one.Intersect(all)
		}
		all = one
	}
	named := mainStretches(all)
	for _, at := range slices.Concat(w.Basis.Entries, p.recalled(w)) {
		named = naming(named, stretchAt(all, at))
	}
	for _, s := range slices.Backward(all.Intersect(charted)) {
		named = naming(named, s)
	}
	essential := slices.DeleteFunc(mainStretches(held.Essential), named.Covers)
	if len(essential) == 0 {
		essential = nil
	}
	return event.Seen{All: named, Essential: essential}
}

// seenOnScreen is the Seen of a write that was made from a chart. A phone can hold entries that it has not put on the
// chart yet, and a dose that claimed to know of those would raise no alert.
func seenOnScreen(basis event.Basis) event.Seen {
	var named event.Spans
	for _, s := range slices.Backward(*basis.Shown) {
		if len(named) < mainTerms && len(named.OfTerm(s.Term)) == 0 {
			named = naming(named, s)
		}
	}
	for _, at := range basis.Entries {
		named = naming(named, stretchAt(*basis.Shown, at))
	}
	return event.Seen{All: named}
}

// naming adds a stretch to those that a write names, if there is room.
func naming(named event.Spans, s event.Span) event.Spans {
	if len(named) >= event.MaxSeenSpans || named.Covers(s) {
		return named
	}
	return named.Union(event.Spans{s})
}

// stretchAt is the span of a set that has a position, or failing that the position alone.
func stretchAt(set event.Spans, at event.Position) event.Span {
	if i := slices.IndexFunc(set, func(s event.Span) bool { return s.Covers(at.Span()) }); i >= 0 {
		return set[i]
	}
	return at.Span()
}

// from is the part of a set at or after a position.
func from(set event.Spans, p event.Position) (out event.Spans) {
	for _, s := range set {
		if s.Term == p.Term {
			s.From = max(s.From, p.Seq)
		}
		if s.Term >= p.Term && s.From <= s.To {
			out = append(out, s)
		}
	}
	return out
}

// mainStretches picks, in each of the newest terms, the last span that starts where a page does. Syncs make those;
// the others are scraps of the tail.
func mainStretches(set event.Spans) (out event.Spans) {
	for _, s := range slices.Backward(set) {
		if len(out) < mainTerms && s.From == s.Page().From && (len(out) == 0 || out[len(out)-1].Term != s.Term) {
			out = append(out, s)
		}
	}
	slices.Reverse(out)
	return out
}

// A Chart is the server's present view of one entity.
type Chart struct {
	Entity   event.Entity
	Entries  []event.Entry // in history order; Body is nil where one is known to be missing
	Standing string
	MayLack  bool
	AsOf     int64 // Unix milliseconds
}

// An openedChart is the positions that a fetched chart covered, and the stretches of those that had any of its entries.
type openedChart struct{ covered, used event.Spans }

// OpenChart asks the server for a chart, which comes in a later Output. With no server it does nothing.
func (p *Phone) OpenChart(_ clock.Now, entity event.Entity) {
	if p.link != nil && p.link.term != 0 {
		p.send(&wire.AskChart{Entity: entity})
	}
}

func (p *Phone) onChart(m *wire.Chart) error {
	entries, err := m.Entries()
	if err != nil {
		return err
	}
	if p.opened == nil || len(p.opened) >= maxOpenedCharts {
		p.opened = map[event.Entity]openedChart{}
	}
	p.opened[m.Entity] = openedChart{covered: m.Seen, used: slices.DeleteFunc(slices.Clone(m.Seen), func(s event.Span) bool {
		return !slices.ContainsFunc(entries, func(e event.Entry) bool { return s.Covers(e.Position.Span()) })
	})}
	p.out.Charts = append(p.out.Charts, Chart{Entity: m.Entity, Entries: entries, Standing: m.Standing, MayLack: m.MayLack, AsOf: m.AsOf})
	return nil
}
