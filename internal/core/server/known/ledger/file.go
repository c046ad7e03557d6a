package ledger

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A file is what stays in memory of one file in the file cache.
type file struct {
	name     string
	size     int
	contents section
	inflated uint32 // the bytes of its rows
}

func (s *summary) file(name string) file {
	return file{name: name, size: s.fileSize, contents: s.Contents, inflated: s.Inflated}
}

// bounds is where a group lies among the inflated blocks.
func (c *contents) bounds(group uint32) (from, to uint32) {
	if group > 0 {
		from = c.Ends[group-1]
	}
	return from, c.Ends[group]
}

// blockBuffers spares a reader of many short charts an allocation of a block for each page of each.
var blockBuffers = sync.Pool{New: func() any { return new([blockSize]byte) }}

// readGroup gives one group's rows, in memory of their own.
func (c *contents) readGroup(fileCache store.FileCache, group uint32) ([]byte, error) {
	from, to := c.bounds(group)
	if from == to {
		return nil, nil
	}
	i, _ := slices.BinarySearchFunc(c.Blocks, to, func(b block, to uint32) int { return cmp.Compare(b.InflatedEnd, to) })
	var before block
	if i > 0 {
		before = c.Blocks[i-1]
	}
	data, err := fileCache.Read(c.file, int(before.End), int(c.Blocks[i].End-before.End))
	if err != nil {
		return nil, err
	}
	buffer, _ := blockBuffers.Get().(*[blockSize]byte)
	defer blockBuffers.Put(buffer)
	data, err = inflate(buffer[:], data, c.Blocks[i].Sum)
	if err != nil || from < before.InflatedEnd || len(data) != int(c.Blocks[i].InflatedEnd-before.InflatedEnd) {
		return nil, store.ErrDamaged
	}
	rows := data[from-before.InflatedEnd : to-before.InflatedEnd]
	if len(data) <= len(buffer) {
		rows = bytes.Clone(rows)
	}
	return rows, nil
}

// readAll inflates every block into a buffer, which it grows if need be. It reads a piece at a time, so that a page
// of photos is not in memory twice.
func (c *contents) readAll(fileCache store.FileCache, buffer []byte) ([]byte, error) {
	if len(c.Blocks) == 0 {
		return buffer[:0], nil
	}
	last := c.Blocks[len(c.Blocks)-1]
	buffer = slices.Grow(buffer[:0], int(last.InflatedEnd))[:last.InflatedEnd]
	var before block
	var unread []byte // what is left of the last piece
	for i, b := range c.Blocks {
		if len(unread) == 0 {
			var err error
			if unread, err = fileCache.Read(c.file, int(before.End), pieceLength(c.Blocks[i:], before.End)); err != nil {
				return nil, err
			}
		}
		packed := unread[:b.End-before.End]
		unread = unread[len(packed):]
		place := buffer[before.InflatedEnd:b.InflatedEnd:b.InflatedEnd]
		if inflated, err := inflate(place, packed, b.Sum); err != nil || len(inflated) != len(place) {
			return nil, store.ErrDamaged
		}
		before = b
	}
	return buffer, nil
}

// pieceLength is how many bytes to read at once, from the start of the first of some blocks to the end of a later one.
func pieceLength(blocks []block, start uint32) int {
	const enough = 1 << 20
	i, _ := slices.BinarySearchFunc(blocks, start+enough, func(b block, end uint32) int { return cmp.Compare(b.End, end) })
	return int(blocks[min(i, len(blocks)-1)].End - start)
}

// inflatedBytes is the memory that the file takes when it is read whole. It is zero for no file.
func (f *file) inflatedBytes() int {
	if f == nil {
		return 0
	}
	return int(f.inflated)
}

// A fileWriter gathers groups into blocks, and writes those out in pieces, so that a file is never all in memory.
type fileWriter struct {
	to       io.Writer
	contents *contents // its Ends and Blocks are filled in
	last     block
	rows     []byte // of the block that is being gathered; the caller appends to it
	piece    []byte // finished blocks
	err      error
}

func (w *fileWriter) start(to io.Writer, c *contents) {
	*w = fileWriter{to: to, contents: c, rows: w.rows[:0], piece: w.piece[:0]}
}

// startGroup is told the size of the next group. One that would overfill the block starts another, so that the reader
// of a short chart never inflates a long one.
func (w *fileWriter) startGroup(size int) {
	if len(w.rows) > 0 && len(w.rows)+size > blockSize {
		w.endBlock()
	}
	w.contents.Ends = append(w.contents.Ends, w.last.InflatedEnd+uint32(len(w.rows)+size))
}

func (w *fileWriter) endBlock() {
	const pieceSize = 256 << 10
	w.piece = slices.Grow(w.piece, s2.MaxEncodedLen(len(w.rows)))
	packed := s2.Encode(w.piece[len(w.piece):cap(w.piece)], w.rows)
	w.last.End += uint32(len(packed))
	w.last.InflatedEnd += uint32(len(w.rows))
	w.last.Sum = crc32.Checksum(packed, castagnoli)
	w.contents.Blocks = append(w.contents.Blocks, w.last)
	w.piece = w.piece[:len(w.piece)+len(packed)]
	w.rows = w.rows[:0]
	if len(w.piece) >= pieceSize {
		w.flush()
	}
}

func (w *fileWriter) flush() {
	if w.err == nil {
		_, w.err = w.to.Write(w.piece)
	}
	w.piece = w.piece[:0]
}

// finish ends the file with its table of contents and its summary, which it completes.
func (w *fileWriter) finish(s *summary) error {
	if len(w.rows) > 0 {
		w.endBlock()
	}
	table := pack.Encode(w.contents)
	s.Contents = section{Start: w.last.End, Length: uint32(len(table)), Sum: crc32.Checksum(table, castagnoli)}
	s.Inflated = w.last.InflatedEnd
	ending := encodeEnding(s)
	s.fileSize = int(w.last.End) + len(table) + len(ending)
	w.piece = append(append(w.piece, table...), ending...)
	w.flush()
	return w.err
}
