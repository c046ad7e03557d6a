package runstore

import (
	"crypto/sha256"
	"encoding/binary"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const keyPrefix = 'r'

// An Item describes one stored run. All of it but Size is in the key, so a store's listing says what is held.
type Item struct {
	Key    string
	Span   event.Span
	Parts  run.Parts
	Time   int64 // the last entry's stamp, in Unix seconds
	Seal   uint64
	Signer event.Term
	Size   int // on disk
}

type keyFields struct {
	Prefix byte
	Span   event.Span
	Parts  run.Parts
	Time   int64
	Seal   uint64
	Signer event.Term
}

func keyOf(r *run.Run) string {
	key, _ := binary.Append(nil, binary.BigEndian, keyFields{keyPrefix, r.Seal.Span(), r.Parts(), r.Seal.Time, r.Seal.ID(), r.Seal.Signer()})
	if r.Slice != nil {
		sum := sha256.Sum256(pack.Encode(r.Slice))
		key = append(key, sum[:8]...)
	} else if r.Parts().Has(run.Whole) {
		for _, place := range r.Omitted() {
			key = binary.BigEndian.AppendUint16(key, place)
		}
	}
	return string(key)
}

// ItemOf describes a run, but for its size.
func ItemOf(r run.Run) Item {
	it, _ := itemOf(keyOf(&r), 0)
	return it
}

// WithoutRest describes the same run before its ordinary bodies had come, but for its size.
func (it Item) WithoutRest() Item {
	key, _ := binary.Append(nil, binary.BigEndian, keyFields{keyPrefix, it.Span, it.Parts &^ run.Rest, it.Time, it.Seal, it.Signer})
	earlier, _ := itemOf(string(key), 0)
	return earlier
}

// IsKey reports whether a store's key is that of a run.
func IsKey(key string) bool { return key != "" && key[0] == keyPrefix }

func itemOf(key string, size int) (Item, bool) {
	var f keyFields
	if !IsKey(key) {
		return Item{}, false
	}
	if _, err := binary.Decode([]byte(key), binary.BigEndian, &f); err != nil || !f.Span.Valid() {
		return Item{}, false
	}
	return Item{Key: key, Span: f.Span, Parts: f.Parts, Time: f.Time, Seal: f.Seal, Signer: f.Signer, Size: len(key) + size + store.Overhead}, true
}

// mostBytes is somewhat less than one transfer can carry.
const mostBytes = 44 << 20

// IsOversize reports whether the item is too large to be sent. Earlier releases could make such a page, of long names.
func (it Item) IsOversize() bool { return it.Size > mostBytes }

// replaces reports whether this item has all that other has, so that other need not be kept.
func (it Item) replaces(other Item) bool {
	switch {
	case it.IsOversize():
		return it.Key == other.Key
	case !it.Span.Covers(other.Span):
		return false
	case other.IsLarge():
		return it.IsLarge()
	case it.Parts.Has(run.Whole):
		return it.Parts.Has(other.Parts&run.Paged) && !other.mayFill(it)
	case other.Parts.Has(run.Sliced):
		return it.Key == other.Key
	default:
		return it.Seal == other.Seal && it.Parts.Has(other.Parts)
	}
}

// mayFill reports whether the item may have a body that a whole page leaves out.
func (it Item) mayFill(page Item) bool {
	slice := it.Parts.Has(run.Sliced) && it.Seal != page.Seal
	return (slice || it.Parts.Has(run.Whole)) && it.CarriesAny(page.Omitted())
}

// Holdings is what a set of runs holds, by position.
type Holdings struct {
	_         struct{}    `cbor:",toarray"`
	Index     event.Spans // entries are named
	Essential event.Spans // and the essential bodies are held
	Whole     event.Spans // and all bodies are held
	Sliced    event.Spans // some charts are held
	Paged     event.Spans // the run that names the entries is a page
}

// Sum adds up items, which must be in order.
func Sum(items []Item) (h Holdings) {
	var carried []event.Span // by the pages that leave bodies out, whose stretches need not come in order
	for _, it := range items {
		parts := it.Parts
		if parts.Has(run.Whole | run.Paged | run.Apart) {
			carried = append(carried, it.Carries()...)
			parts &^= run.Rest
		}
		h.each(parts, func(set *event.Spans) { *set = set.Extend(it.Span) })
	}
	if len(carried) > 0 {
		h.Whole = h.Whole.Union(event.SpansOf(carried...))
	}
	return h
}

// With is the holdings with one more run.
func (h Holdings) With(span event.Span, parts run.Parts) Holdings {
	h.each(parts, func(set *event.Spans) { *set = set.Union(event.Spans{span}) })
	return h
}

func (h *Holdings) each(parts run.Parts, add func(*event.Spans)) {
	add(&h.Index)
	if parts.Has(run.Essential) {
		add(&h.Essential)
	}
	if parts.Has(run.Whole) {
		add(&h.Whole)
	}
	if parts.Has(run.Sliced) {
		add(&h.Sliced)
	}
	if parts.Has(run.Paged) {
		add(&h.Paged)
	}
}

// Union is what two sets of runs hold between them.
func (h Holdings) Union(other Holdings) Holdings {
	return Holdings{
		Index: h.Index.Union(other.Index), Essential: h.Essential.Union(other.Essential), Whole: h.Whole.Union(other.Whole),
		Sliced: h.Sliced.Union(other.Sliced), Paged: h.Paged.Union(other.Paged),
	}
}
