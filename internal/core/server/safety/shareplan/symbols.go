package shareplan

import (
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// planSymbols brings the phone's shares towards its target.
func (p *planning) planSymbols() {
	level := p.level
	var repairs, others []Gift
	for i := range p.pages {
		gift := p.lacking(i, level)
		p.Owed += gift.Bytes - gift.replaces
		switch {
		case gift.Bytes == 0:
		case !p.sound(i) && p.copiesLeft(i) < event.SafeCopies:
			repairs = append(repairs, gift)
		default:
			others = append(others, gift)
		}
	}
	p.trim(level, p.heldBytes+p.Owed-p.forShares)
	batch := p.wish.Room / batchPart
	batch -= p.give(repairs, batch, 0)
	p.give(others, batch, max(0, p.wish.Room/reservePart-p.bound))
}

// lacking is what the phone should be sent of a page. A share that grows must be sent whole, so one that is only a
// little short is left alone unless the page needs it.
func (p *planning) lacking(page int, level counts) Gift {
	gift := Gift{Page: p.pages[page]}
	if !p.coded[page] {
		return gift
	}
	for _, layer := range share.Layers {
		held := p.held[page][layer]
		short := 3*held < 2*level[layer] || !p.thick(page) && p.wish.Site.Unheard == 0
		if held < level[layer] && (held == 0 || short && !p.wish.Partial) {
			gift.Counts[layer] = level[layer]
			gift.Bytes += gift.Page.shareBytes(layer, level[layer])
			gift.replaces += gift.Page.shareBytes(layer, held)
		}
	}
	return gift
}

// give adds gifts to the plan until a batch is full or only the reserve is free, and returns their bytes.
func (p *planning) give(gifts []Gift, batch, reserve int64) (bytes int64) {
	for _, gift := range gifts {
		growth := gift.Bytes - gift.replaces
		if bytes >= batch || p.Free-growth < reserve {
			p.More = true
			break
		}
		p.Gifts = append(p.Gifts, gift)
		p.Free -= growth
		p.Owed -= growth
		bytes += gift.Bytes
	}
	return bytes
}

// trim cuts shares down to a level, until an excess of bytes is gone. A share that is only one rung too long is left for
// as long as it fits, so that the phone does not write all its shares again in one sync.
func (p *planning) trim(level counts, excess int64) {
	batch := p.wish.Room / batchPart
	var cut [len(share.Layers)][]event.Span
	for _, i := range p.longestFirst(level) {
		if excess <= 0 && !p.overlong(i, level) {
			continue
		}
		if batch <= 0 {
			p.More = true
			break
		}
		page := &p.pages[i]
		for _, layer := range share.Layers {
			held := p.held[i][layer]
			if held <= level[layer] || !p.spares(i, layer, held-level[layer]) && p.copiesLeft(i) < event.SafeCopies {
				continue
			}
			left := page.shareBytes(layer, level[layer])
			freed := page.shareBytes(layer, held) - left
			cut[layer] = append(cut[layer], page.Span)
			batch -= left
			excess -= freed
			p.Free += freed
		}
	}
	for _, layer := range share.Layers {
		if len(cut[layer]) > 0 {
			p.Trims = append(p.Trims, share.Trim{Layer: layer, Count: level[layer], Spans: event.SpansOf(cut[layer]...)})
		}
	}
}

// longestFirst orders the pages of which the phone has more than a level. Among equals, the oldest is first.
func (p *planning) longestFirst(level counts) (order []int) {
	for i, held := range p.held {
		if held[share.Essentials] > level[share.Essentials] || held[share.Rest] > level[share.Rest] {
			order = append(order, i)
		}
	}
	symbols := func(page int) int { return p.held[page][share.Essentials] + p.held[page][share.Rest] }
	slices.SortStableFunc(order, func(a, b int) int { return symbols(b) - symbols(a) })
	return order
}

// overlong reports whether the phone's share of a page is to be cut even if it fits: it is more than a phone of so
// large a site may have, or it is over a step above the level, where it would lengthen every report.
func (p *planning) overlong(page int, level counts) bool {
	held := p.held[page]
	tooTelling := p.wish.Site.Phones >= grownSite && max(held[share.Essentials], held[share.Rest]) > share.Quarter
	step := slices.IndexFunc(ladder, func(rung int) bool { return rung <= level[share.Rest] })
	if step < 0 {
		step = len(ladder)
	}
	return tooTelling || held[share.Rest] > ladder[max(0, step-1)]
}
