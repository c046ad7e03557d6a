package ledger

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"lifeboat/internal/model/event"
)

// A volume is this many consecutive pages of one term: one for each bit of a posting.
const volumePages = 32

// volumeOf gives the first position of the volume that has a page, and the page's bit in that volume's postings.
func volumeOf(page event.Span) (start event.Position, bit uint32) {
	size := uint32(page.Len())
	n := (page.From - 1) / size % volumePages
	return event.Position{Term: page.Term, Seq: page.From - n*size}, 1 << n
}

// A tag stands for an entity. Two entities may share a tag, so it only says where to look.
type tag struct {
	Kin  uint32 // a hash of its kinship
	Name uint32 // a hash of its own name
}

// hashOf is FNV-1a over the type, a separator and the key, folded to 32 bits.
func hashOf(entity event.Entity) uint32 {
	const offset, prime, separator = 0xcbf29ce484222325, 0x100000001b3, 0x100
	hash := uint64(offset)
	for _, part := range [...]string{entity.Type, entity.Key} {
		for i := range len(part) {
			hash = (hash ^ uint64(part[i])) * prime
		}
		hash = (hash ^ separator) * prime
	}
	return uint32(hash ^ hash>>32)
}

func (f *files) kinship(entity event.Entity) event.Entity {
	if f.options.Kinship == nil {
		return entity
	}
	return f.options.Kinship(entity)
}

func (f *files) tagOf(entity event.Entity) tag {
	return tag{Kin: hashOf(f.kinship(entity)), Name: hashOf(entity)}
}

// A postingList says which pages of one volume name each entity. It is in order of tag.
type postingList struct {
	_     struct{} `cbor:",toarray"`
	Tags  packed[uint64]
	Pages packed[uint32] // a bit for each page
}

func (t tag) number() uint64 { return uint64(t.Kin)<<32 | uint64(t.Name) }

// postingsOf lists the entities of one page.
func (f *files) postingsOf(page event.Span, entities []event.Entity) (list postingList) {
	for _, entity := range entities {
		list.Tags = append(list.Tags, f.tagOf(entity).number())
	}
	slices.Sort(list.Tags)
	_, bit := volumeOf(page)
	list.Pages = slices.Repeat([]uint32{bit}, len(list.Tags))
	return list
}

// union changes neither list.
func (a postingList) union(b postingList) postingList {
	most := len(a.Tags) + len(b.Tags)
	both := postingList{Tags: make([]uint64, 0, most), Pages: make([]uint32, 0, most)}
	for len(a.Tags)+len(b.Tags) > 0 {
		next := &a
		if len(a.Tags) == 0 || len(b.Tags) > 0 && b.Tags[0] < a.Tags[0] {
			next = &b
		}
		if last := len(both.Tags) - 1; last >= 0 && both.Tags[last] == next.Tags[0] {
			both.Pages[last] |= next.Pages[0]
		} else {
			both.Tags, both.Pages = append(both.Tags, next.Tags[0]), append(both.Pages, next.Pages[0])
		}
		next.Tags, next.Pages = next.Tags[1:], next.Pages[1:]
	}
	return both
}

// postings says which pages may name each entity, in 12 bytes for each entity of each volume. It only gains, as pages
// do, so it serves every view. Its methods are safe on any goroutine.
type postings struct {
	mutex   sync.RWMutex
	volumes []volumePostings // in order
}

type volumePostings struct {
	start   event.Position
	filed   postingList
	stamped map[uint32][]posting // of the pages that are still in memory, by the hash of the kinship
}

// A posting is the pages of one volume that name an entity.
type posting struct{ name, pages uint32 }

// of makes the volume if need be. The caller holds the lock.
func (p *postings) of(start event.Position) *volumePostings {
	i, found := p.search(start)
	if !found {
		p.volumes = slices.Insert(p.volumes, i, volumePostings{start: start})
	}
	return &p.volumes[i]
}

func (p *postings) search(start event.Position) (int, bool) {
	return slices.BinarySearchFunc(p.volumes, start, func(v volumePostings, start event.Position) int { return v.start.Compare(start) })
}

// count is how many entities a volume's filed pages name.
func (p *postings) count(start event.Position) int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if i, found := p.search(start); found {
		return len(p.volumes[i].filed.Tags)
	}
	return 0
}

// add takes the list of some pages of a volume. It replaces what addStamped was told of those.
func (p *postings) add(start event.Position, pages uint32, list postingList) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	v := p.of(start)
	if len(v.filed.Tags) > 0 {
		list = list.union(v.filed)
	}
	v.filed = list
	for kin, stamped := range v.stamped {
		if v.stamped[kin] = slices.DeleteFunc(stamped, func(one posting) bool { return one.pages&pages != 0 }); len(v.stamped[kin]) == 0 {
			delete(v.stamped, kin)
		}
	}
	if len(v.stamped) == 0 {
		v.stamped = nil // a map never shrinks
	}
}

// addStamped takes an entity's first entry in the page that is being filled.
func (p *postings) addStamped(page event.Span, t tag) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start, bit := volumeOf(page)
	v := p.of(start)
	if v.stamped == nil {
		v.stamped = map[uint32][]posting{}
	}
	v.stamped[t.Kin] = append(v.stamped[t.Kin], posting{name: t.Name, pages: bit})
}

// A hit is a page that names some entity.
type hit struct {
	name uint32 // the hash of that entity's
	page *decodedPage
}

// find gives those of some decoded pages, which are in order, that name an entity whose tag lies between two of one kinship.
// The hits are in order of name, and then of page.
func (p *postings) find(among []*decodedPage, from, to tag) (hits []hit) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for i := range p.volumes {
		v := &p.volumes[i]
		tags := v.filed.Tags
		for n, _ := slices.BinarySearch(tags, from.number()); n < len(tags) && tags[n] <= to.number(); n++ {
			hits = v.appendHits(hits, among, posting{name: uint32(tags[n]), pages: v.filed.Pages[n]})
		}
		for _, one := range v.stamped[from.Kin] {
			if from.Name <= one.name && one.name <= to.Name {
				hits = v.appendHits(hits, among, one)
			}
		}
	}
	slices.SortFunc(hits, func(a, b hit) int {
		return cmp.Or(cmp.Compare(a.name, b.name), event.CompareSpans(a.page.page, b.page.page))
	})
	return slices.Compact(hits)
}

func (v *volumePostings) appendHits(hits []hit, among []*decodedPage, one posting) []hit {
	for pages := one.pages; pages != 0; pages &= pages - 1 {
		at := v.start
		at.Seq += uint32(bits.TrailingZeros32(pages) * at.Page().Len())
		if i, found := findPage(among, at.Page()); found {
			hits = append(hits, hit{name: one.name, page: among[i]})
		}
	}
	return hits
}

// pagesOf is those of some decoded pages, which are in order, that may have entries of an entity.
func (f *files) pagesOf(among []*decodedPage, entity event.Entity) (decodedPages []*decodedPage) {
	t := f.tagOf(entity)
	for _, h := range f.postings.find(among, t, t) {
		decodedPages = append(decodedPages, h.page)
	}
	return decodedPages
}
