// Package sorted is an ordered map of keys to values, kept in a file cache. It is a small log-structured merge tree:
// changes gather in memory, each Save writes them as one immutable table, and tables of a similar size are merged.
// It has no log, because its owner can compute again whatever was not saved.
//
// Its invariants:
//  1. Open gives the map exactly as some Save left it, with that Save's note, or else an empty map and no note.
//  2. No damaged byte is returned. The manifest has the checksum of each table's index, and the index that of each block.
//  3. A table's file is deleted only once no manifest and no open Snapshot needs it.
//  4. Memory holds the unsaved changes, and about two bytes for each saved key.
package sorted

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// ErrDamaged says that a file could not be read as it was written. The owner should Clear the map and fill it again.
var ErrDamaged = errors.New("a stored table is damaged")

// A Map is for one goroutine at a time. Its snapshots are safe on any.
type Map struct {
	files   store.FileCache
	name    string
	tables  []*table // the newest first
	retired []*table // replaced, and yet to be deleted
	written int      // how many tables have ever been made, which names the next

	changes map[string][]byte // a nil value is a deletion
	ordered []pair            // the changes in order of key, or nil if that is out of date
	unsaved int
	damage  error // that a Save has met, perhaps in a block that no reader wants
}

// A manifest lists a map's tables. Replacing its file is what makes a Save take effect.
type manifest struct {
	Tables  []location
	Written int
	Note    []byte
}

// Open reads the map with a name, which no other map's name in the cache may start with. It also returns the note that
// the map was saved with.
func Open(files store.FileCache, name string) (m *Map, note []byte) {
	sizes := files.List()
	saved := readManifest(files, name, sizes[name])
	m = &Map{files: files, name: name, written: saved.Written, changes: map[string][]byte{}}
	for _, at := range saved.Tables {
		m.tables = append(m.tables, openTable(files, at))
		delete(sizes, at.File)
	}
	for unused := range sizes {
		if strings.HasPrefix(unused, name+"-") {
			files.Delete(unused)
		}
	}
	return m, saved.Note
}

func readManifest(files store.FileCache, name string, size int) (saved manifest) {
	const sumBytes = 4
	data, err := files.Read(name, 0, size)
	if err != nil || size < sumBytes || binary.BigEndian.Uint32(data) != checksum(data[sumBytes:]) {
		return manifest{}
	}
	if pack.DecodeStored(data[sumBytes:], &saved) != nil {
		return manifest{}
	}
	return saved
}

// Put sets a key's value, which the caller must not change afterwards. An empty value deletes the key.
func (m *Map) Put(key string, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	if old, changed := m.changes[key]; changed {
		m.unsaved -= len(key) + len(old)
	}
	m.unsaved += len(key) + len(value)
	m.changes[key] = value
	m.ordered = nil
}

// Delete removes a key.
func (m *Map) Delete(key string) { m.Put(key, nil) }

// Get returns a key's value, or nil if it has none. Once a Save has met damage, it fails until the map is cleared.
func (m *Map) Get(key string) ([]byte, error) {
	if m.damage != nil {
		return nil, m.damage
	}
	if value, changed := m.changes[key]; changed {
		return value, nil
	}
	for _, t := range m.tables {
		if value, found, err := t.get(key); found || err != nil {
			return value, err
		}
	}
	return nil, nil
}

// Unsaved is the size in bytes of the changes that are only in memory.
func (m *Map) Unsaved() int { return m.unsaved }

// Clear empties the map. Like any change, that reaches the disk at the next Save.
func (m *Map) Clear() {
	m.retired = append(m.retired, m.tables...)
	m.tables, m.damage = nil, nil
	m.forgetChanges()
}

func (m *Map) forgetChanges() { m.changes, m.ordered, m.unsaved = map[string][]byte{}, nil, 0 }

// Save writes the changes, and a note of the owner's, as one step. After any error but ErrDamaged, the map reads as it did before.
func (m *Map) Save(note []byte) error {
	if err := m.writeChanges(); err != nil {
		if errors.Is(err, ErrDamaged) {
			m.damage = err
		}
		return err
	}
	saved := manifest{Written: m.written, Note: note}
	for _, t := range m.tables {
		saved.Tables = append(saved.Tables, t.location)
	}
	data := pack.Encode(saved)
	err := m.files.Put(m.name, func(w io.Writer) error {
		_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, checksum(data)), data...))
		return err
	})
	if err != nil {
		return err
	}
	m.retired = slices.DeleteFunc(m.retired, func(t *table) bool {
		unused := t.readers.Load() == 0
		if unused {
			m.files.Delete(t.File)
		}
		return unused
	})
	return nil
}

// writeChanges makes one table of the changes and of each older table that is under twice the size of all that is newer.
// Sizes therefore double down the list, and a byte is rewritten a logarithmic number of times.
func (m *Map) writeChanges() error {
	if len(m.changes) == 0 {
		return nil
	}
	merged := 0
	for size := m.unsaved; merged < len(m.tables) && m.tables[merged].Size < 2*size; merged++ {
		size += m.tables[merged].Size
	}
	newer, older := m.tables[:merged], m.tables[merged:]
	m.written++
	made, err := writeTable(m.files, fmt.Sprint(m.name, "-", m.written), func(add func(pair) error) error {
		return merge(m.orderedChanges(), newer, "", func(p pair) error {
			if p.value == nil && len(older) == 0 {
				return nil // no older table is left for the deletion to hide anything in
			}
			return add(p)
		})
	})
	if err != nil {
		return err
	}
	m.retired = append(m.retired, newer...)
	m.tables = append([]*table{made}, older...)
	m.forgetChanges()
	return nil
}

func (m *Map) orderedChanges() []pair {
	if m.ordered == nil {
		for _, key := range slices.Sorted(maps.Keys(m.changes)) {
			m.ordered = append(m.ordered, pair{key, m.changes[key]})
		}
	}
	return m.ordered
}
