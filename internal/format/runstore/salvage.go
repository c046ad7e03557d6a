package runstore

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// Salvage keeps the parts of damaged runs that still match their seals, and clears away the rest of their remains.
// A bad bit among a page's ordinary bodies then costs neither its index nor its essential bodies.
func (s *Store) Salvage(keys run.Sealers) {
	for _, key := range slices.Sorted(maps.Keys(s.store.List())) {
		if of, ok := store.RemainsOf(key); !ok || !IsKey(of) {
			continue
		}
		var r run.Run
		err := pack.Load(s.store, key, &r)
		if errors.Is(err, store.ErrUnreadable) {
			continue
		}
		r = intactParts(r)
		if err == nil && r.Verify(keys) == nil {
			_, _, _ = s.Add(r) // without its index, it is of no use
		}
		s.store.Delete(key)
	}
}

func intactParts(r run.Run) run.Run {
	var intact run.Parts
	for _, part := range []run.Parts{run.Index, run.Essential, run.Rest, run.Heads, run.Authors} {
		if alone := r.Only(part); alone.CheckParts() == nil {
			intact |= part
		}
	}
	return r.Only(intact)
}
