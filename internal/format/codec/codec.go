package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
)

// Effort says how hard an encoder works. Decoders read the output of either.
type Effort int

const (
	// Quick only copies. It is for records that stay on one disk.
	Quick Effort = iota
	// Best is for all that crosses the air.
	Best
)

// MaxEntries is the most entries in one index.
const MaxEntries = 1 << 16

// ErrTooLarge is returned when bodies pass the decoder's limit.
var ErrTooLarge = errors.New("the bodies are larger than their limit")

// The first byte of all data names its format.
const (
	stored   = 1
	zipped   = 2
	modelled = 3
	// Bodies that are modelled with their words in families. An index has too few words to gain by that.
	withFamilies = 4
	// An index that is modelled with its events' fields. One whose events have none is still written as modelled.
	withFields = 5
)

// What is worth a model, and what is too much for one.
const (
	minModelledEntries = 3
	minModelled        = 512      // bytes of bodies
	maxModelled        = 16 << 20 // bytes of bodies
	maxModelledBody    = 64 << 10
	maxValues          = 1 << 20 // these two bound an encoder's memory
	maxTokens          = 1 << 18
	// A value takes an encoder about 100 bytes, however short it is, and a server runs many encoders at once. So bodies
	// with more than the usual number, such as lists of samples, are modelled only until they have used up the spare ones.
	usualValues = 64
	spareValues = 1 << 16
)

// headroom is for the spaces that stand, for a moment, before a text and before a phrase inside it.
const headroom = 2

// EncodeIndex packs all of the entries but their bodies and positions. The positions are consecutive in one term,
// or all zero, for events that have no stamp.
func EncodeIndex(entries []event.Entry, effort Effort) []byte {
	if effort == Best && len(entries) >= minModelledEntries {
		w := newTextEncoder(modelled, event.MaxName)
		defer w.release()
		format := indexFormat(entries)
		codeIndex(w, format, entries[0].Position, entries)
		if data := w.finish([]byte{format}); data != nil {
			return data
		}
	}
	return storeIndex(entries)
}

func indexFormat(entries []event.Entry) byte {
	for i := range entries {
		if entries[i].Fields != "" {
			return withFields
		}
	}
	return modelled
}

// DecodeIndex unpacks count entries with consecutive positions from first, which is zero for events with no stamp.
// Entries may share their Entities and Seen, which must not be changed.
func DecodeIndex(data []byte, first event.Position, count int) ([]event.Entry, error) {
	return new(Scratch).DecodeIndex(data, first, count)
}

// A Scratch is memory to decode into again and again, which spares the garbage collector. The zero value is ready.
type Scratch struct {
	entries []event.Entry
	bodies  []byte
	used    bool
	shop    *workshop
}

// workshop is the Scratch's own once that has been used before, and until then nil. The shared ones are dropped by
// the collector, and pass between small jobs and large, so each page of a rebuild would grow its arrays afresh.
func (r *Scratch) workshop() *workshop {
	if r.used && (r.shop == nil || r.shop.overgrown()) {
		r.shop = new(workshop)
	}
	r.used = true
	return r.shop
}

// DecodeIndex is like the function, but overwrites the entries that it last gave.
func (r *Scratch) DecodeIndex(data []byte, first event.Position, count int) ([]event.Entry, error) {
	if len(data) == 0 || count < 0 || count > MaxEntries || int64(first.Seq)+int64(count)-1 > event.MaxSeq {
		return nil, event.ErrMalformed
	}
	if data[0] != modelled && data[0] != withFields {
		return loadIndex(data, first, count)
	}
	w := newTextDecoder(r.workshop(), modelled, data[1:], event.MaxName)
	defer w.release()
	r.entries = zeroed(r.entries, count)
	codeIndex(w, data[0], first, r.entries)
	if w.failed {
		return nil, event.ErrMalformed
	}
	return slices.Clip(r.entries), nil
}

// EncodeBodies packs the entries' bodies.
func EncodeBodies(entries []*event.Entry, effort Effort) []byte {
	size := bodyBytes(entries)
	if effort == Quick || size < minModelled {
		return storeBodies(entries)
	}
	data := modelBodies(entries)
	if data != nil && len(data) < size && (size < minZipped || zipsFarWorse(entries, size, len(data))) {
		return data
	}
	// Bodies that model badly are also slow to decode, so the model must win clearly.
	if plain := zip(storeBodies(entries)); data == nil || len(plain)-len(plain)/16 <= len(data) {
		return plain
	}
	return data
}

// DecodeBodies sets the bodies of the entries that were given to EncodeBodies, whose other fields must be as they
// were. It fails once the bodies pass limit bytes in all, and may then have set some of them.
func DecodeBodies(data []byte, entries []*event.Entry, limit int) error {
	return new(Scratch).DecodeBodies(data, entries, limit)
}

// DecodeBodies is like the function, but overwrites the bodies that it last set.
func (r *Scratch) DecodeBodies(data []byte, entries []*event.Entry, limit int) error {
	if len(data) == 0 || data[0] != modelled && data[0] != withFamilies {
		return loadBodies(data, entries, limit)
	}
	format := data[0]
	size, data, sized := cutUvarint(data[1:], maxModelled)
	apart, data, ok := cutBytes(data)
	switch {
	case !sized || !ok:
		return event.ErrMalformed
	case size > limit:
		return ErrTooLarge
	}
	r.bodies = slices.Grow(r.bodies, size+headroom)
	b := newBodyCoder(newTextDecoder(r.workshop(), format, data, size+headroom), nil, r.bodies)
	defer b.release()
	var large []*event.Entry
	for i := 0; i < len(entries) && !b.failed; i++ {
		if b.flag(&b.isApart, false) {
			large = append(large, entries[i])
		} else {
			entries[i].Body = b.body(entries[i])
		}
	}
	switch {
	case b.failed || len(b.out) != size:
		return event.ErrMalformed
	case len(large) > 0:
		return loadBodies(apart, large, limit-size)
	}
	return nil
}

// modelBodies returns nil if the bodies do not suit a model. Large ones are zipped apart.
func modelBodies(entries []*event.Entry) []byte {
	small, large, size := bySize(entries)
	if size < minModelled {
		return nil
	}
	b := newBodyCoder(newTextEncoder(withFamilies, size+headroom), newSurvey(small), make([]byte, size+headroom))
	defer b.release()
	b.survey.plan(&b.phraseBook)
	for _, e := range entries {
		if !b.failed && !b.flag(&b.isApart, b.done == len(small) || small[b.done] != e) {
			b.body(e)
		}
	}
	var apart []byte
	if len(large) > 0 {
		apart = zip(storeBodies(large))
	}
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{withFamilies}, uint64(size)), uint64(len(apart)))
	return b.finish(append(header, apart...))
}

// bySize picks the entries whose bodies fit in a model, and totals those bodies.
func bySize(entries []*event.Entry) (small, large []*event.Entry, size int) {
	spare := spareValues
	for _, e := range entries {
		extra := max(0, valuesIn(e.Body)-usualValues)
		if len(e.Body) > maxModelledBody || size+len(e.Body) > maxModelled || extra > spare {
			large = append(large, e)
		} else {
			small = append(small, e)
			size += len(e.Body)
			spare -= extra
		}
	}
	return small, large, size
}

// valuesIn is about how many values a body has, or how many numbers if it lists those in a text.
func valuesIn(body []byte) int {
	numbers := 0
	for i := 1; i < len(body); i++ {
		if traits[body[i]]&isDigit != 0 && traits[body[i-1]]&alnum == 0 {
			numbers++
		}
	}
	return max(numbers, bytes.Count(body, []byte{','}))
}
