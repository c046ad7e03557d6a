package diskstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
)

// Where each field of a record's header starts. The key and the value follow it.
const (
	atHeadSum  = 8 // after the segment's salt
	atValueSum = 12
	atValueLen = 16
	atKind     = 20
	atKeyLen   = 21
	headerSize = 22
)

const (
	kindPut       = 1
	kindTombstone = 2

	maxKey = math.MaxUint8
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A salt is drawn for each segment, and starts each of its records. Nobody who supplies a value knows it.
type salt [8]byte

// A record is a put or a tombstone. A tombstone's value is the span of segments that it overrules.
type record struct {
	kind  byte
	key   string
	value []byte
}

func (r record) size() int64 { return recordSize(r.key, len(r.value)) }

func recordSize(key string, n int) int64 { return int64(headerSize + len(key) + n) }

// appendRecord encodes a record that will lie at offset off of its segment.
func appendRecord(buf []byte, s salt, off int64, r record) []byte {
	start := len(buf)
	buf = append(buf, s[:]...)
	buf = order.AppendUint32(buf, 0)
	buf = order.AppendUint32(buf, crc32.Checksum(r.value, castagnoli))
	buf = order.AppendUint32(buf, uint32(len(r.value)))
	buf = append(append(buf, r.kind, byte(len(r.key))), r.key...)
	order.PutUint32(buf[start+atHeadSum:], headSum(off, buf[start+atValueSum:]))
	return append(buf, r.value...)
}

// headSum covers the rest of the header and the key. It starts from the record's offset,
// so that a true record is worthless anywhere else, as inside a value.
func headSum(off int64, rest []byte) uint32 { return crc32.Update(uint32(off), castagnoli, rest) }

// A piece is a stretch of a segment: a whole record, a record with only its header and key intact,
// or noise, whose kind is zero.
type piece struct {
	record
	off, end int64
	whole    bool
}

// parse reads the record at the start of data, which lies at offset off. The value is not copied.
func parse(data []byte, s salt, off int64) (piece, bool) {
	if len(data) < headerSize || salt(data) != s {
		return piece{}, false
	}
	keyEnd := headerSize + int(data[atKeyLen])
	if len(data) < keyEnd || order.Uint32(data[atHeadSum:]) != headSum(off, data[atValueSum:keyEnd]) {
		return piece{}, false
	}
	size := int64(keyEnd) + int64(order.Uint32(data[atValueLen:]))
	end := min(size, int64(len(data)))
	p := piece{record: record{data[atKind], string(data[headerSize:keyEnd]), data[keyEnd:end]}, off: off, end: off + end}
	p.whole = end == size && order.Uint32(data[atValueSum:]) == crc32.Checksum(p.value, castagnoli)
	return p, p.kind == kindPut || p.kind == kindTombstone && size == recordSize(p.key, spanSize)
}

// pieces walks a whole segment. After noise it finds its footing again at the next salt.
func pieces(data []byte, s salt) iter.Seq[piece] { return piecesFrom(data, s, 0) }

// piecesFrom starts at the offset of a record.
func piecesFrom(data []byte, s salt, start int64) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for off := start; off < int64(len(data)); {
			p, ok := parse(data[off:], s, off)
			if !ok {
				p = piece{off: off, end: int64(len(data))}
				if i := bytes.Index(data[off+1:], s[:]); i >= 0 {
					p.end = off + 1 + int64(i)
				}
			}
			if !yield(p) {
				return
			}
			off = p.end
		}
	}
}
