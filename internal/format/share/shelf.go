package share

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A share that the disk fails to read back is shelved: it stops counting, so that phones are asked, but stays on the
// disk and is tried again. It may have come in a file, which cannot be asked twice.

const rereadEvery = time.Second

// An unreadError is a try at decoding in which some shares could not be read back. It has the error of each, by phone.
type unreadError struct {
	counted, doubted map[event.PhoneID]error
}

func (e unreadError) Error() string { return "symbols that were put aside cannot be read" }

// readBack fills in those of some shares that are on the disk, by their places in the list. It leaves out any that fail.
func (p *Pile) readBack(shares []Held, keys map[int]string) (read []Held, failed map[event.PhoneID]error) {
	failed = map[event.PhoneID]error{}
	for i, h := range shares {
		var err error
		if key, parked := keys[i]; parked {
			err = pack.Load(p.store, key, &h.Share)
		}
		if err == nil && !h.Share.Valid() {
			err = store.ErrDamaged
		}
		if err != nil {
			failed[h.Phone] = err
		} else {
			read = append(read, h)
		}
	}
	return read, failed
}

// shelve sets aside the shares that could not be read, and drops those that are damaged.
func (p *Pile) shelve(g *gathered, h *heap, unread unreadError) {
	for _, phone := range slices.Sorted(maps.Keys(unread.counted)) {
		s := h.shares[phone]
		if s == nil || s.share != nil {
			continue // a longer one has come meanwhile
		}
		if errors.Is(unread.counted[phone], store.ErrUnreadable) && s.count > h.shelved[phone] {
			h.shelved[phone] = s.count
			h.forget(phone)
		}
		p.drop(h, phone)
		g.setTaken(phone, h.block, 0)
	}
	for _, phone := range slices.Sorted(maps.Keys(unread.doubted)) {
		if !errors.Is(unread.doubted[phone], store.ErrUnreadable) {
			p.dropDoubted(h, phone)
		}
	}
	if !slices.Contains(p.shelf, h) {
		p.shelf = append(p.shelf, h)
	}
}

func (p *Pile) dropShelved(h *heap, phone event.PhoneID) {
	if count := h.shelved[phone]; count > 0 {
		p.store.Delete(h.keyOf(phone, count))
		delete(h.shelved, phone)
	}
}

func (p *Pile) clearShelf(h *heap) {
	for _, phone := range slices.Sorted(maps.Keys(h.shelved)) {
		p.dropShelved(h, phone)
	}
	p.shelf = slices.DeleteFunc(p.shelf, func(other *heap) bool { return other == h })
}

// Unshelve has the shelved shares count again, now and then.
func (p *Pile) Unshelve(now time.Duration) {
	if len(p.shelf) == 0 {
		p.shelfEmptyAt = now
	}
	if now-p.shelfEmptyAt < rereadEvery {
		return
	}
	for _, h := range p.shelf {
		for _, phone := range slices.Sorted(maps.Keys(h.shelved)) {
			count := h.shelved[phone]
			delete(h.shelved, phone)
			p.put(h.block, phone, &piled{count: count})
		}
		p.grown(h)
	}
	p.shelf = nil
	p.shelfEmptyAt = now
}
