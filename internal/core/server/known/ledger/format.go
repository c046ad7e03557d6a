package ledger

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A decoded page's file is blocks, a table of contents (contents.go), a summary, the summary's checksum, and its length.
// A block is some whole groups, and a group is one entity's rows (rows.go). Blocks and the summary are compressed with S2,
// which takes about as long as writing the bytes that it saves would.
const (
	fileSuffix = ".sheet5"
	// Only a block of one group is larger than this. Reading a chart inflates one for each of its pages.
	blockSize   = 8 << 10
	trailerSize = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A summary ends a file.
type summary struct {
	_         struct{} `cbor:",toarray"`
	pageState          // in a supplement, with its base
	Contents  section
	Inflated  uint32 // the bytes of the rows

	// Only a base has these.
	Source  uint64 // the seal of the run that all its entries came from, if they came from one
	Authors []author
	Notes   pageNotes

	// Only a supplement has these: the name and the fingerprint of its base.
	Base            string
	BaseFingerprint event.Hash

	fileSize int
}

// A pageState is how much a decoded page has.
type pageState struct {
	Known, Essential, Held event.Spans
	Fingerprint            event.Hash
	SliceSeal              uint64
	Lacking                []byte
	Pictures, Detached     event.Spans `cbor:",omitempty"` // as in a decodedPage
}

// A block starts where the one before it ends. Its checksum is kept apart from it, so that a reader notices if the
// file has been replaced by another.
type block struct {
	_                struct{} `cbor:",toarray"`
	End, InflatedEnd uint32
	Sum              uint32
}

// inflate checks a block's bytes, and decompresses them into a buffer, if that has room.
func inflate(buffer, data []byte, sum uint32) ([]byte, error) {
	if crc32.Checksum(data, castagnoli) != sum {
		return nil, store.ErrDamaged
	}
	inflated, err := s2.Decode(buffer, data)
	if err != nil {
		return nil, store.ErrDamaged
	}
	return inflated, nil
}

// encodeEnding gives the bytes that end a file with a value.
func encodeEnding(value any) []byte {
	data := s2.Encode(nil, pack.Encode(value))
	length := len(data)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
	return binary.BigEndian.AppendUint32(data, uint32(length))
}

// readEnding reads the value that ends a file of the given size, and says where that starts.
func readEnding(size int, read func(offset, n int) ([]byte, error), value any) (start int, _ error) {
	end := size - trailerSize
	if end < 0 {
		return 0, store.ErrDamaged
	}
	trailer, err := read(end, trailerSize)
	if err != nil || int64(binary.BigEndian.Uint32(trailer[4:])) > int64(end) {
		return 0, store.ErrDamaged
	}
	start = end - int(binary.BigEndian.Uint32(trailer[4:]))
	data, err := read(start, end-start)
	if err == nil {
		data, err = inflate(nil, data, binary.BigEndian.Uint32(trailer))
	}
	if err != nil || pack.DecodeStored(data, value) != nil {
		return 0, store.ErrDamaged
	}
	return start, nil
}

func readSummary(size int, read func(offset, n int) ([]byte, error)) (*summary, error) {
	s := &summary{fileSize: size}
	if start, err := readEnding(size, read, s); err != nil || int(s.Contents.Start+s.Contents.Length) != start {
		return nil, store.ErrDamaged
	}
	return s, nil
}

// CheckDecodedPage checks every byte of one file from a ledger's file cache.
func CheckDecodedPage(data []byte) error {
	read := func(offset, n int) ([]byte, error) { return data[offset:][:n], nil }
	s, err := readSummary(len(data), read)
	if err != nil {
		return err
	}
	c, err := s.Contents.read(read)
	if err != nil {
		return err
	}
	var start uint32
	for _, b := range c.Blocks {
		if crc32.Checksum(data[start:b.End], castagnoli) != b.Sum {
			return store.ErrDamaged
		}
		start = b.End
	}
	return nil
}
