package sorted

import (
	"crypto/sha256"
	"encoding/binary"
)

// With these, a filter wrongly claims about one absent key in 300.
const (
	bitsPerKey = 12
	probes     = 8
)

// A filter is a Bloom filter of a table's keys. It spares a look-up the reading of tables that lack its key.
type filter []byte

func hashOf(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.LittleEndian.Uint64(sum[:])
}

func newFilter(hashes []uint64) filter {
	f := make(filter, len(hashes)*bitsPerKey/8+1)
	for _, hash := range hashes {
		for n := range uint64(probes) {
			at, mask := f.probe(hash, n)
			f[at] |= mask
		}
	}
	return f
}

func (f filter) mayHave(hash uint64) bool {
	for n := range uint64(probes) {
		if at, mask := f.probe(hash, n); f[at]&mask == 0 {
			return false
		}
	}
	return true
}

// probe gives a key's nth bit, by double hashing with the two halves of its hash.
func (f filter) probe(hash, n uint64) (at uint64, mask byte) {
	bit := (hash&0xffffffff + n*(hash>>32)) % (uint64(len(f)) * 8)
	return bit / 8, 1 << (bit % 8)
}
