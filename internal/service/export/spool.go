package export

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
)

// A spool keeps part of an export on the disk, compressed. Its key is only in memory, so it leaves nothing readable behind.
type spool struct {
	*zstd.Encoder
	file  *os.File
	block cipher.Block
	named bool // the system would not delete the file while it is open
}

func newSpool(dir string) (*spool, error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // it never fails
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "export-*.tmp")
	if err != nil {
		return nil, fmt.Errorf("this format needs room on the server's disk: %w", err)
	}
	s := &spool{file: file, block: block, named: os.Remove(file.Name()) != nil}
	s.Encoder, err = zstd.NewWriter(cipher.StreamWriter{S: s.keystream(), W: file},
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
	if err != nil {
		return nil, errors.Join(err, s.discard())
	}
	return s, nil
}

// keystream needs no nonce, since a key serves one file.
func (s *spool) keystream() cipher.Stream { return cipher.NewCTR(s.block, make([]byte, aes.BlockSize)) }

// copyTo gives back all that was written. Nothing may be written afterwards.
func (s *spool) copyTo(w io.Writer) error {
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
	_, err = text.WriteTo(w)
	return err
}

func (s *spool) discard() error {
	err := s.file.Close()
	if s.named {
		return errors.Join(err, os.Remove(s.file.Name()))
	}
	return err
}
