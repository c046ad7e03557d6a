package ledger

import (
	"encoding/binary"
	"hash/crc32"

	"lifeboat/internal/pack"
	"lifeboat/internal/store"
)

// A sheet's file is its groups, its summary, and the summary's length. The first two each end in a checksum.
const (
	fileFormat = 1
	sumSize    = 4
	lengthSize = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendSum(b []byte, from int) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[from:], castagnoli))
}

func checkSum(b []byte) ([]byte, error) {
	n := len(b) - sumSize
	if n <= 0 || crc32.Checksum(b[:n], castagnoli) != binary.BigEndian.Uint32(b[n:]) {
		return nil, store.ErrDamaged
	}
	return b[:n], nil
}

func appendSummary(b []byte, s *summary) []byte {
	start := len(b)
	b = appendSum(append(b, pack.Encode(s)...), start)
	return binary.BigEndian.AppendUint32(b, uint32(len(b)-start))
}

// readSummary reads the end of a file of the given size. The groups that it describes lie in order before it.
func readSummary(size int, read func(offset, n int) ([]byte, error)) (*summary, error) {
	end := size - lengthSize
	if end < 0 {
		return nil, store.ErrDamaged
	}
	length, err := read(end, lengthSize)
	if err != nil || int64(binary.BigEndian.Uint32(length)) > int64(end) {
		return nil, store.ErrDamaged
	}
	start := end - int(binary.BigEndian.Uint32(length))
	data, err := read(start, end-start)
	if err == nil {
		data, err = checkSum(data)
	}
	var s summary
	if err != nil || pack.DecodeStored(data, &s) != nil || !s.describes(start) {
		return nil, store.ErrDamaged
	}
	return &s, nil
}

func (s *summary) describes(groupBytes int) bool {
	var offset uint32
	for _, end := range s.Ends {
		if end < offset {
			return false
		}
		offset = end
	}
	return len(s.Ends) == len(s.Entities) && int(offset) == groupBytes
}

// CheckSheet checks every byte of one file from a ledger's shelf.
func CheckSheet(file []byte) error {
	s, err := readSummary(len(file), func(offset, n int) ([]byte, error) { return file[offset:][:n], nil })
	if err != nil {
		return err
	}
	for _, g := range s.groups() {
		if _, err := checkSum(file[g.offset:g.end]); err != nil {
			return err
		}
	}
	return nil
}
