package stretchstore

import (
	"encoding/binary"
	"slices"
	"strings"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const (
	keyPrefix = "w"
	// spreadMark ends the key of a spread copy.
	spreadMark = "s"
)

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
	Spread bool // nobody has been told that it is here, so it may give way to a first copy
	size   int64
	came   arrivals // they follow the label in the key
}

// IsKey reports whether a key of the store is a carried stretch's.
func IsKey(key string) bool {
	return strings.HasPrefix(key, keyPrefix) && (len(key) >= keyLength && (len(key)-keyLength)%arrivalBytes == 0 || IsSpreadKey(key))
}

// IsSpreadKey reports whether a carried stretch's key is that of a spread copy.
func IsSpreadKey(key string) bool {
	return len(key) > keyLength && (len(key)-keyLength)%arrivalBytes == len(spreadMark) && strings.HasSuffix(key, spreadMark)
}

func itemOf(c stretch.Chain) Item {
	return Item{Label: Label{IDs: c.IDs(), Previous: [8]byte(c.Previous[:]), Head: [8]byte(c.Head[:]), BodyBytes: uint32(c.BodyBytes())}}
}

func parseItem(key string, recordBytes int) (it Item, ok bool) {
	if !IsKey(key) {
		return it, false
	}
	_, err := binary.Decode([]byte(key[len(keyPrefix):]), binary.BigEndian, &it.Label)
	it.came = arrivals(key[keyLength : len(key)-(len(key)-keyLength)%arrivalBytes])
	it.Spread, it.size = IsSpreadKey(key), it.sizeWith(recordBytes)
	return it, err == nil && it.IDs.Valid()
}

func (it Item) key() string {
	key, _ := binary.Append([]byte(keyPrefix), binary.BigEndian, it.Label) // every field has a fixed size, so it cannot fail
	if key = append(key, it.came...); it.Spread {
		return string(key) + spreadMark
	}
	return string(key)
}

// Size is the room that the stretch takes on the disk.
func (it Item) Size() int64 { return it.size }

func (it Item) is(other Item) bool {
	return it.Label == other.Label && it.Spread == other.Spread && it.came == other.came
}

// covers gives those of some stretches whose ids are all among this one's.
func (it Item) covers(items []Item) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(other Item) bool { return !stretch.Ranges{it.IDs}.Covers(other.IDs) })
}

// bulky reports whether the stretch is of large bodies, which travel apart from other writes.
func (it Item) bulky() bool { return int(it.BodyBytes) >= it.IDs.Len()*event.LeastPicture }

func (it Item) compare(other Item) int {
	if order := it.IDs.At(it.IDs.From).Compare(other.IDs.At(other.IDs.From)); order != 0 || it.is(other) {
		return order
	}
	return strings.Compare(it.key(), other.key())
}

func (it Item) sizeWith(recordBytes int) int64 {
	return int64(keyLength + len(it.came) + recordBytes + store.Overhead)
}

func rangesOf(items []Item) stretch.Ranges {
	ranges := make([]stretch.Range, len(items))
	for i, it := range items {
		ranges[i] = it.IDs
	}
	return stretch.RangesOf(ranges...)
}
