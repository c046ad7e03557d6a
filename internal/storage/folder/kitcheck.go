package folder

import (
	"cmp"
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
)

const kitCheckedFile = "kit-checked"

// CheckKit fails unless k is the kit of the server whose folder is dir.
func CheckKit(dir string, k *kit.Kit) error {
	id, err := LoadIdentity(dir)
	if err != nil {
		return err
	}
	return k.Matches(id.Server)
}

// NoteKitChecked records that someone has just shown this server a sound copy of the kit.
func NoteKitChecked(dir string, now time.Time) error {
	path := filepath.Join(dir, kitCheckedFile)
	return cmp.Or(durable.WriteFile(path, []byte(now.UTC().Format(time.RFC3339))), durable.HandOver(path))
}

// KitChecked is when NoteKitChecked was last called. It is zero if that cannot be told.
func KitChecked(dir string) time.Time {
	text, _ := os.ReadFile(filepath.Join(dir, kitCheckedFile))
	when, _ := time.Parse(time.RFC3339, string(text))
	return when
}
