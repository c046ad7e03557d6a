package diskstore

import (
	"hash/crc32"
	"hash/fnv"

	"lifeboat/internal/storage/store"
)

// A record's key is in its header, so once that is destroyed the log cannot say which key had a newer value. The manifest,
// which is another file, therefore has the checksum of the newest value of each key that has had an older one.

// newest is those checksums, by a hash of the key.
type newest map[uint64]uint32

const newestEntry = 12

func hashOf(key string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(key))
	return h.Sum64()
}

// appendTo adds the list to the rest of a manifest. Its checksum continues from that, which an earlier release may rewrite.
func (n newest) appendTo(manifest []byte) []byte {
	manifest = order.AppendUint32(manifest, uint32(len(n)))
	for key, sum := range n {
		manifest = order.AppendUint32(order.AppendUint64(manifest, key), sum)
	}
	return order.AppendUint32(manifest, crc32.Checksum(manifest[4:], castagnoli))
}

func (n newest) size() int64 { return int64(8 + len(n)*newestEntry) }

// newestIn reads the list that starts at an offset of a manifest, if there is one and it checks.
func newestIn(manifest []byte, start int64) newest {
	n := newest{}
	for rest := sectionAt(manifest, start, newestEntry); len(rest) > 0; rest = rest[newestEntry:] {
		n[order.Uint64(rest)] = order.Uint32(rest[8:])
	}
	return n
}

// hideUncovered treats as damaged each key whose value is not the newest that the manifest knew of. Where the newest may
// be in a part that cannot be read, the key is only put out of sight, and the next manifest goes on knowing it.
func (s *Store) hideUncovered(m manifest, unread bool) {
	for key, at := range s.index.places {
		sum, listed := m.newest[hashOf(key)]
		_, queued := s.queue.find(key)
		if !listed || queued || sum == at.sum || m.isBefore(at) {
			continue
		}
		s.report(at.segment, store.DamagedRecord(key))
		if s.lock != nil && !unread {
			s.Delete(key)
		} else {
			s.index.forget(key)
		}
		s.index.newest[hashOf(key)] = sum
	}
}

// notePut takes the checksum of a key's durable value, and whether that has just replaced another.
func (x *index) notePut(key string, sum uint32, replaces bool) {
	if x.spillable != nil && x.spillable(key) {
		return // its newest value is known in full, and such keys are too many to list
	}
	_, listed := x.newest[hashOf(key)]
	if listed || replaces && (x.revertible == nil || !x.revertible(key)) {
		x.newest[hashOf(key)] = sum
	}
}
