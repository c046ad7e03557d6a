package restricted

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// A Keyring is the keys on a roster that do not follow from a kit, such as those of imported notes, locked for that kit.
// It goes in an archive, which outlives the roster.
type Keyring []byte

func ringKey(kit *unlock.Dealer) trust.SharedKey {
	return trust.SharedKey(kit.HolderKey()).Derive('N', nil)
}

// LockKeys is empty if the kit gives every one of the keys. The same keys always give the same bytes.
func LockKeys(keys []roster.NoteKey, kit *unlock.Dealer) Keyring {
	derived := Keyring(nil).Keys(kit)
	keys = slices.DeleteFunc(slices.Clone(keys), func(key roster.NoteKey) bool {
		return slices.ContainsFunc(derived, func(own roster.NoteKey) bool { return own.Key == key.Key })
	})
	if len(keys) == 0 || kit == nil {
		return nil
	}
	return ringKey(kit).Encrypt(nil, pack.Encode(keys))
}

// Keys is all that a kit gives: its own, those of earlier kits, and the ring's if any of them opens it.
func (ring Keyring) Keys(kit *unlock.Dealer) (keys []roster.NoteKey) {
	for _, dealer := range kit.WithEarlier() {
		keys = append(keys, roster.NoteKey{Key: dealer.NoteKey()})
		var others []roster.NoteKey
		if plain, ok := ringKey(dealer).Decrypt(ring); ok && pack.DecodeStored(plain, &others) == nil {
			keys = append(keys, others...)
		}
	}
	return keys
}
