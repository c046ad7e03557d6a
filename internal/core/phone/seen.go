package phone

import (
	"math"
	"slices"
	"sort"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// seenOf is what the phone holds of a write's entities. To keep indexes small it names one stretch for each of the
// newest terms, and besides those only the ones that are known to have entries of the entities.
func (p *Phone) seenOf(w event.Write) event.Seen {
	if w.Basis.Shown != nil {
		return seenOnScreen(w.Basis)
	}
	charts := slices.Concat(w.Entities, w.Basis.Charts)
	shelf := p.shelf()
	unseen := p.unheldLarge(shelf, charts)
	all, named := shelf.whole, shelf.mainWhole
	if sliced := p.slicedOfAll(charts); len(sliced) > 0 {
		all = all.Union(sliced)
		named = p.mainStretches(all)
	}
	named = slices.Clone(named)
	related, ties := p.recalled(w, named)
	if len(unseen) > 0 {
		all = all.Minus(unseen)
		named = named.Minus(unseen)
		named = named[max(0, len(named)-event.MaxSeenSpans):]
	}
	for _, at := range w.Basis.Entries {
		named = naming(named, stretchAt(all, at))
	}
	named = namingNewest(namingNewest(named, all, related), all, ties)
	essential := slices.DeleteFunc(slices.Clone(shelf.mainEssential), named.Covers)
	if len(essential) == 0 {
		essential = nil
	}
	return event.Seen{All: named, Essential: essential}
}

// slicedOfAll is the positions at which the phone's slices have whatever there is of every one of some charts.
func (p *Phone) slicedOfAll(charts []event.Entity) event.Spans {
	var since event.Position
	for _, entity := range charts {
		its, kept := p.charts.since[hashOf(entity)]
		if !kept {
			return nil
		}
		if since.Before(its) {
			since = its
		}
	}
	return from(p.runStore.Holdings().Sliced, since)
}

// seenOnScreen is the Seen of a write that was made from a chart. A phone can hold entries that it has not put on the
// chart yet, and a dose that claimed to know of those would raise no alert.
func seenOnScreen(basis event.Basis) event.Seen {
	var named event.Spans
	for _, s := range slices.Backward(*basis.Shown) {
		if len(named) < event.SeenTerms && len(named.OfTerm(s.Term)) == 0 {
			named = naming(named, s)
		}
	}
	for _, at := range basis.Entries {
		named = naming(named, stretchAt(*basis.Shown, at))
	}
	return event.Seen{All: named}
}

// naming adds a stretch to those that a write claims to have seen, unless it has as many as an event may.
func naming(named event.Spans, s event.Span) event.Spans {
	if len(named) >= event.MaxSeenSpans || named.Covers(s) {
		return named
	}
	return named.Union(event.Spans{s})
}

// namingNewest names the stretches that have the entries in some sets, the newest first, for as long as there is room. An entry
// that is in no stretch is named with those next to it in its set.
func namingNewest(named, stretches event.Spans, sets []event.Spans) event.Spans {
	for before := (event.Position{Term: math.MaxUint64}); len(named) < event.MaxSeenSpans; {
		var newest event.Span
		for _, set := range sets {
			if s, ok := lastBefore(set, before); ok && newest.Last().Before(s.Last()) {
				newest = s
			}
		}
		if newest.To == 0 {
			break
		}
		if stretches.Has(newest.Last()) {
			newest = stretchAt(stretches, newest.Last())
		} else if below, ok := lastBefore(stretches, newest.Last()); ok && below.Term == newest.Term {
			newest.From = max(newest.From, below.To+1)
		}
		named, before = naming(named, newest), newest.First()
	}
	return named
}

// lastBefore is the last span of the part of a set that comes before a position.
func lastBefore(set event.Spans, p event.Position) (last event.Span, ok bool) {
	n, _ := slices.BinarySearchFunc(set, p, func(s event.Span, p event.Position) int { return s.First().Compare(p) })
	if n == 0 {
		return last, false
	}
	if last = set[n-1]; last.Term == p.Term {
		last.To = min(last.To, p.Seq-1)
	}
	return last, true
}

// stretchAt is the span of a set that has a position, or failing that the position alone.
func stretchAt(set event.Spans, at event.Position) event.Span {
	if i, _ := slices.BinarySearchFunc(set, at, func(s event.Span, at event.Position) int { return s.Last().Compare(at) }); set.Has(at) {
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

// mainStretches picks, in each of the newest terms, the last span that syncs have made. The others are scraps of the tail.
func (p *Phone) mainStretches(set event.Spans) (out event.Spans) {
	for len(set) > 0 && len(out) < event.SeenTerms {
		ofTerm := set.OfTerm(set[len(set)-1].Term)
		set = set[:len(set)-len(ofTerm)]
		if s, ok := p.mainStretch(ofTerm); ok {
			out = append(out, s)
		}
	}
	slices.Reverse(out)
	return out
}

// mainStretch is the last of a term's spans that starts where a page does, or has any page or part of one in
// it. With none such, it is the longest that follows entries whose bodies the phone has dropped.
func (p *Phone) mainStretch(ofTerm event.Spans) (longest event.Span, ok bool) {
	index := p.runStore.Holdings().Index
	for _, s := range slices.Backward(ofTerm) {
		page := s.First().Page()
		if s.From == page.From || p.hasPageIn(s) {
			return s, true
		}
		if index.Covers(event.Span{Term: s.Term, From: page.From, To: s.From}) && (!ok || s.Len() > longest.Len()) {
			longest = s
			ok = true
		}
	}
	return longest, ok
}

func (p *Phone) hasPageIn(s event.Span) bool {
	for piece := range (event.Spans{s}).ByPage() {
		items := p.runStore.InPage(piece.Page())
		first := sort.Search(len(items), func(i int) bool { return items[i].Span.From >= piece.From })
		for _, it := range items[first:] {
			if it.Span.From > piece.To {
				break
			}
			if it.Parts.Has(run.Paged) && s.Covers(it.Span) {
				return true
			}
		}
	}
	return false
}
