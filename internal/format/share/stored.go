package share

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A Name says which share one is.
type Name struct {
	Phone event.PhoneID
	Block Block
	Count int
}

// Name is the share's.
func (h Held) Name() Name { return Name{Phone: h.Phone, Block: h.Share.Block, Count: h.Share.Count()} }

// Compare orders names by block, and then by phone.
func (n Name) Compare(other Name) int {
	return cmp.Or(n.Block.Compare(other.Block), cmp.Compare(n.Phone, other.Phone), cmp.Compare(n.Count, other.Count))
}

// Names lists the shares of the blocks that pass a test, whether or not their proofs held. It is in order.
func (p *Pile) Names(wanted func(Block) bool) []Name {
	names := map[Name]bool{}
	for _, g := range p.pages {
		for _, h := range g.heaps {
			if !wanted(h.block) {
				continue
			}
			for phone, s := range h.shares {
				names[Name{phone, h.block, s.count}] = true
			}
			for phone, count := range h.doubted {
				names[Name{phone, h.block, count}] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(names), Name.Compare)
}

// Parked lists the shares that are on the disk, in order.
func (p *Pile) Parked() (names []Parked) {
	for _, g := range p.pages {
		for _, h := range g.heaps {
			for phone, s := range h.shares {
				if s.share == nil {
					names = append(names, Parked{Name: Name{phone, h.block, s.count}})
				}
			}
			for phone, count := range h.doubted {
				names = append(names, Parked{Name: Name{phone, h.block, count}, Doubted: true})
			}
		}
	}
	slices.SortFunc(names, func(a, b Parked) int { return cmp.Compare(a.key(), b.key()) })
	return names
}

// Read gives a share that Names has listed, if it is still here and can be read.
func (p *Pile) Read(name Name) (held Held, ok bool) {
	h := p.of(name.Block).heapOf(name.Block)
	if h == nil {
		return held, false
	}
	held.Phone = name.Phone
	key := h.keyOf(name.Phone, name.Count)
	switch s := h.shares[name.Phone]; {
	case s == nil || s.count != name.Count:
		key += doubtedSuffix
	case s.share != nil:
		held.Share = *s.share
		return held, true
	}
	return held, pack.Load(p.store, key, &held.Share) == nil && held.Share.Valid()
}
