package diskstore

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"os"
	"regexp"
	"slices"
	"strconv"
)

// formatVersion ends each segment's name. A segment has no header, so no one spot of damage can spoil it all.
const formatVersion = "1"

var segmentName = regexp.MustCompile(`^([0-9a-f]{8})-([0-9a-f]{16})\.v([0-9]+)$`)

// A label names a segment. Records are in order of segment number, then offset.
type label struct {
	number uint32
	salt   salt
}

func (l label) name() string { return fmt.Sprintf("%08x-%x.v%s", l.number, l.salt, formatVersion) }

// listSegments returns the segments in a folder, in order. Other files are left alone.
func listSegments(dir string) (labels []label, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		match := segmentName.FindStringSubmatch(file.Name())
		if match == nil {
			continue
		}
		if match[3] != formatVersion {
			return nil, fmt.Errorf("%s is in format %s, and this program reads format %s: use a newer one", dir, match[3], formatVersion)
		}
		number, _ := strconv.ParseUint(match[1], 16, 32)
		raw, _ := hex.DecodeString(match[2])
		labels = append(labels, label{uint32(number), salt(raw)})
	}
	return labels, err
}

// A segment is one file of the log.
type segment struct {
	label
	size       int64          // synced bytes
	live       int64          // bytes of the puts that the index points to
	tombstones map[span]int64 // bytes of tombstones, by what they overrule
	damaged    bool           // it takes no more records, and is the next to be compacted
	unread     bool           // it gave read errors when its owner opened it, so its file is never removed
	emptied    bool           // what could be read of such a one has been copied out
	hasDead    bool           // some put in it has been deleted or replaced
	purging    bool           // it is to be compacted for that reason, however little that frees
	leaving    bool           // its file is about to be removed
	readFault  error          // why the last scrub of it could not read it
}

// A span is the first and last segment that may hold a put of some key.
type span struct{ first, last uint32 }

const spanSize = 8

func (s span) bytes() []byte { return order.AppendUint32(order.AppendUint32(nil, s.first), s.last) }

func spanOf(value []byte) span { return span{order.Uint32(value), order.Uint32(value[4:])} }

// A place is where a key's durable value lies.
type place struct {
	segment *segment
	off     uint32
	length  uint32 // of the value
	since   uint32 // no earlier segment holds a put of the key that lacks a tombstone
	sum     uint32 // the value's checksum
}

// An index knows the durable state: the segments, and the place of every key.
type index struct {
	segments []*segment // in order
	places   map[string]place
	size     int64
	live     int64

	newest      newest
	revertible  func(key string) bool // as in Options
	vital       vital
	isVital     func(key string) bool // likewise
	spillable   func(key string) bool // likewise
	spilled     int64                 // the sound bytes of the file of spilled values
	spilledSums map[string]uint32     // the checksum of each key's last value there
	remembered  remembered
}

// apply takes note of a record that is durable at offset off of a segment.
func (x *index) apply(seg *segment, off int64, r record) {
	if r.isDivider() {
		return
	}
	x.noteVital(r)
	since := seg.number
	old, had := x.places[r.key]
	if had {
		since = old.since
		x.forget(r.key)
	}
	if r.kind == kindPut {
		at := place{seg, uint32(off), uint32(len(r.value)), since, crc32.Checksum(r.value, castagnoli)}
		x.places[r.key] = at
		x.remembered.offer(r.key, r.value)
		x.count(seg, r.size())
		x.notePut(r.key, at.sum, had && old.sum != at.sum)
		return
	}
	delete(x.newest, hashOf(r.key))
	if seg.tombstones == nil {
		seg.tombstones = map[span]int64{}
	}
	seg.tombstones[spanOf(r.value)] += r.size()
}

// forget takes a key out of the index.
func (x *index) forget(key string) {
	if old, ok := x.places[key]; ok {
		old.segment.hasDead = true
		x.count(old.segment, -recordSize(key, int(old.length)))
		delete(x.places, key)
		x.remembered.drop(key)
	}
}

func (x *index) count(seg *segment, live int64) {
	seg.live += live
	x.live += live
}

// needed reports whether a tombstone in seg still overrules a put in some other segment.
func (x *index) needed(seg *segment, s span) bool {
	i, _ := slices.BinarySearchFunc(x.segments, s.first, func(g *segment, n uint32) int { return cmp.Compare(g.number, n) })
	return i < len(x.segments) && x.segments[i] != seg && x.segments[i].number <= s.last
}

// garbage is how many bytes compacting a segment would free.
func (x *index) garbage(seg *segment) int64 {
	free := seg.size - seg.live
	for s, bytes := range seg.tombstones {
		if x.needed(seg, s) {
			free -= bytes
		}
	}
	return free
}
