package chartcache

import "lifeboat/internal/storage/store"

// staged keeps the changes to charts from the store until their cards go with them. The store is also synced between
// saves, and a chart that had been cut down would then be stored under a card that claimed all of it.
type staged struct {
	beneath store.Store
	changes map[string][]byte // nil for a deletion
}

// Get implements store.Getter.
func (s *staged) Get(key string) ([]byte, error) {
	switch value, changed := s.changes[key]; {
	case !changed:
		return s.beneath.Get(key)
	case value == nil:
		return nil, store.ErrMissing
	default:
		return value, nil
	}
}

func (s *staged) commit() {
	for key, value := range s.changes {
		if value == nil {
			s.beneath.Delete(key)
		} else {
			s.beneath.Put(key, value)
		}
	}
	clear(s.changes)
}
