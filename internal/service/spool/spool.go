// Package spool keeps part of a long answer on the disk while the answer is made.
package spool

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"lifeboat/internal/storage/durable"
)

// A Spool is a compressed temporary file. Its key is only in memory, so it leaves nothing readable behind.
type Spool struct {
	*zstd.Encoder
	file  *os.File
	block cipher.Block
	named bool // the system would not delete the file while it is open
}

// nearlyFull is the free bytes below which a folder's disk is spared. A full one's last room is kept for the access log.
const nearlyFull = 256 << 20

// New makes an empty spool in a folder, or in the system's temporary one if only that has room to spare.
func New(dir string) (*Spool, error) {
	if free, total := durable.Space(dir); total > 0 && free < nearlyFull {
		if elsewhere, _ := durable.Space(os.TempDir()); elsewhere >= nearlyFull {
			dir = os.TempDir()
		}
	}
	key := make([]byte, 32)
	_, _ = rand.Read(key) // it never fails
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "export-*.tmp")
	if err != nil {
		return nil, fmt.Errorf("this answer needs room on the server's disk: %w", err)
	}
	s := &Spool{file: file, block: block, named: os.Remove(file.Name()) != nil}
	s.Encoder, err = zstd.NewWriter(cipher.StreamWriter{S: s.keystream(), W: file},
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
	if err != nil {
		return nil, errors.Join(err, s.Discard())
	}
	return s, nil
}

// keystream needs no nonce, since a key serves one file.
func (s *Spool) keystream() cipher.Stream { return cipher.NewCTR(s.block, make([]byte, aes.BlockSize)) }

// ReadBack calls read with all that was written. Nothing may be written afterwards.
func (s *Spool) ReadBack(read func(io.Reader) error) error {
	if err := s.Close(); err != nil {
		return err
	}
	if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	text, err := zstd.NewReader(cipher.StreamReader{S: s.keystream(), R: s.file})
	if err != nil {
		return err
	}
	defer text.Close()
	return read(text)
}

// Discard deletes the spool.
func (s *Spool) Discard() error {
	err := s.file.Close()
	if s.named {
		return errors.Join(err, os.Remove(s.file.Name()))
	}
	return err
}

// CopyTo writes out all that was written. Nothing may be written afterwards.
func (s *Spool) CopyTo(w io.Writer) error {
	return s.ReadBack(func(r io.Reader) error {
		_, err := io.Copy(w, r)
		return err
	})
}
