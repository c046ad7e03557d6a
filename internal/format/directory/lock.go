package directory

import (
	"slices"

	"lifeboat/internal/model/trust"
)

// Counts and snapshots name patients, and only servers read them. So their data is locked, and a lost phone tells nothing by it.
const lockedMark = 1 // the data that releases up to 0.5.0 made begins a CBOR array

// A Key locks parts. Every server of a site has the same, and no phone has it.
type Key [32]byte

func (k Key) lock(data []byte) []byte { return trust.SharedKey(k).Encrypt([]byte{lockedMark}, data) }

// Unlock gives parts that can be decoded, and whose signatures no longer hold. One that it cannot open has no data.
func (k Key) Unlock(parts ...Part) []Part {
	parts = slices.Clone(parts)
	for i, p := range parts {
		if len(p.Data) > 0 && p.Data[0] == lockedMark {
			parts[i].Data, _ = trust.SharedKey(k).Decrypt(p.Data[1:])
		}
	}
	return parts
}
