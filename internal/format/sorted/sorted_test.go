package sorted

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/storage/store/memstore"
)

// A watchedDisk calls step before and after each change to it.
type watchedDisk struct {
	*memstore.FileCache
	step func()
}

func (d watchedDisk) Put(name string, write func(io.Writer) error) error {
	d.step()
	defer d.step()
	return d.FileCache.Put(name, write)
}

func (d watchedDisk) Delete(name string) {
	d.FileCache.Delete(name)
	d.step()
}

func contents(s *Snapshot, prefix string) (map[string]string, error) {
	defer s.Close()
	all := map[string]string{}
	var keys []string
	err := s.Scan(prefix, func(key string, value []byte) error {
		all[key] = string(value)
		keys = append(keys, key)
		return nil
	})
	if !slices.IsSorted(keys) || len(keys) != len(all) {
		return nil, errors.New("the keys are out of order")
	}
	return all, err
}

func change(random *rand.Rand, m *Map, twin map[string]string) {
	for range 1 << random.IntN(9) {
		key := fmt.Sprint(random.IntN(400), "\xff")
		twin[key] = strings.Repeat(fmt.Sprint(random.Int()), 1+random.IntN(40))
		m.Put(key, []byte(twin[key]))
		if random.IntN(4) == 0 {
			delete(twin, key)
			m.Delete(key)
		}
	}
}

func TestAMapAgreesWithAPlainOneAndAPowerCutLeavesSomeSave(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		files, twin := memstore.NewFileCache(), map[string]string{}
		saves := map[string]map[string]string{"": {}}
		lastSaved, saving := "", ""
		m, _ := Open(watchedDisk{files, func() {
			reopened, note := Open(files.Clone(), "m")
			got, err := contents(reopened.Snapshot(), "")
			if err != nil || string(note) != lastSaved && string(note) != saving || !maps.Equal(got, saves[string(note)]) {
				t.Fatalf("seed %d: a power cut in save %s leaves %d keys, the note %q and %v", seed, saving, len(got), note, err)
			}
		}}, "m")
		for round := range 40 {
			before, held := maps.Clone(twin), m.Snapshot()
			if random.IntN(20) == 0 {
				m.Clear()
				clear(twin)
			}
			change(random, m, twin)
			saving = fmt.Sprint(round)
			saves[saving] = maps.Clone(twin)
			files.SetFull(random.IntN(6) == 0)
			if m.Save([]byte(saving)) == nil {
				lastSaved = saving
			}
			if got, err := contents(held, ""); err != nil || !maps.Equal(got, before) {
				t.Fatalf("seed %d: a snapshot changed under its reader: %v", seed, err)
			}
			for n := range 400 {
				key := fmt.Sprint(n, "\xff")
				if got, err := m.Get(key); err != nil || string(got) != twin[key] {
					t.Fatalf("seed %d: %q is %.20q, want %.20q: %v", seed, key, got, twin[key], err)
				}
			}
			want := maps.Clone(twin)
			maps.DeleteFunc(want, func(key, _ string) bool { return key[0] != '2' })
			if got, err := contents(m.Snapshot(), "2"); err != nil || !maps.Equal(got, want) {
				t.Fatalf("seed %d: a prefix has %d keys, want %d: %v", seed, len(got), len(want), err)
			}
		}
		if n := len(files.List()); n > 16 {
			t.Errorf("seed %d: %d files are left", seed, n)
		}
	}
}

func TestDamageIsReportedAndNeverReturned(t *testing.T) {
	reported := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		files, twin := memstore.NewFileCache(), map[string]string{}
		m, _ := Open(files, "m")
		for range 4 {
			change(random, m, twin)
			if err := m.Save([]byte("saved")); err != nil {
				t.Fatal(err)
			}
		}
		if seed%2 == 0 {
			files.Corrupt(random, 1)
		} else {
			files.Crash(random)
		}
		m, note := Open(files, "m")
		if note == nil {
			clear(twin)
		}
		if got, err := contents(m.Snapshot(), ""); errors.Is(err, ErrDamaged) {
			reported++
		} else if err != nil || !maps.Equal(got, twin) {
			t.Fatalf("seed %d: %d keys, want %d: %v", seed, len(got), len(twin), err)
		}
	}
	if reported == 0 {
		t.Error("no damage was met")
	}
}

func TestDamageThatOnlyASaveMeetsIsGivenToTheNextReader(t *testing.T) {
	files := memstore.NewFileCache()
	m, _ := Open(files, "m")
	m.Put("old", []byte("value"))
	if err := m.Save(nil); err != nil {
		t.Fatal(err)
	}
	m, _ = Open(files, "m")
	files.Delete("m-1")
	m.Put("new", make([]byte, 1000))
	errSave := m.Save(nil)
	if _, err := m.Get("new"); !errors.Is(errSave, ErrDamaged) || !errors.Is(err, ErrDamaged) {
		t.Fatalf("the save gave %v, and the next read %v", errSave, err)
	}
	m.Clear()
	m.Put("new", []byte("value"))
	if _, err := m.Get("new"); errors.Join(err, m.Save(nil)) != nil {
		t.Error("a cleared map still fails")
	}
}
