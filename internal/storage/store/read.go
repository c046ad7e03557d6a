package store

import (
	"errors"
	"fmt"
)

// A Getter is the reading side of a store.
type Getter interface {
	Get(key string) ([]byte, error)
}

// Read is Get, with every error one of ErrMissing, ErrDamaged and ErrUnreadable.
func Read(from Getter, key string) ([]byte, error) {
	value, err := from.Get(key)
	if err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnreadable) {
		return value, err
	}
	return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
}
