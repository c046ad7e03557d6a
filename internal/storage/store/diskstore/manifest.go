package diskstore

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
)

// The manifest says how much of each segment was synced. It is written after the fact and in place,
// so after a crash it may be stale or unreadable, but never ahead. It gives no value. It tells a lost
// file or a cut tail, which is damage, from a write that never finished, which is not; and see replaced.go.
const (
	manifestName  = "synced"
	manifestHead  = 8
	manifestEntry = 16
)

// A manifest is one that has been read. It says nothing if there was none, or if it does not check.
type manifest struct {
	absent bool            // there is no such file, or only an empty one
	synced map[label]int64 // the length of each segment
	newest newest
	vital  vital
}

func encodeManifest(x *index) []byte {
	buf := make([]byte, manifestHead, manifestSize(len(x.segments))+x.newest.size())
	for _, seg := range x.segments {
		if seg.size > 0 && !seg.leaving {
			buf = append(order.AppendUint32(buf, seg.number), seg.salt[:]...)
			buf = order.AppendUint32(buf, uint32(seg.size))
		}
	}
	order.PutUint32(buf[4:], uint32(len(buf)))
	order.PutUint32(buf, crc32.Checksum(buf[4:], castagnoli))
	return x.vital.appendTo(x.newest.appendTo(buf))
}

func manifestSize(segments int) int64 { return int64(manifestHead + segments*manifestEntry) }

// readManifest waits for a read error to pass, since an owner soon writes over the manifest.
func (s *Store) readManifest() manifest {
	buf, err := os.ReadFile(s.folder.path(manifestName))
	for err != nil && !errors.Is(err, fs.ErrNotExist) && s.awaitDisk() {
		buf, err = os.ReadFile(s.folder.path(manifestName))
	}
	if err != nil || len(buf) < manifestHead {
		return manifest{absent: len(buf) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist))}
	}
	end := int64(order.Uint32(buf[4:]))
	if end < manifestHead || end > int64(len(buf)) || order.Uint32(buf) != crc32.Checksum(buf[4:end], castagnoli) {
		return manifest{}
	}
	synced := map[label]int64{}
	for rest := buf[manifestHead:end]; len(rest) >= manifestEntry; rest = rest[manifestEntry:] {
		synced[label{order.Uint32(rest), salt(rest[4:])}] = int64(order.Uint32(rest[12:]))
	}
	replaced := newestIn(buf, end)
	return manifest{synced: synced, newest: replaced, vital: vitalIn(buf, end+replaced.size())}
}

// sectionAt is the items of the section at an offset, which has their count before them and a checksum after. It is nil
// if there is none that checks.
func sectionAt(manifest []byte, start, itemSize int64) []byte {
	if int64(len(manifest)) < start+4 {
		return nil
	}
	end := start + 4 + int64(order.Uint32(manifest[start:]))*itemSize
	if int64(len(manifest)) < end+4 || order.Uint32(manifest[end:]) != crc32.Checksum(manifest[4:end], castagnoli) {
		return nil
	}
	return manifest[start+4 : end]
}

// isBefore reports whether a record was written after the manifest.
func (m manifest) isBefore(at place) bool { return int64(at.off) >= m.synced[at.segment.label] }
