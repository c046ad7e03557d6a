package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// preloadTries is how often Preload asks for a record before it gives up.
const preloadTries = 3

// Preload reads the records that an engine must have before it changes anything, such as its roster. It returns a
// store in which the next Get of each cannot fail, unless the record is damaged. If one is unreadable it returns
// ErrUnreadable: an engine that started without the record would act on half its state, and write over the rest.
func Preload(st Store, needed func(key string) bool) (Store, error) {
	p := &preloaded{Store: st, values: map[string][]byte{}, faults: map[string]error{}}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		if !needed(key) {
			continue
		}
		value, err := Insist(st, key)
		switch {
		case err == nil:
			p.values[key] = value
		case errors.Is(err, ErrUnreadable):
			return nil, err
		default:
			p.faults[key] = err
		}
	}
	return p, nil
}

// Insist is Read, tried a few times while the record is unreadable.
func Insist(from Getter, key string) (value []byte, err error) {
	for range preloadTries {
		value, err = Read(from, key)
		if !errors.Is(err, ErrUnreadable) {
			break
		}
	}
	return value, err
}

// preloaded answers the first Get of some keys from memory.
type preloaded struct {
	Store
	mu     sync.Mutex
	values map[string][]byte
	faults map[string]error
}

// Get implements Store.
func (p *preloaded) Get(key string) ([]byte, error) {
	if value, err := p.take(key); value != nil || err != nil {
		return value, err
	}
	return p.Store.Get(key)
}

// Put implements Store.
func (p *preloaded) Put(key string, value []byte) {
	_, _ = p.take(key) // it is out of date
	p.Store.Put(key, value)
}

// Delete implements Store.
func (p *preloaded) Delete(key string) {
	_, _ = p.take(key) // it is out of date
	p.Store.Delete(key)
}

func (p *preloaded) take(key string) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(p.values, key)
	defer delete(p.faults, key)
	return p.values[key], p.faults[key]
}
