package pack

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"lifeboat/internal/storage/store"
)

// A value's file is its length and its checksum, and then the value.
const fileHeader = 8

// PutFile keeps a value as a file of a cache.
func PutFile(files store.FileCache, name string, v any) error {
	data := Encode(v)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(data))
	return files.Put(name, func(w io.Writer) error {
		_, err := w.Write(append(header, data...))
		return err
	})
}

// LoadFile reads what PutFile kept. It fails if that is missing or damaged.
func LoadFile(files store.FileCache, name string, v any) error {
	header, err := files.Read(name, 0, fileHeader)
	if err != nil {
		return err
	}
	data, err := files.Read(name, fileHeader, int(binary.BigEndian.Uint32(header)))
	if err != nil || crc32.ChecksumIEEE(data) != binary.BigEndian.Uint32(header[4:]) {
		return store.ErrDamaged
	}
	return DecodeStored(data, v)
}
