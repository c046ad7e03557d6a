package post

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// Topics is a set of them as it is sent, which loses their order. A ward has thousands, and every phone sends them at once
// when its relay changes.
//
// The topics of one name differ only in their low bits, and most names come with the same of those. So names are grouped
// by that pattern, and each is written as its distance from the last. A chart then takes three bytes.
type Topics []Topic

// maxTopics is more than any message may have.
const maxTopics = 1 << 16

// MarshalBinary gives the set's bytes.
func (set Topics) MarshalBinary() (b []byte, _ error) {
	patterns := map[Topic]uint16{}
	for _, t := range set {
		patterns[t>>lowBits] |= 1 << (t % (1 << lowBits))
	}
	groups := map[uint16][]Topic{}
	for _, name := range slices.Sorted(maps.Keys(patterns)) {
		groups[patterns[name]] = append(groups[patterns[name]], name)
	}
	for _, pattern := range slices.Sorted(maps.Keys(groups)) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(pattern)), uint64(len(groups[pattern])))
		var last Topic
		for _, name := range groups[pattern] {
			b, last = binary.AppendUvarint(b, uint64(name-last)), name
		}
	}
	return b, nil
}

// UnmarshalBinary reads them back.
func (set *Topics) UnmarshalBinary(b []byte) error {
	r := numbers{rest: b}
	for *set = nil; len(r.rest) > 0; {
		pattern, name := r.next(math.MaxUint16), uint64(0)
		for names := r.next(maxTopics); names > 0 && r.err == nil; names-- {
			name += r.next(math.MaxUint32>>lowBits - name)
			for low := range Topic(1 << lowBits) {
				if pattern&(1<<low) != 0 {
					*set = append(*set, Topic(name)<<lowBits|low)
				}
			}
			if len(*set) > maxTopics {
				return ErrMalformed
			}
		}
	}
	return r.err
}
