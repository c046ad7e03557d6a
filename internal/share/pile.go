package share

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/pack"
	"lifeboat/internal/run"
	"lifeboat/internal/store"
)

const (
	pilePrefix = "sy"
	// Most blocks have all their symbols well within this time, and never cost a write. The others' go to the disk.
	parkAfter = 2 * time.Second
)

// A Pile is the symbols that a server has fetched and not yet decoded. They wait on its disk, across restarts, for as
// long as it takes the other phones to come.
type Pile struct {
	store store.Store
	pages map[pageLayer]*gathered
	fresh []arrival // the shares that are only in memory, the oldest first
	full  []*heap   // those that may have enough to decode
}

type pageLayer struct {
	page  event.Span
	layer Layer
}

// gathered is what has come of one layer of one page.
type gathered struct {
	heaps []*heap
	taken map[event.PhoneID]int // how many symbols each phone has given; they are not asked for again
	// suspect is set once symbols have failed to decode. From then on only shares with a good proof are taken.
	suspect bool
}

// A heap is the shares of one block.
type heap struct {
	block    Block
	shares   map[event.PhoneID]*piled
	needed   int
	decoding bool
	unproved bool // it has taken a share with no proof
}

type piled struct {
	count int
	share *Share // nil once it is on the disk
}

type arrival struct {
	heap  *heap
	phone event.PhoneID
	at    time.Duration
}

type pileKey struct {
	Span  event.Span
	Seal  uint64
	Layer Layer
	Phone event.PhoneID
	Count uint8
}

func (h *heap) key(phone event.PhoneID) string {
	fields := pileKey{h.block.Span, h.block.Seal, h.block.Layer, phone, uint8(h.shares[phone].count)}
	key, _ := binary.Append([]byte(pilePrefix), binary.BigEndian, fields)
	return string(key)
}

func (h *heap) lacks() int {
	lacks := h.needed
	for _, s := range h.shares {
		lacks -= s.count
	}
	return max(lacks, 0)
}

// OpenPile lists the symbols that an earlier start left in a store.
func OpenPile(st store.Store) *Pile {
	p := &Pile{store: st, pages: map[pageLayer]*gathered{}}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var f pileKey
		if len(key) < len(pilePrefix) || key[:len(pilePrefix)] != pilePrefix {
			continue
		}
		if _, err := binary.Decode([]byte(key[len(pilePrefix):]), binary.BigEndian, &f); err == nil && f.Span.Valid() {
			p.put(Block{Span: f.Span, Seal: f.Seal, Layer: f.Layer}, f.Phone, &piled{count: int(f.Count)})
		}
	}
	return p
}

func (p *Pile) of(block Block) *gathered { return p.pages[pageLayer{block.Span.Page(), block.Layer}] }

func (g *gathered) heapOf(block Block) *heap {
	if g != nil {
		if i := slices.IndexFunc(g.heaps, func(h *heap) bool { return h.block == block }); i >= 0 {
			return g.heaps[i]
		}
	}
	return nil
}

// put files a share in place of any shorter one from the same phone.
func (p *Pile) put(block Block, phone event.PhoneID, s *piled) *heap {
	g := p.of(block)
	if g == nil {
		g = &gathered{taken: map[event.PhoneID]int{}}
		p.pages[pageLayer{block.Span.Page(), block.Layer}] = g
	}
	h := g.heapOf(block)
	if h == nil {
		h = &heap{block: block, shares: map[event.PhoneID]*piled{}, needed: K}
		g.heaps = append(g.heaps, h)
	}
	p.drop(h, phone)
	h.shares[phone] = s
	h.unproved = h.unproved || !g.suspect
	g.taken[phone] = max(g.taken[phone], s.count)
	if h.lacks() == 0 && !slices.Contains(p.full, h) {
		p.full = append(p.full, h)
	}
	return h
}

func (p *Pile) drop(h *heap, phone event.PhoneID) {
	if s := h.shares[phone]; s != nil && s.share == nil {
		p.store.Delete(h.key(phone))
	}
	delete(h.shares, phone)
}

// Add takes a share from a phone, and reports whether it brought anything.
func (p *Pile) Add(now time.Duration, phone event.PhoneID, s Share, keys run.Sealers) bool {
	if !s.Valid() || p.Suspect(s.Block.Span.Page(), s.Block.Layer) && !s.Proved(phone, keys) {
		return false
	}
	if h := p.of(s.Block).heapOf(s.Block); h != nil && h.shares[phone] != nil && h.shares[phone].count >= s.Count() {
		return false
	}
	h := p.put(s.Block, phone, &piled{count: s.Count(), share: &s})
	p.fresh = append(p.fresh, arrival{heap: h, phone: phone, at: now})
	return true
}

