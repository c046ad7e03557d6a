package share

import (
	"encoding/binary"
	"slices"
	"sort"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const storePrefix = 'y'

// An Item describes one stored share. All of it but Size is in the key, so a store's listing says what is held.
type Item struct {
	Block Block
	Count int
	Size  int // on disk
}

type keyFields struct {
	Prefix byte
	Span   event.Span
	Seal   uint64
	Layer  Layer
	Count  uint8
}

func (it Item) key() string {
	key, _ := binary.Append(nil, binary.BigEndian, keyFields{storePrefix, it.Block.Span, it.Block.Seal, it.Block.Layer, uint8(it.Count)})
	return string(key)
}

// IsKey reports whether a store's key is that of a share.
func IsKey(key string) bool { return key != "" && key[0] == storePrefix }

func itemOf(key string, size int) (Item, bool) {
	var f keyFields
	if !IsKey(key) {
		return Item{}, false
	}
	if _, err := binary.Decode([]byte(key), binary.BigEndian, &f); err != nil || !f.Span.Valid() {
		return Item{}, false
	}
	block := Block{Span: f.Span, Seal: f.Seal, Layer: f.Layer}
	return Item{Block: block, Count: int(f.Count), Size: len(key) + size + store.Overhead}, true
}

// A Store is the shares that one phone keeps: at most one of each block.
type Store struct {
	store    store.Store
	items    []Item // in order
	bytes    int64
	holdings Holdings // cached until the next change
	// spares is the other lengths of a share that a crash has left beside its item, until Settle has chosen among them.
	spares []Item
}

// Open lists the shares in a store. It reads none of them.
func Open(st store.Store) *Store {
	var found []Item
	for key, size := range st.List() {
		if it, ok := itemOf(key, size); ok {
			found = append(found, it)
		}
	}
	sort.Slice(found, func(i, j int) bool {
		order := found[i].Block.Compare(found[j].Block)
		return order < 0 || order == 0 && found[i].Count > found[j].Count
	})
	s := &Store{store: st}
	for _, it := range found {
		if n := len(s.items); n > 0 && s.items[n-1].Block == it.Block {
			s.spares = append(s.spares, it)
			continue
		}
		s.items = append(s.items, it)
		s.bytes += int64(it.Size)
	}
	return s
}

func (s *Store) find(block Block) (int, bool) {
	return slices.BinarySearchFunc(s.items, block, func(it Item, b Block) int { return it.Block.Compare(b) })
}

// Find is the item of a block, if there is one.
func (s *Store) Find(block Block) (Item, bool) {
	if i, found := s.find(block); found {
		return s.items[i], true
	}
	return Item{}, false
}

// Put keeps a valid share, in place of any other of its block.
func (s *Store) Put(share Share) Item {
	key := Item{Block: share.Block, Count: share.Count()}.key()
	value := pack.Record(share)
	s.store.Put(key, value)
	it, _ := itemOf(key, len(value))
	for _, old := range s.lengthsOf(share.Block) {
		if old.Count != it.Count {
			s.store.Delete(old.key())
		}
	}
	s.list(it, nil)
	return it
}

// list makes an item the one of its block, with some spares in place of those that it had.
func (s *Store) list(it Item, spares []Item) {
	s.spares = slices.DeleteFunc(s.spares, func(spare Item) bool { return spare.Block == it.Block })
	s.spares = append(s.spares, spares...)
	i, found := s.find(it.Block)
	if found {
		s.bytes -= int64(s.items[i].Size)
		s.items[i] = it
	} else {
		s.items = slices.Insert(s.items, i, it)
	}
	s.bytes += int64(it.Size)
	s.holdings = nil
}

// Read gets a share.
func (s *Store) Read(it Item) (share Share, err error) {
	if err = pack.Load(s.store, it.key(), &share); err != nil {
		return share, err
	}
	if !share.Valid() || share.Block != it.Block || share.Count() != it.Count {
		return share, store.ErrDamaged
	}
	return share, nil
}

// Remove drops the share of a block, if there is one.
func (s *Store) Remove(block Block) {
	for _, it := range s.lengthsOf(block) {
		s.store.Delete(it.key())
	}
	s.spares = slices.DeleteFunc(s.spares, func(spare Item) bool { return spare.Block == block })
	if i, found := s.find(block); found {
		s.bytes -= int64(s.items[i].Size)
		s.items = slices.Delete(s.items, i, i+1)
		s.holdings = nil
	}
}

// Items is every item, in order. The slice is valid until the next change.
func (s *Store) Items() []Item { return s.items }

// InPage is the items of one page, in order. The slice is valid until the next change.
func (s *Store) InPage(page event.Span) []Item {
	from := sort.Search(len(s.items), func(i int) bool { return !s.items[i].Block.Span.First().Before(page.First()) })
	to := sort.Search(len(s.items), func(i int) bool { return page.Last().Before(s.items[i].Block.Span.First()) })
	return s.items[from:to]
}

// Holdings is what the items add up to.
func (s *Store) Holdings() Holdings {
	if s.holdings == nil {
		s.holdings = Sum(s.items)
	}
	return s.holdings
}

// Bytes is what the items take on disk.
func (s *Store) Bytes() int64 { return s.bytes }
