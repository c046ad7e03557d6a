package runstore

import (
	"errors"
	"slices"

	"lifeboat/internal/storage/store"
)

// SetAside takes an item out of use after a read of it has failed, and reports whether it was in use.
// It is deleted only if the error proves it damaged. Otherwise it is suspended.
func (s *Store) SetAside(it Item, why error) bool {
	if errors.Is(why, store.ErrUnreadable) {
		return s.Suspend(it)
	}
	return s.Remove(it)
}

// Suspend takes an item out of use and leaves it in the store, until it is reinstated or another run replaces it.
// The holdings go on naming its positions, since they are known to exist, and claim none of its bodies.
// It reports whether the item was in use.
func (s *Store) Suspend(it Item) bool {
	taken := s.take(it.Span.Page(), func(held Item) bool { return held.Key == it.Key })
	s.suspended = append(s.suspended, taken...)
	return len(taken) > 0
}

// Suspended is the items that are out of use.
func (s *Store) Suspended() []Item { return slices.Clone(s.suspended) }

// Readable is those of some items that the store gives an answer for now. It may be called from any goroutine.
func (s *Store) Readable(items []Item) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(it Item) bool {
		_, err := store.Read(s.store, it.Key)
		return errors.Is(err, store.ErrUnreadable)
	})
}

// Reinstate puts a suspended item back in use, and reports whether it was still suspended.
func (s *Store) Reinstate(it Item) bool {
	i := slices.Index(s.suspended, it)
	if i < 0 {
		return false
	}
	s.suspended = slices.Delete(s.suspended, i, i+1)
	s.insert(it)
	return true
}

// supersede forgets the suspended items that a newly stored one makes redundant.
func (s *Store) supersede(added Item) {
	s.suspended = slices.DeleteFunc(s.suspended, func(it Item) bool {
		if it.Key != added.Key && added.replaces(it) {
			s.store.Delete(it.Key)
			return true
		}
		return it.Key == added.Key
	})
}

// Vanished finds an item that is in use, and that the store has dropped because its own check found it damaged.
func (s *Store) Vanished() (gone []Item) {
	stored := s.store.List()
	for _, it := range s.Items() {
		if _, listed := stored[it.Key]; !listed {
			gone = append(gone, it)
		}
	}
	return gone
}

// Damage is the store's report.
func (s *Store) Damage() []string { return s.store.Damage() }
