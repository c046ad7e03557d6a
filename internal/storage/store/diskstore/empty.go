package diskstore

import (
	"errors"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
)

// Empty deletes the files of a closed store, but for those that are spared, and leaves the manifest of a blank one.
// So it is at no moment like a copy that was stopped: see Options.MarkBlank.
func Empty(dir string, spared func(name string) bool) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); name != manifestName && !spared(name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
	}
	manifest := filepath.Join(dir, manifestName)
	if durable.WriteFile(manifest, encodeManifest(&index{})) != nil { // the old one has copies of records, and must go even on a full disk
		err = errors.Join(err, os.RemoveAll(manifest))
	}
	return errors.Join(err, durable.SyncDir(dir))
}
