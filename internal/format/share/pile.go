package share

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	pilePrefix = "sy"
	// A share that has failed its proof is stored with this added to its key. It is not kept across a restart.
	doubtedSuffix = "?"
	// Most blocks have all their symbols well within this time, and never cost a write. The others' go to the disk.
	parkAfter = 2 * time.Second
)

// ErrUnstored is given to Decoded for a block that has decoded, and whose run could not be stored.
var ErrUnstored = errors.New("the decoded run could not be stored")

// A Pile is the symbols that a server has fetched and not yet decoded. They wait on its disk, across restarts, for as
// long as it takes the other phones to come.
type Pile struct {
	store        store.Store
	pages        map[pageLayer]*gathered
	fresh        []arrival // the shares that are only in memory, the oldest first
	full         []*heap   // those that may have enough to decode
	shelf        []*heap   // those with shares that the disk has failed to read
	shelfEmptyAt time.Duration
}

type pageLayer struct {
	page  event.Span
	layer Layer
}

// gathered is what has come of one layer of one page.
type gathered struct {
	heaps []*heap
	// taken is how many symbols of each block each phone has given. They are not asked for again. That holds even once
	// they are gone, or a block that decodes to nothing of use would be fetched for ever.
	taken map[event.PhoneID]map[Block]int
	// failed is the same for the shares that have failed their proofs.
	failed map[event.PhoneID]map[Block]int
	// unasked is the phones whose symbols came in a file, or before this start. Each may hold other blocks by now.
	unasked map[event.PhoneID]bool
	width   int // of the symbols that came last, or zero
	// suspect is set once symbols have failed to decode. From then on only shares with a good proof count.
	suspect bool
}

