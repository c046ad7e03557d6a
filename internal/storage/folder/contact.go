package folder

import (
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/storage/durable"
)

// contactFile is not encrypted, since a mirror that waits for its key must still be able to say that its site is silent.
const contactFile = "last-contact"

// NoteContact stores when a mirror last heard its site.
func NoteContact(dir string, at time.Time) error {
	return durable.WriteFile(filepath.Join(dir, contactFile), []byte(at.UTC().Format(time.RFC3339)))
}

// LastContact is zero if that was never stored, or cannot be read.
func LastContact(dir string) time.Time {
	text, _ := os.ReadFile(filepath.Join(dir, contactFile))
	at, _ := time.Parse(time.RFC3339, string(text))
	return at
}
