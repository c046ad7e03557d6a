package store

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	remainsPrefix = "!"
	// leastRemains is the smallest value that may have parts worth salvaging.
	leastRemains = 1 << 10
)

// KeepRemains puts the bytes of a record that has failed its checksum under a key of their own, where nobody takes them
// for the record. Whoever can check them in parts salvages what it can, and then deletes them.
func KeepRemains(st Store, key string, damaged []byte) {
	if _, already := RemainsOf(key); !already && len(damaged) >= leastRemains && len(key) < math.MaxUint8 {
		st.Put(RemainsKey(key), damaged)
	}
}

// RemainsKey is where the remains of a damaged record are kept.
func RemainsKey(key string) string { return remainsPrefix + key }

// RemainsOf is the key of the damaged record whose remains are under a key, if any are.
func RemainsOf(key string) (string, bool) { return strings.CutPrefix(key, remainsPrefix) }

const damagedRecord = "the record with key "

// DamagedRecord is the line of a Damage report for a record whose key is still known.
func DamagedRecord(key string) string { return fmt.Sprintf("%s%x is damaged", damagedRecord, key) }

// LostKeys reports whether damage has taken records from a store of which not even the keys are known.
func LostKeys(st Store) bool {
	return slices.ContainsFunc(st.Damage(), func(line string) bool { return !strings.Contains(line, damagedRecord) })
}

// These are what a Damage report says of the losses that can leave a store as it once was.
const (
	FileMissing = "the file is missing"
	CutShort    = "cut short"
)

// MayEndEarly reports whether a store has had such a loss, so that even its Vital records may be older ones.
func MayEndEarly(st Store) bool {
	return slices.ContainsFunc(st.Damage(), func(line string) bool {
		return strings.Contains(line, FileMissing) || strings.Contains(line, CutShort)
	})
}

// UnreadPart begins what a Damage report says of a part that gives read errors. Its records are out of sight, but
// are kept, and are back when the store is next opened with that part readable.
const UnreadPart = "some of it cannot be read"

// Unread fails with ErrUnreadable if a store has such a part.
func Unread(st Store) error {
	for _, line := range st.Damage() {
		if strings.Contains(line, UnreadPart) {
			return fmt.Errorf("%w: %s", ErrUnreadable, line)
		}
	}
	return nil
}
