package carry

import (
	"encoding/binary"
	"strings"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const keyPrefix = "w"

// A Label is all that is known of a stretch without reading it. Its fields, big-endian, are the key of the stretch's record.
type Label struct {
	IDs            stretch.Range
	Previous, Head [8]byte // the starts of the chain's two ends
	BodyBytes      uint32
	Taken          int64      // when its oldest write came, by the holder's clock in Unix milliseconds
	Term           event.Term // the highest that the holder knew of then
	Locked         bool       // only a server can read it
	Key            [8]byte    // the start of the sealed key, if it is locked
	Rival          bool       // another stretch here has a different write under one of its ids
}

var keyLength = len(keyPrefix) + binary.Size(Label{})

// An Item is one stored stretch.
type Item struct {
	Label
	size int64
}

// IsKey reports whether a key of the store is a carried stretch's.
func IsKey(key string) bool { return len(key) == keyLength && strings.HasPrefix(key, keyPrefix) }

func itemOf(c stretch.Chain) Item {
	return Item{Label: Label{IDs: c.IDs(), Previous: [8]byte(c.Previous[:]), Head: [8]byte(c.Head[:]), BodyBytes: uint32(c.BodyBytes())}}
}

func parseItem(key string, recordBytes int) (it Item, ok bool) {
	if !IsKey(key) {
		return it, false
	}
	_, err := binary.Decode([]byte(key[len(keyPrefix):]), binary.BigEndian, &it.Label)
	it.size = sizeOf(recordBytes)
	return it, err == nil && it.IDs.Valid()
}

func (it Item) key() string {
	key, _ := binary.Append([]byte(keyPrefix), binary.BigEndian, it.Label) // every field has a fixed size, so it cannot fail
	return string(key)
}

func (it Item) compare(other Item) int {
	if order := it.IDs.At(it.IDs.From).Compare(other.IDs.At(other.IDs.From)); order != 0 || it.Label == other.Label {
		return order
	}
	return strings.Compare(it.key(), other.key())
}

func sizeOf(recordBytes int) int64 { return int64(keyLength + recordBytes + store.Overhead) }

func rangesOf(items []Item) stretch.Ranges {
	ranges := make([]stretch.Range, len(items))
	for i, it := range items {
		ranges[i] = it.IDs
	}
	return stretch.RangesOf(ranges...)
}
