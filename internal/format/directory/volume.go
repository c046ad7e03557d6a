package directory

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// VolumePages is the most pages in a volume. A term's first volume starts at its first page, and the rest follow on.
const VolumePages = 16

// maxInflated bounds what a part's data may unpack to.
const maxInflated = 32 << 20

var errMalformed = errors.New("a malformed part of the directory")

// A Tag stands for a chart in a volume. Two charts with one tag are each listed in the pages of both.
type Tag uint32

// TagOf is the first four bytes of the SHA-256 of an entity's encoding. All that must be read together, such as the
// spellings of one wristband, must be given as the same entity.
func TagOf(entity event.Entity) Tag {
	sum := event.Digest(pack.Encode([]string{entity.Type, entity.Key}))
	return Tag(binary.BigEndian.Uint32(sum[:]))
}

// Bounds is the most that the volume with a position can cover.
func Bounds(at event.Position) event.Span {
	size := uint64(event.Position{Term: at.Term, Seq: 1}.Page().Len()) * VolumePages
	before := uint64(at.Seq-1) / size * size
	return event.Span{Term: at.Term, From: uint32(before + 1), To: uint32(min(before+size, uint64(event.MaxSeq)))}
}

// A volume is the charts in a span.
type volume struct {
	span  event.Span
	tags  []Tag    // in order
	pages []uint16 // for each tag, a bit for each page that it is in, from the lowest

	fingerprints Fingerprints
}

// packVolume gives the start of the data of the volume of a span, which is its charts.
func packVolume(span event.Span, chartsIn func(page event.Span) []Tag) []byte {
	var listed []uint64 // a tag, and then a bit for a page
	for i, page := range (event.Spans{span}).Pages() {
		for _, tag := range chartsIn(page) {
			listed = append(listed, uint64(tag)<<VolumePages|1<<i)
		}
	}
	slices.Sort(listed)
	// The masks are kept apart from the tags, which are random, so that they deflate.
	var steps, masks []byte
	var last uint64
	for len(listed) > 0 {
		tag, pages := listed[0]>>VolumePages, uint16(0)
		for ; len(listed) > 0 && listed[0]>>VolumePages == tag; listed = listed[1:] {
			pages |= uint16(listed[0])
		}
		steps = binary.AppendUvarint(steps, tag-last)
		masks = binary.BigEndian.AppendUint16(masks, pages)
		last = tag
	}
	return pack.Encode(packedVolume{Steps: steps, Masks: pack.Deflate(masks)})
}

type packedVolume struct {
	_     struct{} `cbor:",toarray"`
	Steps []byte   // from each tag to the next, as varints
	Masks []byte
}

func openVolume(p Part) (*volume, error) {
	var packed packedVolume
	rest, err := pack.DecodeFirst(p.Data, &packed)
	if err != nil {
		return nil, err
	}
	masks, err := pack.Inflate(packed.Masks, maxInflated)
	if err != nil {
		return nil, err
	}
	v := &volume{span: p.Name.Span[0]}
	steps := packed.Steps
	var tag uint64
	for ; len(masks) >= 2; masks = masks[2:] {
		step, n := binary.Uvarint(steps)
		if n <= 0 || step > math.MaxUint32-tag {
			return nil, errMalformed
		}
		steps = steps[n:]
		tag += step
		v.tags = append(v.tags, Tag(tag))
		v.pages = append(v.pages, binary.BigEndian.Uint16(masks))
	}
	if bounds := Bounds(v.span.First()); len(steps)+len(masks) > 0 || bounds.From != v.span.From || !bounds.Covers(v.span) {
		return nil, errMalformed
	}
	v.fingerprints, err = openFingerprints(v.span, rest)
	return v, err
}

// listed is the positions of the pages that a chart may be in.
func (v *volume) listed(tag Tag) (pages []event.Span) {
	at, found := slices.BinarySearch(v.tags, tag)
	if !found {
		return nil
	}
	for i, page := range slices.Collect(event.Spans{v.span}.ByPage()) {
		if v.pages[at]&(1<<i) != 0 {
			pages = append(pages, page)
		}
	}
	return pages
}
