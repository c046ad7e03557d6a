package planner

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// This file orders the large bodies, which pages leave out. Each want of those is for only some of one page's. Those that
// are not known to be pictures are records. Pictures follow all the records, in three turns.

// A turn is how urgent some pictures are. Other wants have the zero turn.
type turn int

const (
	openedTurn turn = iota + 1 // somebody is waiting to see them, so they take turns with the older history
	inCareTurn
	lastTurn
)

// A mission has hundreds of pages of pictures, and a survey follows each that comes. So it queues only this many wants
// of them, and another is due once half are met.
const pictureWants = 24

// considerLarge queues the records among the large bodies of some pages, and the most urgent of the pictures.
// The pages are in order, the newest first.
func (p *Planner) considerLarge(pages []event.Span, offered *supply, holders []*Holder) {
	opened, inCare := p.library.PicturesWanted()
	var pictures []*want
	for _, page := range pages {
		need := p.need(page, LargeLevel)
		left := p.library.PicturesIn(need)
		if records := need.Minus(left); len(records) > 0 {
			p.consider(&want{page: page, levels: largeLevels, stage: Large, only: records}, offered, holders)
		}
		for i, theirs := range []event.Spans{opened.Within(page), inCare.Within(page), {page}} {
			if only := left.Intersect(theirs); len(only) > 0 {
				pictures = append(pictures, &want{page: page, levels: largeLevels, stage: Pictures, only: only, turn: openedTurn + turn(i)})
				left = left.Minus(only)
			}
		}
	}
	slices.SortStableFunc(pictures, func(a, b *want) int { return cmp.Compare(a.turn, b.turn) })
	queued := 0
	for _, w := range pictures {
		if p.morePictures = queued == pictureWants; p.morePictures {
			return
		}
		if p.consider(w, offered, holders); len(p.queue) > 0 && p.queue[len(p.queue)-1] == w {
			queued++
		}
	}
}

// picturesRunLow reports whether a survey should queue more of them.
func (p *Planner) picturesRunLow() bool {
	if !p.morePictures || p.Busy() {
		return false
	}
	return len(p.queue) <= pictureWants/2 || p.queue[pictureWants/2].stage != Pictures
}

// openedPictures is the wants of pictures that somebody is waiting for, once the charts in use have what they need.
func (p *Planner) openedPictures() []*want {
	if p.Stage() < Older {
		return nil
	}
	from, _ := slices.BinarySearchFunc(p.queue, Pictures, func(w *want, stage Stage) int { return cmp.Compare(w.stage, stage) })
	to := from
	for to < len(p.queue) && p.queue[to].turn == openedTurn {
		to++
	}
	return p.queue[from:to]
}

// picturesLead reports whether more of the requests that are on their way are for pictures than for records. Staff open
// charts all the time, so the opened pictures take turns with the older history, which would otherwise wait for all of them.
func (p *Planner) picturesLead() bool {
	lead := 0
	for _, pieces := range p.coming {
		for _, piece := range pieces {
			switch {
			case piece.joined:
			case piece.Stage == Pictures:
				lead++
			default:
				lead--
			}
		}
	}
	return lead > 0
}

// Urgency is the stage by which history should have its share of the air.
func (p *Planner) Urgency() Stage {
	if len(p.openedPictures()) > 0 {
		return Opened
	}
	return p.Stage()
}

// followsRecords reports whether a want of large bodies must wait. Records may be waiting for a better holder, or for a
// free one, and none can start on a link that pictures have filled.
func (p *Planner) followsRecords(w *want) bool {
	switch {
	case w.stage < Large || p.Stage() >= Large:
		return false
	case w.turn == openedTurn:
		return p.Stage() < Older
	}
	ofRecords := func(other *want) bool { return other.stage < Large }
	// The page's index may have come since the survey, and shown that these are pictures.
	return w.stage != Large || slices.ContainsFunc(p.byPage[w.page], ofRecords) || len(p.library.PicturesIn(w.only)) > 0
}

// MakesWay reports whether a piece is of pictures that nobody is waiting for, while there are records to fetch.
func (p *Planner) MakesWay(piece Piece) bool {
	if !p.Busy() || !piece.isLarge() {
		return false
	}
	opened, _ := p.library.PicturesWanted()
	return len(p.library.PicturesIn(piece.Spans).Minus(opened)) > 0 && (piece.want == nil || piece.want.turn != openedTurn)
}

func (p Piece) isLarge() bool { return p.Level == LargeLevel || p.Coded() && p.Layer == share.Large }

// comingFor is the pieces that are on their way, and that a want must allow for.
func (p *Planner) comingFor(w *want) []Piece {
	apart := func(piece Piece) bool {
		return piece.isLarge() != (w.only != nil) || w.only != nil && len(w.only.Intersect(piece.Spans)) == 0
	}
	coming := p.coming[w.page]
	if !slices.ContainsFunc(coming, apart) {
		return coming
	}
	return slices.DeleteFunc(slices.Clone(coming), apart)
}

// within is those of some positions that a want is for.
func (w *want) within(set event.Spans) event.Spans {
	if w.only == nil {
		return set
	}
	return set.Intersect(w.only)
}

// symbolsNeeded is Library.Symbols, for one want.
func (p *Planner) symbolsNeeded(w *want) (layer share.Layer, need event.Spans, lacking int) {
	if w.only == nil {
		return p.library.Symbols(w.page, w.levels[0])
	}
	need, lacking = p.library.LargeSymbols(w.within(p.need(w.page, LargeLevel)))
	return share.Large, need, lacking
}
