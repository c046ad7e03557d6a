package recovery

import (
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// Hints say what readers need first. The methods are those of planner.Library.
type Hints interface {
	Awaited(page event.Span) run.Parts
	Recent() int64
	Spared() event.Spans
	Unlisted() event.Spans
}

// library is what the server has, as the planner sees it.
type library struct {
	*Fetcher
	Hints
}

// Has does not count the essentials of a page while its other bodies are stranded, since a phone may have a plain copy
// of the essentials that go with those.
func (l library) Has(page event.Span, level run.Parts) event.Spans {
	has := l.Fetcher.Has(page, level)
	if level == share.Essentials.Parts() {
		for _, block := range l.stranded(page) {
			has = has.Minus(event.Spans{block.Span})
		}
	}
	return has
}

func (l library) PicturesIn(set event.Spans) event.Spans {
	return set.Intersect(l.History.Ledger.Pictures().Lacked)
}

func (l library) PicturesWanted() (opened, inCare event.Spans) {
	return l.Pictures.Opened(), l.Pictures.InCare()
}

func (l library) LargeSymbols(of event.Spans) (need event.Spans, lacking int) {
	need = of.Intersect(l.codedLarge)
	if len(need) == 0 {
		return nil, 0
	}
	return need, l.Pile.Lacks(need, share.Large)
}

func (l library) Absorbing(page event.Span) bool { return l.History.Ledger.Decoding(page) }

func (l library) Shortage(page event.Span) *run.Shortage { return l.History.Ledger.Shortage(page) }

func (l library) Stamped(page event.Span) (int64, bool) { return l.History.StampedAt(page) }

func (l library) Lengths(of event.Spans, layer share.Layer) []int { return l.Pile.Lengths(of, layer) }

func (l library) Taken(of event.Spans, layer share.Layer, phone event.PhoneID) (least, most int) {
	return l.Pile.Taken(of, layer, phone)
}

// Has is the positions of a page that need not be fetched at a level. The bodies that a page holds apart are left to a
// level of their own.
func (f *Fetcher) Has(page event.Span, level run.Parts) event.Spans {
	runs := f.History.Runs
	bare := f.History.Ledger.Page(page).Bare
	anyApart := runs.Apart().Overlaps(page) || len(bare) > 0
	if level == planner.LargeLevel && !anyApart && !f.codedLarge.Overlaps(page) {
		return event.Spans{page}
	}
	has := f.stored(page, level&^run.Apart)
	if !level.Has(run.Whole) || level != planner.LargeLevel && !anyApart {
		return has
	}
	var leftOut []event.Span
	for _, it := range runs.InPage(page) {
		leftOut = append(leftOut, it.Omitted()...)
	}
	omitted := bare.Union(event.SpansOf(leftOut...))
	if level == planner.LargeLevel {
		large := omitted.Union(f.codedLarge.Within(page).Intersect(f.History.Extent))
		return event.Spans{page}.Minus(large.Minus(has))
	}
	return has.Union(omitted)
}

// stored is the positions of a page that are here at a level, decoded or not, and those that were never stamped.
func (f *Fetcher) stored(page event.Span, level run.Parts) event.Spans {
	h := f.History
	p := h.Ledger.Page(page)
	has := planner.AtLevel(runstore.Holdings{Index: p.Known, Essential: p.Essential, Whole: p.Held}, level)
	stamped := h.Extent.Within(page)
	scattered := len(has) > history.FewSpans+h.Ledger.Pictures().Lacked.Within(page).Len()
	if scattered { // as essential bodies are, in thousands of pieces; only the two ends matter to the hull
		has = event.Spans{has[0], has[len(has)-1]}
	}
	need := stamped.Minus(has)
	if len(need) > 0 && (scattered || h.Ledger.Decoding(page)) {
		if scattered {
			need = stamped.Within(need.Hull())
		}
		need = need.Minus(planner.AtLevel(runstore.Sum(h.Runs.InPage(page)), level))
	}
	return event.Spans{page}.Minus(need)
}

// Symbols allows for a page that has been sealed twice. Its other bodies can be read only with the index of their own
// seal, so a block of them may be stranded. Both ways out are then tried: its essentials, and the other seal's bodies.
func (l library) Symbols(page event.Span, level run.Parts) (share.Layer, event.Spans, int) {
	need := event.Spans{page}.Minus(l.Fetcher.Has(page, level))
	stranded := l.stranded(page)
	if level != run.Whole {
		wanted, lacking := l.essentialsFor(need, stranded)
		return share.Essentials, wanted, lacking
	}
	if len(need) == 0 || len(stranded) > 0 && len(l.History.Runs.InPage(page)) == 0 {
		return 0, nil, 0 // it is here, or waits only for the essentials
	}
	return share.Rest, need, l.Pile.Lacks(need, share.Rest, stranded...)
}

// essentialsFor adds a page's stranded blocks to the positions whose essentials it needs, and says how many more symbols
// they all take. They are sought together, since any one may be past decoding.
func (l library) essentialsFor(need event.Spans, stranded []share.Block) (wanted event.Spans, lacking int) {
	if len(need) > 0 {
		lacking = l.Pile.Lacks(need, share.Essentials)
	}
	wanted = need
	for _, block := range stranded {
		block.Layer = share.Essentials
		if !need.Covers(block.Span) {
			wanted = wanted.Union(event.Spans{block.Span})
			lacking = max(lacking, l.Pile.LacksOf(block))
		}
	}
	return wanted, lacking
}
