package chartcache

import (
	"bytes"
	"math"
	"testing"
	"time"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

// readAll is every live record of a store, with whatever can be inflated from any place in it.
func readAll(t *testing.T, st *memstore.Store) (found []byte) {
	for key := range st.List() {
		value, err := st.Get(key)
		if err != nil {
			t.Fatal(err)
		}
		found = append(append(found, key...), value...)
		for i := range value {
			inflated, _ := pack.Inflate(value[i:], math.MaxInt16)
			found = append(found, inflated...)
		}
	}
	return found
}

func TestNothingIsKeptOfAPatientWhoLeftTwoDaysAgoButTheWristband(t *testing.T) {
	st := memstore.New()
	c := open(st)
	c.Follow(away, 0)
	read(c, pages()...)
	for _, age := range []time.Duration{time.Hour, 48 * time.Hour} {
		tidy(c, age.Milliseconds())
		c.Save()
		found := readAll(t, st)
		// A card has its name, and then an empty alias.
		for text, want := range map[string]bool{"Name 1\x60": age == time.Hour, `"Name 31"`: age == time.Hour, `"Name 30"`: true, away.Key: true} {
			if bytes.Contains(found, []byte(text)) != want {
				t.Errorf("after %v, %q is in the store: %v", age, text, !want)
			}
		}
	}
}
