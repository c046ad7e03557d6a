package ledger

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A decoded page's file is blocks, a summary, the summary's checksum, and its length. A block is some whole groups, and
// a group is one entity's rows (rows.go). Blocks and the summary are compressed with S2, which takes about as long as
// writing the bytes that it saves would.
const (
	fileSuffix = ".sheet2"
	// Only a block of one group is larger than this. Reading a chart inflates one for each of its pages.
	blockSize   = 8 << 10
	trailerSize = 8
	// A file that inflates to more than this has heavy entries repeated, as 0.5.0 wrote them. It is made again.
	mostInflated = 128 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A summary ends a file. It is all that a restart reads.
type summary struct {
	_ struct{} `cbor:",toarray"`
	// These describe the decoded page: in a supplement, with its base.
	Known, Essential, Held event.Spans
	Fingerprint            event.Hash
	SliceSeal              uint64
	Lacking                []byte

	Ends   []uint32 // of each group, among the inflated blocks laid end to end
	Blocks []block

	// Only a base has these.
	Source   uint64 // the seal of the run that all its entries came from, if they came from one
	Entities []event.Entity
	Lengths  []uint32 // of each group, in entries; then, if any row is shared, the bytes that each group points to
	Kinds    []string
	Authors  []author

	// Only a supplement has these: the name and the fingerprint of its base.
	Base            string
	BaseFingerprint event.Hash

	notes pageNotes // a second CBOR item, if a base has any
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

func (s *summary) encode() []byte {
	data := pack.Encode(s)
	if !s.notes.isEmpty() {
		data = append(data, pack.Encode(s.notes)...)
	}
	data = s2.Encode(nil, data)
	length := len(data)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
	return binary.BigEndian.AppendUint32(data, uint32(length))
}

// readSummary reads the end of a file of the given size.
func readSummary(size int, read func(offset, n int) ([]byte, error)) (*summary, error) {
	end := size - trailerSize
	if end < 0 {
		return nil, store.ErrDamaged
	}
	trailer, err := read(end, trailerSize)
	if err != nil || int64(binary.BigEndian.Uint32(trailer[4:])) > int64(end) {
		return nil, store.ErrDamaged
	}
	start := end - int(binary.BigEndian.Uint32(trailer[4:]))
	data, err := read(start, end-start)
	if err == nil {
		data, err = inflate(nil, data, binary.BigEndian.Uint32(trailer))
	}
	var s summary
	if err == nil {
		data, err = pack.DecodeFirstStored(data, &s)
	}
	if err == nil && len(data) > 0 {
		err = pack.DecodeStored(data, &s.notes)
	}
	if err != nil || !s.describes(start) {
		return nil, store.ErrDamaged
	}
	return &s, nil
}

// describes reports whether the blocks lie in order in so many bytes, and the groups in order in the blocks.
func (s *summary) describes(blockBytes int) bool {
	var last block
	for _, b := range s.Blocks {
		if b.End < last.End || b.InflatedEnd < last.InflatedEnd {
			return false
		}
		last = b
	}
	var offset uint32
	for _, end := range s.Ends {
		if end < offset {
			return false
		}
		offset = end
	}
	groups := len(s.Ends)
	named := s.Base != "" || len(s.Entities) == groups && (len(s.Lengths) == groups || len(s.Lengths) == 2*groups)
	return named && int(last.End) == blockBytes && offset == last.InflatedEnd
}

func (s *summary) bloated() bool { return len(s.Ends) > 0 && s.Ends[len(s.Ends)-1] > mostInflated }

// CheckDecodedPage checks every byte of one file from a ledger's file cache.
func CheckDecodedPage(data []byte) error {
	s, err := readSummary(len(data), func(offset, n int) ([]byte, error) { return data[offset:][:n], nil })
	if err != nil {
		return err
	}
	var start uint32
	for _, b := range s.Blocks {
		if crc32.Checksum(data[start:b.End], castagnoli) != b.Sum {
			return store.ErrDamaged
		}
		start = b.End
	}
	return nil
}
