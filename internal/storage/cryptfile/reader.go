package cryptfile

import (
	"crypto/cipher"
	"fmt"
	"io"
	"sync"

	"lifeboat/internal/storage/store"
)

// readSize is the most that a Reader asks of its file at once.
const readSize = 32 * blockSize

// buffers is the working space of one read.
type buffers struct {
	sealed  [readSize]byte
	content [contentSize]byte
}

var idleBuffers = sync.Pool{New: func() any { return new(buffers) }}

// A Reader decrypts any part of one file. It is safe for concurrent use.
type Reader struct {
	from   io.ReaderAt
	onDisk int64
	aead   cipher.AEAD
}

// NewReader reads a file that has the given length on disk.
func NewReader(from io.ReaderAt, onDisk int64, key Key, name string) *Reader {
	return &Reader{from: from, onDisk: onDisk, aead: cipherOf(key, name)}
}

// Size is the length of the content.
func (r *Reader) Size() int64 { return ContentLength(r.onDisk) }

// ReadAt implements io.ReaderAt. It decrypts only the blocks that the range touches.
func (r *Reader) ReadAt(into []byte, off int64) (n int, err error) {
	if off < 0 {
		return 0, fmt.Errorf("a read at offset %d", off)
	}
	wanted := int(min(int64(len(into)), max(0, r.Size()-off)))
	space := idleBuffers.Get().(*buffers)
	defer idleBuffers.Put(space)
	for n < wanted {
		got, err := r.readBlocks(into[n:wanted], off+int64(n), space)
		n += got
		if err != nil {
			return n, err
		}
	}
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// readBlocks fills as much of a range, which lies within the content, as one read of the file gives.
func (r *Reader) readBlocks(into []byte, off int64, space *buffers) (n int, err error) {
	block := off / contentSize
	lastBlock := (off + int64(len(into)) - 1) / contentSize
	start := block * blockSize
	end := min((lastBlock+1)*blockSize, start+readSize, r.onDisk)
	sealed := space.sealed[:end-start]
	if got, err := r.from.ReadAt(sealed, start); got < len(sealed) {
		return 0, err
	}
	for skip := off % contentSize; len(sealed) > 0; skip = 0 {
		size := min(len(sealed), blockSize)
		last := (block+1)*blockSize >= r.onDisk
		content, err := r.aead.Open(space.content[:0], nil, sealed[:size], additionalData(block, last))
		if err != nil {
			return n, fmt.Errorf("%w: block %d of the file cannot be decrypted", store.ErrDamaged, block)
		}
		n += copy(into[n:], content[skip:])
		sealed = sealed[size:]
		block++
	}
	return n, nil
}
