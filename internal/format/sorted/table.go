package sorted

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// blockBytes is the size at which a block is ended. Finding one key reads a whole block.
const blockBytes = 32 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// A table is a file of compressed blocks of pairs, in order of key, and then an index of those blocks.
type table struct {
	location
	files   store.FileCache
	index   func() (*index, error) // reads it when it is first needed
	readers atomic.Int32           // open snapshots
}

// A location is what the manifest says of a table.
type location struct {
	File  string
	Size  int // of its keys and values, before compression
	Index extent
}

// An extent is a compressed part of a file.
type extent struct {
	_              struct{} `cbor:",toarray"`
	Offset, Length int
	Sum            uint32
}

type index struct {
	Blocks []block
	Keys   filter
}

type block struct {
	_    struct{} `cbor:",toarray"`
	Last []byte   // its greatest key
	At   extent
}

// from drops the blocks that end before a key.
func (x *index) from(key string) []block {
	i, _ := slices.BinarySearchFunc(x.Blocks, key, func(b block, key string) int { return strings.Compare(string(b.Last), key) })
	return x.Blocks[i:]
}

func openTable(files store.FileCache, at location) *table {
	t := &table{location: at, files: files}
	t.index = sync.OnceValues(func() (*index, error) {
		data, err := t.unpack(at.Index)
		if err != nil {
			return nil, err
		}
		var x index
		if err := pack.DecodeStored(data, &x); err != nil {
			return nil, errors.Join(ErrDamaged, err)
		}
		return &x, nil
	})
	return t
}

func (t *table) unpack(at extent) ([]byte, error) {
	data, err := t.files.Read(t.File, at.Offset, at.Length)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if checksum(data) != at.Sum {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, t.File)
	}
	return s2.Decode(nil, data)
}

// read gives a block's pairs. Each is stored as a key and a value, and each of those behind its length.
func (t *table) read(b block) (pairs []pair, _ error) {
	data, err := t.unpack(b.At)
	next := func() (field []byte) {
		length, start := binary.Uvarint(data)
		end := start + int(length)
		if length > 0 {
			field = data[start:end:end]
		}
		data = data[end:]
		return field
	}
	for len(data) > 0 {
		key := string(next())
		pairs = append(pairs, pair{key, next()})
	}
	return pairs, err
}

func (t *table) get(key string) (value []byte, found bool, _ error) {
	x, err := t.index()
	if err != nil || !x.Keys.mayHave(hashOf(key)) {
		return nil, false, err
	}
	c := cursor{table: t, blocks: x.from(key)}
	if err := c.fill(key); err != nil || len(c.pairs) == 0 || c.pairs[0].key != key {
		return nil, false, err
	}
	return c.pairs[0].value, true, nil
}

// writeTable makes a table of the pairs that fill adds, which must be in order.
func writeTable(files store.FileCache, name string, fill func(add func(pair) error) error) (*table, error) {
	at := location{File: name}
	err := files.Put(name, func(file io.Writer) (err error) {
		w := tableWriter{file: file}
		if err := errors.Join(fill(w.add), w.endBlock()); err != nil {
			return err
		}
		at.Size = w.size
		at.Index, err = w.write(pack.Encode(index{Blocks: w.blocks, Keys: newFilter(w.hashes)}))
		return err
	})
	return openTable(files, at), err
}

type tableWriter struct {
	file         io.Writer
	offset, size int
	blocks       []block
	hashes       []uint64 // of all the keys
	pending      []byte   // the block that is being filled
	last         string
}

func (w *tableWriter) add(p pair) error {
	w.pending = append(binary.AppendUvarint(w.pending, uint64(len(p.key))), p.key...)
	w.pending = append(binary.AppendUvarint(w.pending, uint64(len(p.value))), p.value...)
	w.hashes = append(w.hashes, hashOf(p.key))
	w.size += len(p.key) + len(p.value)
	w.last = p.key
	if len(w.pending) < blockBytes {
		return nil
	}
	return w.endBlock()
}

func (w *tableWriter) endBlock() error {
	if len(w.pending) == 0 {
		return nil
	}
	at, err := w.write(w.pending)
	w.blocks = append(w.blocks, block{Last: []byte(w.last), At: at})
	w.pending = w.pending[:0]
	return err
}

func (w *tableWriter) write(data []byte) (extent, error) {
	packed := s2.Encode(nil, data)
	at := extent{Offset: w.offset, Length: len(packed), Sum: checksum(packed)}
	w.offset += len(packed)
	_, err := w.file.Write(packed)
	return at, err
}
