package folder

import (
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/durable"
)

const kitCheckedFile = "kit-checked"

// NoteKitChecked records that someone has just shown this server a sound copy of the kit.
func NoteKitChecked(dir string, now time.Time) error {
	return durable.WriteFile(filepath.Join(dir, kitCheckedFile), []byte(now.UTC().Format(time.RFC3339)))
}

// KitChecked is when NoteKitChecked was last called. It is zero if that cannot be told.
func KitChecked(dir string) time.Time {
	text, _ := os.ReadFile(filepath.Join(dir, kitCheckedFile))
	when, _ := time.Parse(time.RFC3339, string(text))
	return when
}
