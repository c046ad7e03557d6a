package held

import (
	"errors"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const voidPrefix = "sw"

// PutVoid stores which event a revoked server stamped at a position.
func PutVoid(st store.Store, at event.Position, id event.ID) {
	st.Put(voidPrefix+at.String(), pack.Record(id.String()))
}

// HasVoid reports whether PutVoid has stored just that, and it can be read.
func HasVoid(st store.Store, at event.Position, id event.ID) bool {
	var text string
	return pack.Load(st, voidPrefix+at.String(), &text) == nil && text == id.String()
}

// Voids gives all that PutVoid has stored, but for records that are damaged.
func Voids(st store.Store) (map[event.Position]event.ID, error) {
	all := map[event.Position]event.ID{}
	for key := range st.List() {
		position, isVoid := strings.CutPrefix(key, voidPrefix)
		if !isVoid {
			continue
		}
		var text string
		var at event.Position
		var id event.ID
		switch err := pack.Load(st, key, &text); {
		case errors.Is(err, store.ErrUnreadable):
			return nil, err
		case errors.Join(err, at.UnmarshalText([]byte(position)), id.UnmarshalText([]byte(text))) == nil:
			all[at] = id
		}
	}
	return all, nil
}
