package cryptfile

import (
	"crypto/cipher"
	"io"
)

// writeSize is how many encrypted bytes a Writer gathers for one write to its file.
const writeSize = 16 * blockSize

// A Writer encrypts one file. The file is complete only after Close.
type Writer struct {
	to      io.Writer
	aead    cipher.AEAD
	next    int64  // the number of the block being filled
	content []byte // of that block
	sealed  []byte // whole blocks that wait to be written
}

// NewWriter starts a file. Its reader must give the same key and name.
func NewWriter(to io.Writer, key Key, name string) *Writer {
	return &Writer{to: to, aead: cipherOf(key, name)}
}

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		// A full block is sealed only when more follows, because the last block is marked.
		if len(w.content) == contentSize {
			if err := w.seal(false); err != nil {
				return len(data) - len(rest), err
			}
		}
		n := min(len(rest), contentSize-len(w.content))
		w.content = append(w.content, rest[:n]...)
		rest = rest[n:]
	}
	return len(data), nil
}

// Close writes the last block. It does not close the underlying writer.
func (w *Writer) Close() error { return w.seal(true) }

func (w *Writer) seal(last bool) error {
	if w.sealed == nil && !last {
		w.sealed = make([]byte, 0, writeSize)
	}
	w.sealed = w.aead.Seal(w.sealed, nil, w.content, additionalData(w.next, last))
	w.content = w.content[:0]
	w.next++
	if !last && len(w.sealed) < writeSize {
		return nil
	}
	_, err := w.to.Write(w.sealed)
	w.sealed = w.sealed[:0]
	return err
}
