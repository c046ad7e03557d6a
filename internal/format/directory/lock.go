package directory

import (
	"slices"

	"lifeboat/internal/model/trust"
)

// Counts and snapshots name patients, and only servers read them. So their data is locked, and a lost phone tells nothing by it.
const lockedMark = 1 // the data that releases up to 0.5.0 made begins a CBOR array

// A Key locks parts. Every server of a kit has the same, and no phone has it.
type Key [32]byte

func (k Key) lock(data []byte) []byte { return trust.SharedKey(k).Encrypt([]byte{lockedMark}, data) }

// Keys is the key of a server's kit, and then those of the earlier kits, the latest first.
type Keys []Key

// Unlock is Keys.Unlock with one key.
func (k Key) Unlock(parts ...Part) []Part { return Keys{k}.Unlock(parts...) }

// Unlock gives parts that can be decoded, and whose signatures no longer hold. One that no key opens has no data.
func (keys Keys) Unlock(parts ...Part) []Part {
	parts = slices.Clone(parts)
	for i, p := range parts {
		if len(p.Data) > 0 && p.Data[0] == lockedMark {
			parts[i].Data = keys.open(p.Data[1:])
		}
	}
	return parts
}

func (keys Keys) open(box []byte) (data []byte) {
	for _, k := range keys {
		if data, _ = trust.SharedKey(k).Decrypt(box); len(data) > 0 {
			break
		}
	}
	return data
}