// A heap is the shares of one block.
type heap struct {
	block    Block
	shares   map[event.PhoneID]*piled
	shelved  map[event.PhoneID]int // the length of each share that is on the shelf
	needed   int
	symbols  int // in shares
	decoding bool
	unproved bool // it has taken a share with no proof

	// doubted is the length of each share that has failed its proof. Those wait on the disk, as a last resort.
	doubted  map[event.PhoneID]int
	filed    []Held // those that came in files, which are only in memory
	guessing bool   // the last try had too few symbols without them
	untried  bool   // a share has come since that try began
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

func (h *heap) key(phone event.PhoneID) string { return h.keyOf(phone, h.shares[phone].count) }

func (h *heap) doubtedKey(phone event.PhoneID) string {
	return h.keyOf(phone, h.doubted[phone]) + doubtedSuffix
}

func (h *heap) keyOf(phone event.PhoneID, count int) string {
	return Parked{Name: Name{Phone: phone, Block: h.block, Count: count}}.key()
}

func (h *heap) lacks() int {
	return max(h.needed-h.symbols, 0)
}

// worthTrying reports whether the heap has enough symbols, or may have with doubted ones in a way that has not been tried.
func (h *heap) worthTrying() bool {
	lacks := h.lacks()
	if h.untried {
		for _, count := range h.doubted {
			lacks -= count
		}
		for _, filed := range h.filed {
			lacks -= filed.Share.Count()
		}
	}
	return lacks <= 0
}

// OpenPile lists the symbols that an earlier start left in a store.
func OpenPile(st store.Store) *Pile {
	p := &Pile{store: st, pages: map[pageLayer]*gathered{}}
	for _, n := range ParkedIn(st) {
		if n.Doubted { // its phone may have erased itself since
			g, h := p.heapFor(n.Block)
			g.suspect = true
			h.doubted[n.Phone] = n.Count
			p.grown(h)
		} else {
			p.put(n.Block, n.Phone, &piled{count: n.Count})
			p.of(n.Block).unasked[n.Phone] = true
		}
	}
	for _, g := range p.pages {
		for _, h := range g.heaps {
			h.unproved = len(h.shares) > 0 // the disk does not say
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

func (g *gathered) setTaken(phone event.PhoneID, block Block, count int) {
	if g.taken[phone] == nil {
		g.taken[phone] = map[Block]int{}
	}
	g.taken[phone][block] = count
}

// heapFor finds a block's heap, or starts one.
func (p *Pile) heapFor(block Block) (*gathered, *heap) {
	g := p.of(block)
	if g == nil {
		g = &gathered{taken: map[event.PhoneID]map[Block]int{}, failed: map[event.PhoneID]map[Block]int{}, unasked: map[event.PhoneID]bool{}}
		p.pages[pageLayer{block.Span.Page(), block.Layer}] = g
	}
	h := g.heapOf(block)
	if h == nil {
		h = &heap{block: block, shares: map[event.PhoneID]*piled{}, needed: K}
		h.doubted = map[event.PhoneID]int{}
		h.shelved = map[event.PhoneID]int{}
		g.heaps = append(g.heaps, h)
	}
	return g, h
}

// put files a share in place of any shorter one from the same phone.
func (p *Pile) put(block Block, phone event.PhoneID, s *piled) *heap {
	g, h := p.heapFor(block)
	p.drop(h, phone)
	if h.shelved[phone] <= s.count {
		p.dropShelved(h, phone)
	}
	h.shares[phone] = s
	h.symbols += s.count
	h.unproved = h.unproved || !g.suspect
	g.setTaken(phone, block, s.count)
	p.grown(h)
	return h
}

// doubt keeps a share that has failed its proof. It does not count as taken, so the other phones are still asked.
func (p *Pile) doubt(phone event.PhoneID, s Share) {
	g, h := p.heapFor(s.Block)
	if g.failed[phone] == nil {
		g.failed[phone] = map[Block]int{}
	}
	g.failed[phone][s.Block] = max(g.failed[phone][s.Block], s.Count())
	if h.doubted[phone] >= s.Count() {
		return
	}
	p.dropDoubted(h, phone)
	h.doubted[phone] = s.Count()
	p.store.Put(h.doubtedKey(phone), pack.Record(s))
	p.grown(h)
}

func (p *Pile) grown(h *heap) {
	h.untried = true
	if h.worthTrying() && !slices.Contains(p.full, h) {
		p.full = append(p.full, h)
	}
}

func (p *Pile) dropDoubted(h *heap, phone event.PhoneID) {
	if h.doubted[phone] > 0 {
		p.store.Delete(h.doubtedKey(phone))
		delete(h.doubted, phone)
	}
}

func (p *Pile) drop(h *heap, phone event.PhoneID) {
	if s := h.shares[phone]; s != nil && s.share == nil {
		p.store.Delete(h.key(phone))
	}
	h.forget(phone)
}

// forget stops counting a phone's share, and leaves the disk as it is.
func (h *heap) forget(phone event.PhoneID) {
	if s := h.shares[phone]; s != nil {
		h.symbols -= s.count
		delete(h.shares, phone)
	}
}

// Add takes a share that a phone was asked for, and reports whether it brought anything that counts.
func (p *Pile) Add(now time.Duration, phone event.PhoneID, s Share, keys run.Sealers) bool {
	if !s.Valid() {
		return false
	}
	if g := p.of(s.Block); g != nil && g.unasked[phone] {
		delete(g.unasked, phone)
		delete(g.taken, phone)
	}
	return p.add(now, phone, s, keys)
}

// AddFromFile is Add for a valid share in a phone's file. The phone is still asked for what it holds.
func (p *Pile) AddFromFile(now time.Duration, phone event.PhoneID, s Share, keys run.Sealers) bool {
	added := p.add(now, phone, s, keys)
	p.of(s.Block).unasked[phone] = true
	return added
}

// DoubtFromFile takes a valid share in a phone's file whose proof fails, as a last resort. It casts no doubt on the others.
func (p *Pile) DoubtFromFile(phone event.PhoneID, s Share) {
	_, h := p.heapFor(s.Block)
	h.filed = withLongest(h.filed, Held{Phone: phone, Share: s})
	p.grown(h)
}

func (p *Pile) add(now time.Duration, phone event.PhoneID, s Share, keys run.Sealers) bool {
	if p.Suspect(s.Block.Span.Page(), s.Block.Layer) && !s.Proved(phone, keys) {
		p.doubt(phone, s)
		return false
	}
	if h := p.of(s.Block).heapOf(s.Block); h != nil && h.shares[phone] != nil && h.shares[phone].count >= s.Count() {
		p.of(s.Block).setTaken(phone, s.Block, h.shares[phone].count)
		return false
	}
	h := p.put(s.Block, phone, &piled{count: s.Count(), share: &s})
	p.fresh = append(p.fresh, arrival{heap: h, phone: phone, at: now})
	p.of(s.Block).width = s.Width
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

// Width is the bytes in each symbol of a page's layer, going by the last that came. It is zero if none has.
func (p *Pile) Width(page event.Span, layer Layer) int {
	if g := p.pages[pageLayer{page, layer}]; g != nil {
		return g.width
	}
	return 0
}

// Taken is the fewest and the most of a phone's symbols that have come, for any of some positions of one page.
func (p *Pile) Taken(of event.Spans, layer Layer, phone event.PhoneID) (least, most int) {
	g := p.pages[pageLayer{of[0].Page(), layer}]
	if g == nil || len(g.taken[phone]) == 0 {
		return 0, 0
	}
	taken := g.taken[phone]
	if len(taken) == 1 && !g.unasked[phone] { // the usual case, which is asked about very often
		for block, count := range taken {
			if block.Span.Covers(of.Hull()) {
				return count, count
			}
		}
	}
	left := of
	for _, block := range slices.SortedFunc(maps.Keys(taken), func(a, b Block) int { return taken[b] - taken[a] }) {
		if !of.Overlaps(block.Span) {
			continue
		}
		most = max(most, taken[block])
		if len(left) > 0 || taken[block] == 0 { // one that is to be asked for again may be a second seal of the same positions
			least = taken[block]
		}
		left = left.Minus(event.Spans{block.Span})
	}
	if len(left) > 0 || g.unasked[phone] {
		return 0, most
	}
	return least, most
}

// Gave reports whether a phone has given so many symbols for each of some positions of one page. Shares that failed their
// proofs count, since the phone has no others. A page that is sealed in parts may have come partly in each way.
func (p *Pile) Gave(of event.Spans, layer Layer, phone event.PhoneID, count int) bool {
	if g := p.pages[pageLayer{of[0].Page(), layer}]; g != nil {
		for block, given := range g.failed[phone] {
			if given >= count {
				of = of.Minus(event.Spans{block.Span})
			}
		}
	}
	if len(of) == 0 {
		return true
	}
	least, _ := p.Taken(of, layer, phone)
	return least >= count
}

// Lengths gives the length of each share that has come for any of some positions of one page, in no order.
func (p *Pile) Lengths(of event.Spans, layer Layer) (lengths []int) {
	if g := p.pages[pageLayer{of[0].Page(), layer}]; g != nil {
		for phone := range g.taken {
			if _, most := p.Taken(of, layer, phone); most > 0 {
				lengths = append(lengths, most)
			}
		}
	}
	return lengths
}

// Lacks is how many more symbols it would take to decode all of some positions of one page. Where a page has been
// sealed twice, the seal that is nearer to decoding counts, unless its block is excepted.
func (p *Pile) Lacks(need event.Spans, layer Layer, except ...Block) int {
	g := p.pages[pageLayer{need[0].Page(), layer}]
	if g == nil {
		return K
	}
	if len(g.heaps) == 1 && len(except) == 0 && g.heaps[0].block.Span.Covers(need.Hull()) {
		return g.heaps[0].lacks()
	}
	for _, h := range slices.SortedFunc(slices.Values(g.heaps), func(a, b *heap) int { return a.lacks() - b.lacks() }) {
		if slices.Contains(except, h.block) {
			continue
		}
		need = need.Minus(event.Spans{h.block.Span})
		if len(need) == 0 {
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

// FullIn is those of them that are of one layer of a page.
func (p *Pile) FullIn(page event.Span, layer Layer) (blocks []Block) {
	if g := p.pages[pageLayer{page, layer}]; g != nil {
		for _, h := range g.heaps {
			if slices.Contains(p.full, h) {
				blocks = append(blocks, h.block)
			}
		}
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
	h.guessing = h.lacks() > 0
	h.untried = false
	held := []Held{}
	parked := map[int]string{}
	for i, phone := range slices.Sorted(maps.Keys(h.shares)) {
		held = append(held, Held{Phone: phone})
		if s := h.shares[phone].share; s != nil {
			held[i].Share = *s
		} else {
			parked[i] = h.key(phone)
		}
	}
	var doubted []Held
	var filed []Held
	doubtedKeys := map[int]string{}
	if h.guessing {
		filed = h.filed
		for i, phone := range slices.Sorted(maps.Keys(h.doubted)) {
			doubtedKeys[i] = h.doubtedKey(phone)
			doubted = append(doubted, Held{Phone: phone})
		}
	}
	return func() (run.Run, error) {
		var g Gathering
		var unread unreadError
		g.Proved, unread.counted = p.readBack(held, parked)
		if len(unread.counted) > 0 {
			return run.Run{}, unread
		}
		g.Doubted, unread.doubted = p.readBack(doubted, doubtedKeys)
		for _, given := range filed {
			g = g.With(given, false)
		}
		r, err := g.Decode()
		if err != nil && len(unread.doubted) > 0 {
			return run.Run{}, unread
		}
		return r, err
	}
}

// Decoded ends a try.
func (p *Pile) Decoded(block Block, err error) {
	g := p.of(block)
	h := g.heapOf(block)
	h.decoding = false
	failedGuess := h.guessing && err != nil
	unread, someUnread := errors.AsType[unreadError](err)
	switch {
	case errors.Is(err, ErrUnstored): // the symbols were right, and their phones may not come again
		h.untried = true
	case someUnread:
		p.shelve(g, h, unread)
	case h.unproved && (failedGuess && len(h.doubted) > 0 || errors.Is(err, ErrSpoiled)):
		g.suspect = true
		p.askAgain(g, h)
	case failedGuess: // it waits for another share
	case errors.Is(err, ErrTooFew):
		h.needed++
		h.untried = true
	default: // it has decoded, or never will
		p.discard(g, h)
	}
	if !h.worthTrying() {
		p.full = slices.DeleteFunc(p.full, func(other *heap) bool { return other == h })
	}
}

// askAgain forgets the shares that counted, so that their phones are asked for them anew.
func (p *Pile) askAgain(g *gathered, h *heap) {
	for _, phone := range slices.Sorted(maps.Keys(h.shares)) {
		p.drop(h, phone)
		g.setTaken(phone, h.block, 0)
	}
	p.clearShelf(h)
	h.needed = K
	h.unproved = false
	h.untried = true
}

func (p *Pile) discard(g *gathered, h *heap) {
	for _, phone := range slices.Sorted(maps.Keys(h.shares)) {
		p.drop(h, phone)
	}
	for _, phone := range slices.Sorted(maps.Keys(h.doubted)) {
		p.dropDoubted(h, phone)
	}
	h.filed = nil
	p.clearShelf(h)
	g.heaps = slices.DeleteFunc(g.heaps, func(other *heap) bool { return other == h })
}

// Drop forgets those of a page's blocks that pass a test, but for any that is being decoded.
func (p *Pile) Drop(page event.Span, needless func(Block) bool) {
	for layer := range LayerCount {
		g := p.pages[pageLayer{page, layer}]
		if g == nil {
			continue
		}
		for _, h := range slices.Clone(g.heaps) {
			if !h.decoding && needless(h.block) {
				p.discard(g, h)
				p.full = slices.DeleteFunc(p.full, func(other *heap) bool { return other == h })
			}
		}
		maps.DeleteFunc(g.taken, func(_ event.PhoneID, taken map[Block]int) bool {
			maps.DeleteFunc(taken, func(block Block, _ int) bool { return needless(block) })
			return len(taken) == 0
		})
		if len(g.heaps)+len(g.taken) == 0 {
			delete(p.pages, pageLayer{page, layer})
		}
	}
}

// IsPileKey reports whether a store's key is that of a share in a pile.
func IsPileKey(key string) bool { return strings.HasPrefix(key, pilePrefix) }