// Park moves to the disk the shares that have waited long.
func (p *Pile) Park(now time.Duration) {
	for len(p.fresh) > 0 && now-p.fresh[0].at >= parkAfter {
		a := p.fresh[0]
		p.fresh = p.fresh[1:]
		if s := a.heap.shares[a.phone]; s != nil && s.share != nil {
			p.store.Put(a.heap.key(a.phone), pack.Record(s.share))
			s.share = nil
		}
	}
}

// Suspect reports whether a page's shares must come with their proofs.
func (p *Pile) Suspect(page event.Span, layer Layer) bool {
	g := p.pages[pageLayer{page, layer}]
	return g != nil && g.suspect
}

// Taken is how many of a phone's symbols have come for a page.
func (p *Pile) Taken(page event.Span, layer Layer, phone event.PhoneID) int {
	if g := p.pages[pageLayer{page, layer}]; g != nil {
		return g.taken[phone]
	}
	return 0
}

// Lacks is how many more symbols it would take to decode all of some positions of one page. Where a page has been
// sealed twice, the seal that is nearer to decoding counts, unless its block is excepted.
func (p *Pile) Lacks(need event.Spans, layer Layer, except ...Block) int {
	g := p.pages[pageLayer{need[0].Page(), layer}]
	if g == nil {
		return K
	}
	for _, h := range slices.SortedFunc(slices.Values(g.heaps), func(a, b *heap) int { return a.lacks() - b.lacks() }) {
		if slices.Contains(except, h.block) {
			continue
		}
		if need = need.Minus(event.Spans{h.block.Span}); len(need) == 0 {
			return h.lacks()
		}
	}
	return K
}

// LacksOf is how many more symbols one block needs.
func (p *Pile) LacksOf(block Block) int {
	if h := p.of(block).heapOf(block); h != nil {
		return h.lacks()
	}
	return K
}

// Full is the blocks that have enough symbols to try, or are being tried.
func (p *Pile) Full() (blocks []Block) {
	for _, h := range p.full {
		blocks = append(blocks, h.block)
	}
	return blocks
}

// Decoder starts on a full block. It returns a function that is safe on any goroutine, and whose error must be given
// to Decoded. It returns nil if the block is being decoded already.
func (p *Pile) Decoder(block Block) func() (run.Run, error) {
	h := p.of(block).heapOf(block)
	if h.decoding {
		return nil
	}
	h.decoding = true
	held, parked := []Held{}, map[int]string{}
	for i, phone := range slices.Sorted(maps.Keys(h.shares)) {
		held = append(held, Held{Phone: phone})
		if s := h.shares[phone].share; s != nil {
			held[i].Share = *s
		} else {
			parked[i] = h.key(phone)
		}
	}
	return func() (run.Run, error) {
		for i, key := range parked {
			if pack.Load(p.store, key, &held[i].Share) != nil || !held[i].Share.Valid() {
				return run.Run{}, ErrSpoiled
			}
		}
		return Decode(held)
	}
}

// Decoded ends a try. After ErrTooFew the block waits for another symbol. If shares with no proof have spoiled it,
// its phones are asked again, for their proofs too. Any other outcome is the end of these symbols.
func (p *Pile) Decoded(block Block, err error) {
	g := p.of(block)
	h := g.heapOf(block)
	h.decoding = false
	if errors.Is(err, ErrTooFew) {
		h.needed++
		if h.lacks() == 0 {
			return
		}
	} else {
		again := errors.Is(err, ErrSpoiled) && h.unproved
		g.suspect = g.suspect || again
		p.discard(g, h, again)
	}
	p.full = slices.DeleteFunc(p.full, func(other *heap) bool { return other == h })
}

func (p *Pile) discard(g *gathered, h *heap, askAgain bool) {
	for _, phone := range slices.Sorted(maps.Keys(h.shares)) {
		p.drop(h, phone)
		if askAgain {
			delete(g.taken, phone)
		}
	}
	g.heaps = slices.DeleteFunc(g.heaps, func(other *heap) bool { return other == h })
}

// Clear drops the symbols of a page that has come whole.
func (p *Pile) Clear(page event.Span) { p.clear(page, Layers[:]...) }

// ClearLarge drops those of its large bodies, once they have all come.
func (p *Pile) ClearLarge(page event.Span) { p.clear(page, Large) }

func (p *Pile) clear(page event.Span, layers ...Layer) {
	for _, layer := range layers {
		g := p.pages[pageLayer{page, layer}]
		if g == nil || slices.ContainsFunc(g.heaps, func(h *heap) bool { return h.decoding }) {
			continue
		}
		for _, h := range slices.Clone(g.heaps) {
			p.discard(g, h, false)
		}
		p.full = slices.DeleteFunc(p.full, func(h *heap) bool { return len(h.shares) == 0 })
		delete(p.pages, pageLayer{page, layer})
	}
}
