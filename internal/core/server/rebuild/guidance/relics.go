package guidance

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const relicPrefix = "sd"

// Relics is the parts that have lost entries or say whose they are, in the server's own store. It cannot make them again.
type Relics struct{ store store.Store }

// RelicsIn keeps them in a store.
func RelicsIn(st store.Store) Relics { return Relics{store: st} }

func relicsOf(kind directory.Kind) string { return relicPrefix + string([]byte{byte(kind)}) }

func relicKey(p directory.Part) string {
	return string(binary.BigEndian.AppendUint64([]byte(keyWithoutSigner(p)), uint64(p.Name.Signer)))
}

// keyWithoutSigner is where releases up to 0.7.0 stored a part.
func keyWithoutSigner(p directory.Part) string {
	key, _ := binary.Append([]byte(relicsOf(p.Name.Kind)), binary.BigEndian, p.Name.Span[0]) // it is of a fixed size
	return string(key)
}

func (r Relics) keep(p directory.Part) { r.store.Put(relicKey(p), pack.Record(p)) }

func (r Relics) drop(p directory.Part) {
	r.store.Delete(relicKey(p))
	r.store.Delete(keyWithoutSigner(p))
}

// read leaves out any that cannot be read. The list of what is missing then says that it has less.
func (r Relics) read(wanted func(directory.Kind) bool) (parts []directory.Part) {
	keys := r.store.List()
	maps.DeleteFunc(keys, func(key string, _ int) bool {
		rest, isRelic := strings.CutPrefix(key, relicPrefix)
		return !isRelic || rest == "" || !wanted(directory.Kind(rest[0]))
	})
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		var p directory.Part
		if pack.Load(r.store, key, &p) == nil {
			parts = append(parts, p)
		}
	}
	return parts
}
