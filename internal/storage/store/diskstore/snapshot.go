package diskstore

import (
	"hash/crc32"
	"math"
	"os"
	"slices"
	"time"

	"lifeboat/internal/model/pack"
)

// A snapshot is a copy of the index at one moment, so that a start need replay only what has been written since.
// It is a cache: one that is damaged, or does not fit the folder, is ignored, and the whole log is replayed.
// Like the log's headers, it has keys, lengths and checksums, and no value.
type snapshot struct {
	_        struct{} `cbor:",toarray"`
	Segments []segmentSnapshot
	Newest   newest
}

type segmentSnapshot struct {
	_          struct{} `cbor:",toarray"`
	Number     uint32
	Salt       salt
	Size       int64
	HasDead    bool
	Tombstones map[uint64]int64 // by the two ends of their spans
	Places     []byte           // for each live put, placeSize bytes and then its key
}

const (
	snapshotName  = "index1"
	snapshotDraft = "index1.new"
	placeSize     = 17
	// snapshotEvery keeps snapshots from slowing a rebuild, which fills a segment every second or two.
	snapshotEvery = 10 * time.Second
)

func (x *index) encodeSnapshot() []byte {
	places := map[*segment][]byte{}
	for key, at := range x.places {
		b := places[at.segment]
		for _, number := range [...]uint32{at.off, at.length, at.since, at.sum} {
			b = order.AppendUint32(b, number)
		}
		places[at.segment] = append(append(b, byte(len(key))), key...)
	}
	snap := snapshot{Newest: x.newest}
	for _, seg := range x.segments {
		tombstones := map[uint64]int64{}
		for overruled, bytes := range seg.tombstones {
			tombstones[order.Uint64(overruled.bytes())] = bytes
		}
		snap.Segments = append(snap.Segments, segmentSnapshot{
			Number: seg.number, Salt: seg.salt, Size: seg.size, HasDead: seg.hasDead, Tombstones: tombstones, Places: places[seg],
		})
	}
	data := pack.Encode(snap)
	return order.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// saveSnapshot writes one if the log has moved on to another segment since the last, and that is at least so old.
// The caller holds the writing lock.
func (s *Store) saveSnapshot(age time.Duration) {
	if !s.usesSnapshots(s.index.size) || s.number == s.snapshotNumber || time.Since(s.snapshotAt) < age {
		return
	}
	s.mu.RLock()
	// A snapshot would hide the damage from the next start.
	unsound := slices.ContainsFunc(s.index.segments, func(seg *segment) bool { return seg.damaged || seg.leaving })
	s.mu.RUnlock()
	if unsound {
		return
	}
	s.snapshotAt = time.Now()
	if s.folder.replace(snapshotName, snapshotDraft, s.index.encodeSnapshot()) == nil {
		s.snapshotNumber = s.number
	}
}

func (s *Store) usesSnapshots(size int64) bool {
	return s.lock != nil && s.snapshotFrom > 0 && size >= s.snapshotFrom && s.index.isVital == nil
}

// readSnapshot returns one that fits the folder, or an empty one. It fits if the log up to its last segment has changed
// only by that segment's growing, and by the compaction of others. The manifest tells a compacted segment from a lost one.
func (s *Store) readSnapshot(labels []label, m manifest) (snap snapshot) {
	if !s.usesSnapshots(s.snapshotFrom) || m.synced == nil {
		return snapshot{}
	}
	data, _ := os.ReadFile(s.folder.path(snapshotName))
	end := len(data) - crc32.Size
	if end < 0 || order.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) || pack.DecodeStored(data[:end], &snap) != nil {
		return snapshot{}
	}
	for i, seg := range snap.Segments {
		l := label{seg.Number, seg.Salt}
		if len(labels) == 0 || labels[0].number > l.number {
			if _, expected := m.synced[l]; expected {
				return snapshot{}
			}
			continue
		}
		info, err := os.Stat(s.folder.path(l.name()))
		if labels[0] != l || err != nil || info.Size() < seg.Size || info.Size() > seg.Size && i < len(snap.Segments)-1 {
			return snapshot{}
		}
		labels = labels[1:]
	}
	return snap
}

// restore fills the index's places from a snapshot, and returns its segments. Some may since have been compacted.
func (x *index) restore(snap snapshot) map[label]*segment {
	segments := map[label]*segment{}
	for _, saved := range snap.Segments {
		seg := &segment{label: label{saved.Number, saved.Salt}, size: saved.Size, hasDead: saved.HasDead, tombstones: map[span]int64{}}
		for overruled, bytes := range saved.Tombstones {
			seg.tombstones[spanOf(order.AppendUint64(nil, overruled))] = bytes
		}
		for b := saved.Places; len(b) > 0; {
			key := string(b[placeSize:][:b[placeSize-1]])
			at := place{segment: seg, off: order.Uint32(b), length: order.Uint32(b[4:]), since: order.Uint32(b[8:]), sum: order.Uint32(b[12:])}
			x.places[key] = at
			x.count(seg, recordSize(key, int(at.length)))
			b = b[placeSize+len(key):]
		}
		segments[seg.label] = seg
	}
	for key, sum := range snap.Newest {
		x.newest[key] = sum
	}
	return segments
}

// dropCompacted forgets the keys that are still placed in segments which have gone. Compaction moves every live put, so
// those keys were deleted, by tombstones that have since gone too.
//
// A tombstone in such a segment may have left its duty to a key that was put again. The snapshot does not say which, so the
// next tombstone of every key reaches back as far as any of those did.
func (x *index) dropCompacted(gone map[label]*segment) {
	if len(gone) == 0 {
		return
	}
	since := uint32(math.MaxUint32)
	for _, seg := range gone {
		for overruled := range seg.tombstones {
			since = min(since, overruled.first)
		}
	}
	for key, at := range x.places {
		if gone[at.segment.label] != nil {
			x.forget(key)
			delete(x.newest, hashOf(key))
		} else if since < at.since {
			at.since = since
			x.places[key] = at
		}
	}
}
