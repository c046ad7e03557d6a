// Package pack is the one place that turns Lifeboat's records and messages into CBOR and back.
package pack

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"lifeboat/internal/storage/store"
)

// An item of one byte can take hundreds in memory, so a peer may send only so many. Encoding has no such limit, and
// what this program has written it must be able to read.
var (
	fromPeer = decoder(1 << 17)
	fromDisk = decoder(math.MaxInt32)
)

func decoder(items int) cbor.DecMode {
	return must(cbor.DecOptions{
		IndefLength: cbor.IndefLengthForbidden, TagsMd: cbor.TagsForbidden, MaxArrayElements: items, MaxMapPairs: items,
	}.DecMode())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Encode gives the same bytes for equal values, provided that they hold no map.
// It panics on a type that CBOR cannot express, which is a bug in the caller.
func Encode(v any) []byte { return must(cbor.Marshal(v)) }

// Decode reads exactly one value, which may have come from anyone, into v.
func Decode(data []byte, v any) error { return fromPeer.Unmarshal(data, v) }

// DecodeStored is Decode for bytes that this program wrote and a checksum vouches for. Its lists may be of any length.
func DecodeStored(data []byte, v any) error { return fromDisk.Unmarshal(data, v) }

// DecodeFirst is Decode for the first of several values. It gives the bytes that follow.
func DecodeFirst(data []byte, v any) (rest []byte, err error) {
	return fromPeer.UnmarshalFirst(data, v)
}

// DecodeFirstStored is DecodeStored for the first of several values. It returns the bytes that follow.
func DecodeFirstStored(data []byte, v any) (rest []byte, err error) {
	return fromDisk.UnmarshalFirst(data, v)
}

// version leads every stored record.
const version = 1

// Record encodes a value for a store, behind the format's version.
func Record(v any) []byte { return append([]byte{version}, Encode(v)...) }

// Load reads what Record wrote. It returns store.ErrUnreadable if the record may yet be intact.
func Load(from store.Getter, key string, v any) error {
	data, err := store.Insist(from, key)
	if err != nil {
		return err
	}
	if len(data) == 0 || data[0] != version {
		return fmt.Errorf("record %q is not in format %d", key, version)
	}
	return DecodeStored(data[1:], v)
}
