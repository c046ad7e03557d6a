package share

import (
	"encoding/binary"
	"maps"
	"slices"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// Parked names a share in a pile's store. A mirror keeps its leader's under the same keys, and so has that pile if it takes over.
type Parked struct {
	_ struct{} `cbor:",toarray"`
	Name
	Doubted bool // it has failed its proof
}

func (n Parked) key() string {
	fields := pileKey{n.Block.Span, n.Block.Seal, n.Block.Layer, n.Phone, uint8(n.Count)}
	key, _ := binary.Append([]byte(pilePrefix), binary.BigEndian, fields)
	if n.Doubted {
		return string(key) + doubtedSuffix
	}
	return string(key)
}

// ParkedIn lists the shares in a store, in the order of their keys.
func ParkedIn(st store.Store) (names []Parked) {
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var f pileKey
		if !IsPileKey(key) {
			continue
		}
		if _, err := binary.Decode([]byte(key[len(pilePrefix):]), binary.BigEndian, &f); err != nil || !f.Span.Valid() {
			continue
		}
		name := Name{Phone: f.Phone, Block: Block{Span: f.Span, Seal: f.Seal, Layer: f.Layer}, Count: int(f.Count)}
		names = append(names, Parked{Name: name, Doubted: len(key) > len(pilePrefix)+binary.Size(f)})
	}
	return names
}

// Read gives the share, if it is still in the store and can be read.
func (n Parked) Read(st store.Store) (held Held, ok bool) {
	held.Phone = n.Phone
	return held, pack.Load(st, n.key(), &held.Share) == nil && held.Share.Valid()
}

// Delete takes the share out of a store.
func (n Parked) Delete(st store.Store) { st.Delete(n.key()) }

// Park puts a share in a store, where a pile that is opened later finds it.
func Park(st store.Store, held Held, doubted bool) Parked {
	name := Parked{Name: held.Name(), Doubted: doubted}
	st.Put(name.key(), pack.Record(held.Share))
	return name
}
