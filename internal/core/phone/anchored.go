package phone

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A server relies on phones' indexes of new entries until each is anchored: its author has stored the receipt, or it is safe.
// A phone keeps those indexes even when it has no room for them.

const (
	anchoredKey = "pa"
	// They take no more than one part in so many of the budget. Beyond that, the oldest go.
	adriftPart = 4
)

// loadAnchored reads what the last sync said. With no record, the phone only keeps more than it must until the next.
func (p *Phone) loadAnchored() { _ = pack.Load(p.store, anchoredKey, &p.pruning.anchored) }

// noteAnchored takes a server's word that some entries are anchored.
func (p *Phone) noteAnchored(set event.Spans) { p.pruning.anchored = p.pruning.anchored.Union(set) }

func (p *Phone) onAnchored(m *wire.Anchored) {
	p.noteAnchored(m.Positions)
	p.store.Put(anchoredKey, pack.Record(p.pruning.anchored))
}

// reliedOn picks out those of some items whose index must stay.
func (p *Phone) reliedOn(items []runstore.Item) map[runstore.Item]bool {
	needed := map[runstore.Item]bool{}
	left := p.cfg.Budget / adriftPart
	for _, it := range slices.Backward(items) {
		if !p.pruning.anchored.Covers(it.Span) && int64(it.Size) <= left {
			left -= int64(it.Size)
			needed[it] = true
		}
	}
	return needed
}
