package storetest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"lifeboat/internal/storage/store"
)

// A Model changes a store at random, and knows every state that the contract allows after a crash.
type Model struct {
	Keys     int // how many keys it uses
	MaxValue int // bytes
	// Unordered lets a put outlive an earlier one, as it may where a store has lost its manifest too.
	Unordered bool

	changes []change
	synced  int // how many changes a Sync has covered
}

// A change is a put, or a delete if its value is nil. No two values are equal.
type change struct {
	key   string
	value []byte
}

// Change puts or deletes one key.
func (m *Model) Change(st store.Store, r *rand.Rand) {
	c := change{key: fmt.Sprintf("key\x00%d", r.IntN(1+r.IntN(m.Keys)))}
	if r.IntN(3) > 0 {
		c.value = append(fmt.Appendf(nil, "%d ", r.Uint64()), Bytes(r, r.IntN(1+r.IntN(m.MaxValue)))...)
	} else if m.visible()[c.key] == nil {
		return
	}
	m.changes = append(m.changes, c)
	if c.value == nil {
		st.Delete(c.key)
	} else {
		st.Put(c.key, c.value)
	}
}

// Sync syncs the store, and takes note if that worked.
func (m *Model) Sync(st store.Store) error {
	err := st.Sync()
	if err == nil {
		m.synced = len(m.changes)
	}
	return err
}

// Check fails unless the store shows every change.
func (m *Model) Check(st store.Store) error {
	got, err := Contents(st)
	want := m.visible()
	for _, c := range m.changes {
		if !bytes.Equal(got[c.key], want[c.key]) {
			return fmt.Errorf("%q holds %.24q, want %.24q", c.key, got[c.key], want[c.key])
		}
		if _, err := st.Get(c.key); want[c.key] == nil && !errors.Is(err, store.ErrMissing) {
			return fmt.Errorf("%q is deleted, but Get says %w", c.key, err)
		}
	}
	return err
}

// Recover fails unless a crash could have left the store as it is, then carries on from there.
func (m *Model) Recover(st store.Store) error {
	got, err := Contents(st)
	if err != nil {
		return err
	}
	reached := map[string]int{} // for each key, the earliest change that explains what it holds
	for _, c := range m.changes {
		reached[c.key] = m.explain(c.key, got[c.key])
		if reached[c.key] == unexplained {
			return fmt.Errorf("%q cannot hold %.24q after a crash", c.key, got[c.key])
		}
	}
	if err := m.checkOrder(got, reached); err != nil {
		return err
	}
	m.changes = slices.DeleteFunc(m.changes, func(c change) bool { return c.value == nil || !bytes.Equal(c.value, got[c.key]) })
	m.synced = len(m.changes)
	return nil
}

const unexplained = -2

// explain returns the first change to a key, from its last synced put on, that leaves it with the value.
// It is -1 for a key that may never have reached the disk.
func (m *Model) explain(key string, value []byte) int {
	from := -1
	for i, c := range m.changes[:m.synced] {
		if c.key == key && c.value != nil {
			from = i
		}
	}
	if from < 0 && value == nil {
		return -1
	}
	for i := max(from, 0); i < len(m.changes); i++ {
		if c := m.changes[i]; c.key == key && bytes.Equal(c.value, value) {
			return i
		}
	}
	return unexplained
}

// checkOrder fails if a change reached the disk, and an earlier put did not.
func (m *Model) checkOrder(got map[string][]byte, reached map[string]int) error {
	last := -1
	for key, i := range reached {
		if got[key] == nil || !m.Unordered {
			last = max(last, i)
		}
	}
	for i, c := range m.changes[:last+1] {
		later := func(d change) bool { return d.key == c.key && bytes.Equal(d.value, got[c.key]) }
		if c.value != nil && !slices.ContainsFunc(m.changes[i:], later) {
			return fmt.Errorf("%q was changed, but an earlier put of %q is lost", m.changes[last].key, c.key)
		}
	}
	return nil
}

func (m *Model) visible() map[string][]byte {
	values := map[string][]byte{}
	for _, c := range m.changes {
		values[c.key] = c.value
	}
	return values
}

// Contents reads all of a store, and fails if List and Get disagree.
func Contents(st store.Store) (map[string][]byte, error) {
	values := map[string][]byte{}
	for key, n := range st.List() {
		value, err := st.Get(key)
		if err != nil || len(value) != n {
			return nil, errors.Join(fmt.Errorf("%q is listed with %d bytes, and has %d", key, n, len(value)), err)
		}
		values[key] = value
	}
	return values, nil
}

// Bytes draws n random bytes.
func Bytes(r *rand.Rand, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(r.Uint32()), byte(r.Uint32()), byte(r.Uint32())}).Read(data) // never fails
	return data
}
