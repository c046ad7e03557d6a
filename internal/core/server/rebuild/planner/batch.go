package planner

import (
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
)

// At a large site, or after a long mission, a phone has only a few symbols of each page. To ask for those page by page
// would take a round trip, and a turn of the server's loop, for every few kilobytes. So a request covers several pages.

// batchSymbols is how many symbols of each layer one request may ask for, which comes to about 100 kB. More would save
// little, and none of a request's pages can be decoded until other phones have sent theirs.
var batchSymbols = [share.LayerCount]int{share.Essentials: 240, share.Rest: 100, share.Large: 64}

// symbols is how many a piece brings. Each large body is a block by itself.
func (p Piece) symbols() int {
	if p.Layer == share.Large {
		return p.Count * p.Spans.Len()
	}
	return p.Count
}

// Batch takes a piece that Next has just returned, and adds the same holder's symbols of the pages that are wanted next,
// in the same stage and turn. It takes only pieces that pass a test. Done must be called for each piece of the result.
func (p *Planner) Batch(first Piece, settled bool, suits func(Piece) bool) []Piece {
	batch := []Piece{first}
	if !first.Coded() || first.Stage == Tail || !suits(first) {
		return batch
	}
	c := chooser{Planner: p}
	room := batchSymbols[first.Layer] - first.symbols()
	following := p.queue[slices.Index(p.queue, first.want)+1:]
	for _, w := range following[:min(len(following), 2*wire.MaxPagesAsked)] {
		if room <= 0 || len(batch) == wire.MaxPagesAsked || w.stage != first.Stage || w.turn != first.want.turn || w.levels[0] != first.want.levels[0] {
			break
		}
		if !w.coded || p.followsRecords(w) || !w.admitsAll(p.comingFor(w)) || !settled && c.inTail(w.page) {
			continue
		}
		lack := p.lackOf(w)
		if lack.symbols <= 0 || lack.layer != first.Layer {
			continue
		}
		piece := p.symbolsFrom(first.Holder, lack)
		if !piece.Coded() || !suits(piece) {
			continue
		}
		if room -= piece.symbols(); room < 0 {
			break
		}
		piece.Stage, piece.want, piece.joined = w.stage, w, true
		p.coming[w.page] = append(p.coming[w.page], piece)
		batch = append(batch, piece)
	}
	return batch
}
