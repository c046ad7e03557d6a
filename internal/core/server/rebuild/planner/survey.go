package planner

import (
	"cmp"
	"slices"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A Stage is how urgent a want is.
type Stage int

// The stages, the most urgent first.
const (
	Tail     Stage = iota // the end of a term, and whatever else is not in a page: few phones hold it
	Unlisted              // the essentials of the few pages that no volume lists, which may have any new patient's past
	Opened                // what a chart that someone is waiting for needs
	InUse                 // what the charts of patients in care are likely to need
	Older                 // the rest of the history
	Large                 // the bodies that pages hold apart, and that are not known to be pictures
	Pictures              // the rest of those, which nothing else waits for
	Spare                 // symbols of blocks that the phones within reach cannot decode
)

// BeforeLists reports whether the apps' first list needs a stage, which therefore comes beside the backlog and not after it.
func (s Stage) BeforeLists() bool { return s <= Unlisted }

// With no snapshot, the essentials of the charts in use are taken to reach so many times as far back as their other bodies.
const essentialsReach = 24

const essentialLevel = run.Index | run.Essential

// LargeLevel is that of the bodies which a page leaves out. They are known once the rest of it has come.
const LargeLevel = run.Whole | run.Apart

// The levels that a want tries, the best first.
var (
	tailLevels      = []run.Parts{run.Whole, essentialLevel, run.Index}
	essentialLevels = []run.Parts{essentialLevel, run.Index}
	bodyLevels      = []run.Parts{run.Whole, run.Sliced}
	largeLevels     = []run.Parts{LargeLevel}
)

// A want is one page, to be brought up to its first level or as near as can be.
type want struct {
	page   event.Span
	levels []run.Parts
	stage  Stage
	coded  bool // it is to be met from symbols
	old    bool // the page is known to be older than the last hours, or the snapshot covers it
	sole   bool // one holder alone has it

	only event.Spans // if it is for large bodies, which
	turn turn
	// holders is those with a plain copy of any of the page. It is worked out when it is first needed.
	holders []*Holder
}

// Up to so many holders may well be on the same few channels.
const narrowHolders = 15

// supply is what the ready holders have between them.
type supply struct {
	any, fast runstore.Holdings
	twice     event.Spans // two or more have these whole
	coded     event.Spans // some have symbols of these
	// narrow is the positions that only a few holders have whole, at a site of many channels. Their plain copies would
	// all come over one or two channels, so symbols are quicker.
	narrow event.Spans
}

// supplyOf looks only at the pages that are wanted. Every phone has a few stretches of the others, each different,
// and joining those would be most of the work.
func supplyOf(ready []*Holder, wanted event.Spans) supply {
	var fast, slow []runstore.Holdings
	var wholes, coded []event.Spans
	for _, h := range ready {
		for _, holding := range h.Shares {
			// Most phones have shares of the very same pages.
			if len(coded) == 0 || !slices.Equal(holding.Spans, coded[len(coded)-1]) {
				coded = append(coded, holding.Spans)
			}
		}
		held := runstore.Holdings{Index: h.Holdings.Index.Intersect(wanted)}
		held.Essential = h.Holdings.Essential.Intersect(wanted)
		held.Whole = h.Holdings.Whole.Intersect(wanted)
		held.Sliced = h.Holdings.Sliced.Intersect(wanted)
		held.Paged = h.Holdings.Paged.Intersect(wanted)
		if len(held.Index)+len(held.Essential)+len(held.Whole)+len(held.Sliced)+len(held.Paged) == 0 {
			continue
		}
		if h.Slow() {
			slow = append(slow, held)
		} else {
			fast = append(fast, held)
		}
		wholes = append(wholes, held.Whole)
	}
	copies := shareplan.LayersOf(wholes, narrowHolders+1)
	s := supply{fast: unionOf(fast), twice: copies[1], coded: shareplan.LayersOf(coded, 1).Top()}
	s.any = s.fast.Union(unionOf(slow))
	if len(ready) > manyHolders && !slices.ContainsFunc(ready, (*Holder).onCable) {
		s.narrow = copies[0].Minus(copies.Top())
	}
	return s
}

// unionOf joins halves. Every phone has some stretches of its own, so joining them one by one would take time in the
// square of their number.
func unionOf(all []runstore.Holdings) runstore.Holdings {
	switch len(all) {
	case 0:
		return runstore.Holdings{}
	case 1:
		return all[0]
	}
	return unionOf(all[:len(all)/2]).Union(unionOf(all[len(all)/2:]))
}

// Survey lists again what the holders could supply of the extent, which is every position known to exist.
func (p *Planner) Survey(extent event.Spans, holders []*Holder) {
	p.holders = slices.DeleteFunc(slices.Clone(holders), func(h *Holder) bool { return !h.Ready })
	p.wired = slices.DeleteFunc(slices.Clone(p.holders), func(h *Holder) bool { return !h.onCable() })
	p.queue = nil
	clear(p.byPage)
	p.shortfalls = nil
	p.stale, p.morePictures = false, false
	p.ends = endsOf(extent)
	pieces := slices.Collect(extent.ByPage())
	lacking := func(piece event.Span) bool { return !p.library.Has(piece.Page(), run.Whole).Covers(piece) }
	lackingLarge := func(piece event.Span) bool { return len(p.need(piece.Page(), LargeLevel)) > 0 }
	var wanted event.Spans
	for _, piece := range pieces {
		if lacking(piece) || lackingLarge(piece) {
			wanted = wanted.Extend(piece.Page())
		}
	}
	if len(wanted) == 0 {
		return
	}
	offered := supplyOf(p.holders, wanted)
	spared, unlisted := p.library.Spared(), p.library.Unlisted()
	recent := p.library.Recent()
	var withLarge []event.Span
	var last, age int64 // the newest stamp, and how much older the page in hand is at least
	for _, piece := range slices.Backward(pieces) {
		page := piece.Page()
		if stamped, known := p.library.Stamped(page); known {
			last = cmp.Or(last, stamped)
			age = last - stamped
		}
		if !wanted.Overlaps(page) {
			continue
		}
		if lackingLarge(piece) {
			withLarge = append(withLarge, page)
		}
		if !lacking(piece) {
			continue
		}
		first := &want{page: page, levels: essentialLevels, stage: essentialsStage(piece, age, recent, spared), old: age > recent || spared.Covers(piece)}
		bodies := &want{page: page, levels: bodyLevels, stage: bodiesStage(piece, age, recent, spared), old: first.old}
		awaited := p.library.Awaited(page)
		if awaited != 0 {
			first.stage = Opened
		}
		if awaited.Has(run.Whole) {
			bodies.stage = Opened
		}
		if unlisted.Overlaps(piece) {
			first.stage = Unlisted
		}
		if !offered.any.Paged.Covers(piece) && !offered.coded.Covers(piece) {
			if offered.coded.Overlaps(piece) {
				p.consider(first, &offered, holders) // or the part that is coded would have no way to its essentials
			}
			first = &want{page: page, levels: tailLevels, stage: Tail}
		}
		p.consider(first, &offered, holders)
		p.consider(bodies, &offered, holders)
	}
	p.considerLarge(slices.Compact(withLarge), &offered, holders)
	slices.SortStableFunc(p.queue, compareWants)
	p.settleShortfalls()
}

// essentialsStage goes by age alone unless there is a snapshot. The charts in use then need every page that it does
// not cover, and of the others only those that they need whole.
func essentialsStage(piece event.Span, age, recent int64, spared event.Spans) Stage {
	switch {
	case len(spared) == 0:
		return stageAt(age, essentialsReach*recent)
	case spared.Covers(piece):
		return stageAt(age, recent)
	}
	return InUse
}

// bodiesStage puts every page that a snapshot does not cover among those in use, since any of them may have a dose.
func bodiesStage(piece event.Span, age, recent int64, spared event.Spans) Stage {
	if len(spared) > 0 && !spared.Covers(piece) {
		return InUse
	}
	return stageAt(age, recent)
}

func stageAt(age, inUse int64) Stage {
	if age <= inUse {
		return InUse
	}
	return Older
}

// compareWants puts essentials before other bodies within a stage, and then sole copies first. The survey has made
// the wants newest first, and they stay so.
func compareWants(a, b *want) int {
	rank := func(w *want) (n int) {
		if w.old && w.stage == InUse { // a snapshot may yet come, and the first list waits only for the others
			n += 4
		}
		if w.levels[0] == run.Whole {
			n += 2
		}
		if !w.sole {
			n++
		}
		return n
	}
	return cmp.Or(cmp.Compare(a.stage, b.stage), cmp.Compare(a.turn, b.turn), rank(a)-rank(b))
}

// consider queues a want if anything can be had for it, and settles whether that is to be plain runs or symbols.
// A fast phone's plain copy is best, since it need not be decoded, unless that would leave most channels idle.
// Fast phones' symbols come next.
func (p *Planner) consider(w *want, offered *supply, holders []*Holder) {
	level := w.levels[0]
	need := w.within(p.need(w.page, level))
	w.sole = !offered.twice.Overlaps(w.page) && !offered.coded.Overlaps(w.page)
	plain := len(AtLevel(offered.any, level).Intersect(need)) > 0 && p.anyOffers(need, level, false)
	fastPlain := plain && len(need.Minus(AtLevel(offered.fast, level))) == 0 && p.anyOffers(need, level, true)
	layer, coded, lacking := p.symbolsNeeded(w)
	short := 0
	if len(coded) > 0 && (!fastPlain || offered.narrow.Overlaps(w.page)) {
		fast, all := p.symbolsOffered(coded, layer, lacking)
		w.coded = fast >= lacking || all >= lacking && !plain
		short = lacking - all
	}
	if !w.coded && short > 0 && !plain {
		// If no phone has shown a share of this layer, what is missing may be large bodies, which are counted apart.
		if phones := p.phonesFor(short, coded, layer, holders); phones > 0 {
			p.shortfalls = append(p.shortfalls, shortfall{page: w.page, level: level, phones: phones})
		}
		if spare := (&want{page: w.page, levels: w.levels, stage: Spare, coded: true, only: w.only}); !p.spent(spare) {
			p.enqueue(spare)
		}
	}
	wanted := func(level run.Parts) bool { return len(AtLevel(offered.any, level).Within(w.page)) > 0 }
	if (w.coded || slices.ContainsFunc(w.levels, wanted)) && !p.spent(w) {
		p.enqueue(w)
	}
}

func (p *Planner) anyOffers(need event.Spans, level run.Parts, fast bool) bool {
	return slices.ContainsFunc(p.holders, func(h *Holder) bool { return (!fast || !h.Slow()) && len(h.offer(need, level)) > 0 })
}

// symbolsOffered counts the symbols that fast holders, and all holders, have yet to give. It stops at enough fast ones.
func (p *Planner) symbolsOffered(need event.Spans, layer share.Layer, enough int) (fast, all int) {
	for _, h := range p.holders {
		if fast >= enough {
			break
		}
		_, fresh := p.symbolsOf(h, need, layer)
		all += fresh
		if !h.Slow() {
			fast += fresh
		}
	}
	return fast, all
}

// phonesFor is how many phones it takes to make up a lack of symbols, if they have as many as those that have been met.
func (p *Planner) phonesFor(lack int, need event.Spans, layer share.Layer, holders []*Holder) int {
	var counts []int
	for _, h := range holders {
		if count := h.Shares.Count(need, layer); count > 0 {
			counts = append(counts, count)
		}
	}
	if len(counts) == 0 { // they may have left, or sent files
		counts = p.library.Lengths(need, layer)
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	usual := counts[(len(counts)-1)/2]
	return (lack + share.Enough - share.K + usual - 1) / usual
}

// spent reports whether no ready holder has anything more for a want, and no symbols for it wait to be decoded.
func (p *Planner) spent(w *want) bool {
	if w.coded {
		layer, need, lacking := p.symbolsNeeded(w)
		if len(need) == 0 || lacking == 0 || len(p.comingFor(w)) > 0 {
			return len(need) == 0
		}
		_, all := p.symbolsOffered(need, layer, 1)
		return all == 0
	}
	return !slices.ContainsFunc(w.levels, func(level run.Parts) bool {
		need := w.within(p.need(w.page, level))
		return len(need) > 0 && p.anyOffers(need, level, false)
	})
}

func (p *Planner) need(page event.Span, level run.Parts) event.Spans {
	if level == run.Sliced {
		level = run.Whole
	}
	return event.Spans{page}.Minus(p.library.Has(page, level))
}

// AtLevel is the positions that holdings have at a level.
func AtLevel(h runstore.Holdings, level run.Parts) event.Spans {
	switch level {
	case run.Whole, LargeLevel:
		return h.Whole
	case essentialLevel:
		return h.Essential
	case run.Sliced:
		return h.Sliced
	default:
		return h.Index
	}
}
